package io.gridfold.input;

import static io.gridfold.input.Inputs.assertRefused;
import static io.gridfold.input.Inputs.read;
import static io.gridfold.input.row.InputFormat.CSV;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.input.row.Parsed;
import io.gridfold.input.text.BadInputException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Stray quotes in any column are refused, and so is a note like them until its quotes are trusted.
 */
class StrayQuotesTest {
  private static final String SKIP = "on_error=skip";
  private static final String TRUST = "quotes=rfc4180";
  private static final String HEAD = "sensor,time,lat,lon,value";
  private static final String ONE = "car-1,2024-03-05T08:01:00Z,52.2,13.4,20";
  private static final String TWO = "car-2,2024-03-05T08:02:00Z,52.3,13.4,30";

  @Test
  void aFirstRowWithAStrayQuoteIsNoTitle() {
    String columns = "columns=" + HEAD;
    assertRefused(1, "quote", CSV, '"' + ONE + "\n" + TWO + "\n", columns);
    assertRefused(1, "quote", CSV, '"' + ONE + "\n" + TWO.replace("-2,", "-2\",") + "\n", columns);
    assertRefused(1, "above the header", CSV, '"' + ONE + "\n" + HEAD + "\n" + TWO + "\n");
    String titled = "\"Speeds, 5 March\n" + TWO;
    assertRefused(1, "skip=1", CSV, titled, columns);
    assertEquals(read(CSV, TWO, columns), read(CSV, titled, columns, "skip=1"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "car,2024-03-05T08:00:00Z,52.5,13.4,1,\"at \\\"Alex\\\" now\"",
        "car,2024-03-05T08:00:00Z,52.5,13.4,1,\"Alex\" north",
        "\"car\" ,2024-03-05T08:00:00Z,52.5,13.4,1",
        "\"car,2024-03-05T08:00:00Z,52.5,13.4,1\"",
        "\"car, 2024-03-05T08:00:00Z, 52.5, 13.4, 1",
        "\"\"\"Main St, north\"\",2024-03-05T08:00:00Z,52.5,13.4,1\"",
        "\"car,240305,52.5,13.4,1",
        "\"car,Mar 5 2024 08:00,52.5,13.4,1"
      })
  void norIsOneWithOtherWrongQuotes(String row) {
    assertRefused(1, "", CSV, row + "\n" + TWO + "\n", "columns=" + HEAD);
    assertRefused(1, "above the header", CSV, row + "\n" + HEAD + "\n" + TWO + "\n");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "\"box 13.0,52.3,13.7,52.6\"",
        "\"box 13.0,52.3,13.7,52.6\",,,,",
      })
  void aTitleInQuotesIsStillPassedOver(String title) {
    var expected = read(CSV, HEAD + "\n" + TWO);
    assertEquals(expected, read(CSV, title + "\n" + TWO, "columns=" + HEAD));
    assertEquals(expected, read(CSV, title + "\n" + HEAD + "\n" + TWO));
  }

  @ParameterizedTest
  @ValueSource(strings = {"\"box 13.0,52.3,13.7,52.6\";;;;", "\"Speeds\" of March, in Berlin"})
  void oneWithWrongQuotesNeedsAHeaderOrSkip(String title) {
    var expected = read(CSV, HEAD + "\n" + TWO);
    assertRefused(1, "skip=1", CSV, title + "\n" + TWO, "columns=" + HEAD);
    assertEquals(expected, read(CSV, title + "\n" + TWO, "columns=" + HEAD, "skip=1"));
    assertEquals(expected, read(CSV, title + "\n" + HEAD + "\n" + TWO));
  }

  @Test
  void oneWithABoxInQuotesBesideADateNeedsSkip() {
    String csv = "Area,\"13.0,52.3,13.8,52.7\",2024-03-05\n" + HEAD + "\n" + TWO;
    assertRefused(1, "skip=1", CSV, csv);
    assertEquals(read(CSV, HEAD + "\n" + TWO), read(CSV, csv, "skip=1"));
  }

  @Test
  void aFirstRowMayBeginWithACellOfTwoLines() {
    String rows = ONE.replace("car-1", "\"Main\nSt\"") + "\n" + TWO + "\n";
    var expected = read(CSV, HEAD + "\n" + rows);
    assertEquals(expected, read(CSV, rows, "columns=" + HEAD));
    assertEquals(expected, read(CSV, "\"Speeds of\nMarch\"\n" + rows, "columns=" + HEAD));
  }

