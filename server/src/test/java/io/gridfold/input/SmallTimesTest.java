package io.gridfold.input;

import static io.gridfold.input.Inputs.assertRefused;
import static io.gridfold.input.Inputs.read;
import static io.gridfold.input.row.InputFormat.CSV;
import static io.gridfold.input.row.InputFormat.LINE;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.gridfold.input.text.BadInputException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Numbers that are called a time, but do not count from 1970. */
class SmallTimesTest {
  private static String row(String time) {
    return "sensor,time,lat,lon,value\na," + time + ",1,2,3";
  }

  @ParameterizedTest
  @ValueSource(strings = {"0", "34", "2024", "80000", "604799", "20240301", "86399000"})
  void noUnitIsAdvisedOrTakenForThem(String time) {
    String reason = assertThrows(BadInputException.class, () -> read(CSV, row(time))).reason();
    assertFalse(reason.contains("time_unit"), reason);
    assertRefused(2, "time=NAME", CSV, row(time));
    for (String unit : List.of("s", "ms", "us", "ns")) {
      assertRefused(2, "early_times=allow", CSV, row(time), "time_unit=" + unit);
      assertRefused(
          1,
          "early_times=allow",
          LINE,
          "speed,id=a lat=1,lon=2,speed=3 " + time,
          "precision=" + unit);
    }
  }

  @Test
  void aUnitThatIsTooFineIsRefused() {
    String reason =
        assertThrows(BadInputException.class, () -> read(CSV, row("170928003"))).reason();
    assertFalse(reason.contains("time_unit=ms"), reason);
    assertRefused(2, "in the future; if it is a date, give time_format=", CSV, row("202601050800"));
    assertRefused(2, "time_unit=s if it is 2024-03-01T08:00:34.000Z", CSV, row("1709280034"));
    assertRefused(2, "would be 1970-01-20", CSV, row("1709280034"), "time_unit=ms");
    assertRefused(
        1,
        "would be 1970-01-01",
        LINE,
        "speed,id=a lat=1,lon=2,speed=3 1709280034",
        "precision=ns");
  }

  @Test
  void anEarlyTimeLoadsIfItIsSaidToBeMeant() {
    List<String> meant = read(CSV, row("1970-01-01T00:00:34Z"));
    assertEquals(meant, read(CSV, row("34"), "time_unit=s", "early_times=allow"));
    assertEquals(
        meant, read(LINE, "speed,id=a lat=1,lon=2,speed=3 34", "precision=s", "early_times=allow"));
    assertEquals(
        read(CSV, row("1980-01-01T00:00:00Z")), read(CSV, row("315532800"), "time_unit=s"));
  }
}
