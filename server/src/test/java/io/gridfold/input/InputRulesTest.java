package io.gridfold.input;

import static io.gridfold.input.Inputs.assertRefused;
import static io.gridfold.input.Inputs.parse;
import static io.gridfold.input.Inputs.read;
import static io.gridfold.input.Inputs.show;
import static io.gridfold.input.Inputs.utf8;
import static io.gridfold.input.row.InputFormat.CSV;
import static io.gridfold.input.row.InputFormat.LINE;
import static io.gridfold.input.row.InputFormat.NDJSON;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.gridfold.input.row.Parsed;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each rule of the manual, on inputs that a guess from their looks would get wrong. */
class InputRulesTest {
  private static final String T = "2024-03-05T08:00:00Z";
  private static final String HEAD = "sensor,time,lat,lon,value";
  private static final String COLUMNS = "columns=" + HEAD;
  private static final String ROW = "car," + T + ",52.5,13.4,1";
  private static final List<String> CLEAN = List.of("car " + T + " 525000000 134000000 1000000");

  @Test
  void aFirstRowWithWrongQuotesIsNoComment() {
    String csv = "#17,T,52.5,13.4,1,\"Alex\" north\n#18,T,52.5,13.4,2,ok\n".replace("T", T);
    assertRefused(1, "quotes=none", CSV, csv, COLUMNS + ",");
    assertEquals(
        List.of(
            "#17 " + T + " 525000000 134000000 1000000",
            "#18 " + T + " 525000000 134000000 2000000"),
        read(CSV, csv, COLUMNS + ",", "quotes=none"));
  }

  @Test
  void strayQuotesInDifferentColumnsHideNoRow() {
    String csv = "a,T,,52.1,13.1,10,\"\nb,T,\",52.2,13.2,11,ok".replace("T", T);
    assertRefused(1, "hide the rows", CSV, csv, "columns=sensor,time,,lat,lon,value,");
    assertEquals(2, read(CSV, csv, "columns=sensor,time,,lat,lon,value,", "quotes=none").size());
  }