  @Test
  void aFirstRowMayEndInANoteOfTwoLines() {
    String columns = "columns=" + HEAD + ",";
    String row = "\"Main St, north\",2024-03-05T08:00:00Z,52.5,13.4,1,";
    assertEquals(
        read(CSV, row + "ok\n" + TWO + ",ok\n", columns),
        read(CSV, row + "\"lanes 1;2;3;4;5;6\nchecked\"\n" + TWO + ",ok\n", columns));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5})
  void neighbouringRowsAreNotSpliced(int column) {
    String head = with(HEAD, column, "note");
    for (String first : List.of(ONE, ONE.replace("52.2,13.4", ","))) {
      for (String[] notes : new String[][] {{"\"", "\""}, {"\"slow", "rim 17\""}}) {
        String csv = head + with(first, column, notes[0]) + with(TWO, column, notes[1]);
        assertRefused(2, "hide the rows", CSV, csv, SKIP);
        assertRefused(2, "hide the rows", CSV, csv.replace(',', '\t').replace("\n", "\r\n"), SKIP);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5})
  void dittoMarksInSeveralColumnsSpliceNoRows(int column) {
    for (int more : new int[] {2, 4}) {
      String marks = "\"" + ",\"".repeat(more);
      String head = with(HEAD, column, "note" + ",note".repeat(more));
      String csv = head + with(ONE, column, marks) + with(TWO, column, marks);
      assertRefused(2, "hide the rows", CSV, csv, SKIP);
    }
    String head = with(HEAD, column, "street,city");
    for (String[] notes : new String[][] {{"\",Rome", "Corso,\""}, {"Corso,\"", "\",Rome"}}) {
      String csv = head + with(ONE, column, notes[0]) + with(TWO, column, notes[1]);
      assertRefused(2, "hide the rows", CSV, csv, SKIP);
    }
  }

  @Test
  void dittoMarksBetweenTheNumbersSpliceNoRows() {
    String rows =
        """
        sensor,value,unit,lat,ns,lon,ew,time
        s1,11,",52.2,",13.2,",2026-01-05T08:01:00Z
        s2,12,",52.3,",13.3,",2026-01-05T08:02:00Z
        """;
    assertRefused(2, "hide the rows", CSV, rows, SKIP);
  }

  /** Whichever cells are dittos, the input stops, or each row is stored or counted as bad. */
  @ParameterizedTest
  @ValueSource(ints = {0, 3, 5})
  void dittoMarksLeaveNoRowOutUncounted(int column) {
    for (int marks = 0; marks < 1 << 12; marks++) {
      String csv =
          with(HEAD, column, "note")
              + dittoed(with(ONE, column, "dry"), marks)
              + dittoed(with(TWO, column, "wet"), marks >> 6);
      try {
        Parsed parsed = Inputs.parse(CSV, Inputs.utf8(csv), SKIP);
        assertEquals(2, parsed.rows().size() + parsed.rejected(), csv);
      } catch (BadInputException stopped) {
        assertTrue(stopped.getMessage().contains("quote"), csv + stopped);
      }
    }
  }

  private static String dittoed(String line, int marks) {
    String[] cells = line.strip().split(",", -1);
    Arrays.setAll(cells, at -> (marks >> at & 1) == 1 ? "\"" : cells[at]);
    return String.join(",", cells) + "\n";
  }

  @Test
  void dittoMarksDoNotBecomeASensor() {
    String rows = (ONE + "\n" + TWO + "\n").replaceAll("car-.", "\"");
    assertRefused(2, "hide the rows", CSV, HEAD + "\n" + rows, SKIP);
    assertRefused(2, "hide the rows", CSV, HEAD + "\n\",1e12,1,2,3\n\",1e12,1,2,4\n", SKIP);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5})
  void aNoteOfSeveralLinesLoads(int column) {
    List<String> expected = read(CSV, HEAD + "\n" + ONE);
    String csv = with(HEAD, column, "note") + with(ONE, column, "\"%s\"");
    for (String note : List.of("late,\nsince 04:00, wet", "\n")) {
      assertEquals(expected, read(CSV, csv.formatted(note)));
    }
    for (String list :
        List.of(
            "cold, wet, dark, slow, late, full\nand so, on, and, on, and, on",
            "delays:\nA1, 08:00, A2, 09:00, A3, 10:00",
            "counts\n1,2,3,4,5,6")) {
      assertEquals(expected, read(CSV, csv.formatted(list), TRUST));
      if (list.startsWith("cold") || column == 5) {
        assertRefused(2, TRUST, CSV, csv.formatted(list));
      } else {
        assertEquals(expected, read(CSV, csv.formatted(list)));
      }
    }
  }

  @Test
  void aListBehindTheFieldsIsANoteIfSaidToBe() {
    String note = "\"pm10, pm25, no2, o3, so2, co\n12, 8, 30, 41, 2, 0.3\"";
    String csv = HEAD + ",note,unit\n" + ONE + "," + note + ",ppm\n" + TWO + ",ok,ppm\n";
    assertEquals(read(CSV, HEAD + "\n" + ONE + "\n" + TWO), read(CSV, csv, TRUST));
    assertEquals(2, read(CSV, csv, SKIP, TRUST).size());
    assertRefused(2, TRUST, CSV, csv, SKIP);
  }

  @ParameterizedTest
  @ValueSource(strings = {"13.088345,52.338261,13.761161,52.675454", "0.5,1.5,2.5,3.5,4.5,5.5"})
  void aTimeUnitMakesNoTimeOfAMeasurement(String numbers) {
    String row = "car,1709625600,52.5,13.4,47.5";
    String csv = HEAD + ",note\n" + row + ",\"Area:\n" + numbers + "\"\n";
    assertEquals(read(CSV, HEAD + "\n" + row, "time_unit=s"), read(CSV, csv, "time_unit=s", TRUST));
  }

  @ParameterizedTest
  @CsvSource({
    "5 Mar 2024, time_format=d MMM yyyy, tz=UTC",
    "240305, time_format=yyMMdd, tz=UTC",
    "1.709625600123E12, time_unit=ms, tz=UTC",
    "8, time_unit=s, tz=UTC"
  })
  void noRowIsHiddenHoweverItsTimeIsSpelt(String time, String option, String zone) {
    for (int column = 0; column <= 5; column++) {
      for (String unit : List.of("", ",unit")) {
        String row = "car," + time + ",52.2,13.4,20" + unit;
        String csv =
            with(HEAD + unit, column, "note")
                + with(row, column, "\"slow")
                + with(row, column, "rim 17\"");
        assertRefused(2, "hide the rows", CSV, csv, option, zone);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5})
  void norDoDittoMarksInSeveralColumnsHideATimeInWords(int column) {
    String row = with("car,5 Mar 2024,52.2,13.4,20", column, "\",\",\"");
    String csv = with(HEAD, column, "note,note,note") + row + row;
    assertRefused(2, "hide the rows", CSV, csv, "time_format=d MMM yyyy", "tz=UTC", SKIP);
  }

  /** Any text may come where a time belongs, and the reader of times must only say no. */
  @ParameterizedTest
  @ValueSource(strings = {"", "x", "-", "1e999", "été d'avant"})
  void aListWithNoTimeLoadsUnderAnyOptions(String cell) {
    String note = "\"counts\n1," + cell + ",3,4,5,6\"";
    String head = HEAD + ",note\n";
    assertEquals(1, read(CSV, head + ONE + "," + note, TRUST).size());
    String worded = head + "car,5 Mar 2024,52.2,13.4,20," + note;
    assertEquals(1, read(CSV, worded, "time_format=d MMM yyyy", "tz=UTC", TRUST).size());
  }

  @Test
  void aSensorThatEndsLikeARowLoadsFromAnEarlierExport() {
    String sensor = "a\nb,08:00,52.5,13.4";
    assertEquals(
        List.of(sensor + " 2024-03-05T08:01:00Z 522000000 134000000 20000000"),
        read(CSV, HEAD + "\n" + ONE.replace("car-1", '"' + sensor + '"') + "\n"));
  }

  private static String with(String line, int column, String cell) {
    var cells = new ArrayList<>(List.of(line.split(",", -1)));
    cells.add(column, cell);
    return String.join(",", cells) + "\n";
  }
}
