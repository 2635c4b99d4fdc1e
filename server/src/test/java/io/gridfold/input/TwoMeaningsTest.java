package io.gridfold.input;

import static io.gridfold.input.Inputs.assertRefused;
import static io.gridfold.input.Inputs.read;
import static io.gridfold.input.Inputs.utf8;
import static io.gridfold.input.row.InputFormat.CSV;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Text that has two meanings is refused, and the option that the message names loads it. */
class TwoMeaningsTest {
  private static final String T = "2024-03-05T08:00:00Z";
  private static final String HEAD = "sensor,time,lat,lon,value";

  @Test
  void aWesternOffsetWithNoSecondsMayBeANightShift() {
    String csv = HEAD + "\ncar,2024-07-05 18:07-05:00,52.5,13.4,1\n";
    String format = "time_format=yyyy-MM-dd HH:mmXXX";
    assertRefused(2, format, CSV, csv);
    for (String option : List.of(format, "tz=America/Chicago", "tz=-05:00")) {
      assertEquals(
          List.of("car 2024-07-05T23:07:00Z 525000000 134000000 1000000"), read(CSV, csv, option));
    }
    String day =
        LongStream.range(0, 24 * 1500)
            .mapToObj(n -> "\ns%d,2024-01-15 %02d:00-08:00,37,-122,1".formatted(n % 1500, n / 1500))
            .collect(Collectors.joining("", HEAD, ""));
    assertRefused(2, format, CSV, day);
    assertEquals(
        36_000, Input.parse(CSV, Inputs.options(format), utf8(day), Inputs.NOW).rows().size());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "note,value\nROW,\"pm10, pm25, no2, o3, so2\n12, 8, 30, 41, 2\",47.5\n",
        "value,note\nROW,47.5,\"counts\n1,2,3,4,5,6\"\n"
      })
  void aNoteWithTwoWideLinesMayBeTwoRows(String rest) {
    String csv = "sensor,time,lat,lon," + rest.replace("ROW", "st-2,1709625600,52.5,13.4");
    assertRefused(2, "quotes=rfc4180", CSV, csv, "time_unit=s", "on_error=skip");
    assertEquals(
        List.of("st-2 " + T + " 525000000 134000000 47500000"),
        read(CSV, csv, "time_unit=s", "quotes=rfc4180"));
  }

  @Test
  void furtherCellsMayBeASecondRow() {
    String row = "1709625601000,car17,52.5,13.4,47.5,2024-03-05T09:00:00Z";
    String csv = row + "\n" + row + ",34.0,180,0.9,8,3.3\n";
    assertRefused(2, "end it with ,...", CSV, csv, "columns=time,sensor,lat,lon,value,");
    assertEquals(
        Collections.nCopies(2, "car17 2024-03-05T08:00:01Z 525000000 134000000 47500000"),
        read(CSV, csv, "columns=time,sensor,lat,lon,value,..."));
  }

  @Test
  void aCommentWithCellsMayBeACutRow() {
    String comment = "started," + T + ",60\n";
    String row = "car," + T + ",52.5,13.4,1\n";
    String columns = "columns=" + HEAD;
    List<String> meant = List.of("car " + T + " 525000000 134000000 1000000");
    assertRefused(1, "skip=1", CSV, "#" + comment + row, columns);
    assertEquals(meant, read(CSV, "#" + comment + row, columns, "skip=1"));
    assertEquals(meant, read(CSV, "# " + comment + row, columns));
  }
}