  @Test
  void aFirstRowMayHaveANoteOfTwoLines() {
    String hashed = "#17,T,\"late\n\",1,52.5,13.4\n#18,T,ok,2,52.5,13.4".replace("T", T);
    assertEquals(2, read(CSV, hashed, "columns=sensor,time,,value,lat,lon").size());
    String noted =
        "s0;\"Stau, Unfall, Regen\nfrei\";T;52,5;13,4;1\ns1;;T;52,5;13,4;2\n".replace("T", T);
    assertEquals(
        List.of(
            "s0 " + T + " 525000000 134000000 1000000", "s1 " + T + " 525000000 134000000 2000000"),
        read(CSV, noted, "columns=sensor,,time,lat,lon,value"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ' ',
      value = {
        "sensor,time,lat,lon,value time_unit=ms 17,1709625601000,52.5,13.4,47.5 18,1709625602000,52.6,13.5,12",
        "sensor,time,lat,lon,value time_format=dd-MMM-yyyy 17,04-Mar-2024,52.5,13.4,47.5 18,05-Mar-2024,52.6,13.5,12",
        "time,lat,lon,value,sensor time_unit=s 1709625601.5,52.5,13.4,47.5,b 1709625602.123456,52.6,13.5,12,c",
        "time,sensor,lat,lon,value time_unit=ms 1709625601000,a,52.5,13.4,47.5, 1709625602000,b,52.6,13.5,12.5,",
        "time,sensor,lat,lon,value, time_unit=ms 1709625601000,a,52.5,13.4,47.5, 1709625602000,b,52.6,13.5,12.5,",
        "time,sensor,lat,lon,value time_unit=ms 1699999999000,a,52.5,13.4,47.5 1700000001000,b,52.6,13.5,12.5"
      })
  void joinedRowsAreBadWhereverTheyStand(String columns, String time, String one, String two) {
    String[] options = {"columns=" + columns, time, "tz=UTC", "cells=" + one.split(",", -1).length};
    assertEquals(2, read(CSV, one + "\n" + two, options).size());
    assertRefused(1, "no last line end", CSV, one + two + "\n" + two, options);
    assertRefused(2, "no last line end", CSV, one + "\n" + one + two, options);
  }

  @Test
  void titlesArePassedOverAndCounted() {
    assertPasses(0, "\n,,,,\n" + HEAD + "\n" + ROW);
    assertPasses(2, "\"Counts,2024-03-05,52.52,13.40\nCity of Berlin\"\n" + HEAD + "\n" + ROW);
    assertPasses(2, "\ufeffSpeeds\n\n#" + HEAD + "\n#name,UTC,deg,deg,km/h\n" + ROW);
    assertPasses(1, "#id,at,y,x,speed\n" + ROW, COLUMNS);
    String inch = "\"Speeds\n\"\n" + ROW + ",rim 17\"\n";
    assertPasses(1, inch, COLUMNS + ",");
    assertEquals(2, read(CSV, inch + ROW + ",ok\n", COLUMNS + ",").size());
  }

  @Test
  void aRowAboveTheHeaderIsNoComment() {
    assertRefused(
        1, "skip=1", CSV, ROW.replace("car", "#17") + "\n" + HEAD + "\n" + ROW, "on_error=skip");
  }

  @ParameterizedTest
  @ValueSource(strings = {",UTC,deg,deg,km/h", "Total,,52.5,13.4,1", "```"})
  void aLineWithNoTimeIsToldItsRemedy(String line) {
    assertRefused(3, "units, a total or a note", CSV, HEAD + "\n" + ROW + "\n" + line);
    assertRefused(1, "skip=1", CSV, "id,at,y,x,speed\n" + line + "\n" + ROW, COLUMNS);
  }

  @Test
  void skipPassesOverLinesUnjudged() {
    assertPasses(2, ROW + "\n\n\"open\r\n" + HEAD + "\n" + ROW, "skip=3");
    assertPasses(1, HEAD + "\nsensor,time,lon,lat,value\ncar," + T + ",13.4,52.5,1", "skip=1");
    assertPasses(1, "\ufeffid,at,y,x,speed\n" + ROW, COLUMNS, "skip=1");
    assertPasses(999, "x\n".repeat(999) + HEAD + "\n" + ROW, "skip=999");
    assertRefused(3, "1 cell", CSV, ROW + "\n" + ROW + "\nx", COLUMNS, "skip=1");
    for (String wrong : List.of("-1", "1000", "one", "99999999999")) {
      assertRefused(0, "from 0 to 999", CSV, ROW, "skip=" + wrong);
    }
    assertRefused(0, "does not apply", NDJSON, "", "skip=1");
    assertRefused(0, "does not apply", LINE, "", "quotes=none");
  }

  @Test
  void noRowIsLostBelowTooManyComments() {
    assertRefused(0, "no row is among", CSV, "# a\n".repeat(1000) + ROW, COLUMNS);
    assertRefused(
        0, "no row is among", CSV, ("# " + "a".repeat(600_000) + "\n").repeat(2) + ROW, COLUMNS);
  }

  @Test
  void anIntervalIsBadHoweverManyShareItsEnd() {
    String rows =
        LongStream.range(0, 13)
            .mapToObj("\ncar%d,2024-03-05 22:%1$02d-06:00,52.5,13.4,1"::formatted)
            .collect(Collectors.joining());
    assertRefused(2, "time_format=", CSV, HEAD + rows);
    assertEquals(13, parse(CSV, utf8(HEAD + rows), "on_error=skip").rejected());
  }

  @Test
  void aRoundedTimeIsBadByItself() {
    assertRefused(2, "exponents=exact", CSV, HEAD + "\ncar,1.7096257e+12,52.5,13.4,1");
    String floats =
        LongStream.range(0, 60)
            .mapToObj(n -> "\ncar," + (float) (1_709_625_600_000L + 10_000 * n) + ",52.5,13.4,1")
            .collect(Collectors.joining());
    assertEquals(60, parse(CSV, utf8(HEAD + floats), "on_error=skip").rejected());
  }

  private static void assertPasses(int lines, String csv, String... options) {
    Parsed parsed = parse(CSV, utf8(csv), options);
    assertEquals(CLEAN, show(parsed.rows()));
    assertEquals(lines, parsed.passedOver());
  }
}
