package io.gridfold.input;

import static io.gridfold.input.Inputs.assertRefused;
import static io.gridfold.input.Inputs.read;
import static io.gridfold.input.row.InputFormat.CSV;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.gridfold.input.export.CsvExport;
import io.gridfold.input.row.Parsed;
import io.gridfold.reading.RowsBuilder;
import io.gridfold.reading.Tags;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Files that were joined, stripped of their line ends, or headed in an unusual way. */
class CsvMistakesTest {
  private static final String SKIP = "on_error=skip";
  private static final String HEAD = "sensor,time,lat,lon,value\n";
  private static final String COLUMNS = "columns=" + HEAD.strip();
  private static final String TIME = "2027-02-03T04:05:06Z";
  private static final String ONE = "tram," + TIME + ",48.2,16.3,7\n";
  private static final String TWO = "bus," + TIME + ",47.1,15.4,9\n";
  private static final List<String> BOTH =
      List.of(
          "tram " + TIME + " 482000000 163000000 7000000",
          "bus " + TIME + " 471000000 154000000 9000000");

  @ParameterizedTest
  @ValueSource(
      strings = {
        "#" + HEAD,
        "## Sensor,time,lat,lon,value\n# name,UTC,deg,deg,km/h\n",
        "#" + HEAD + "\n# a note\n#" + HEAD,
        "Saved 2027-02-03, 1,234,567 rows\n#" + HEAD,
        "Trams\n# a note\n# " + HEAD + "\n",
        "# sensor,time,lon,lat,value\n" + HEAD,
        "# sensor,time,lon,lat,value\nTrams\n" + HEAD,
      })
  void aHeaderMayStartWithAHashButAPlainOneWins(String top) {
    assertEquals(BOTH, read(CSV, top + ONE + TWO));
  }

  @Test
  void aHashHeaderIsUsedLikeAnyOther() {
    String file = "# Seen,Ship,Latitude,Longitude,Knots\n" + TIME + ",tram,48.2,16.3,7\n";
    assertEquals(BOTH.subList(0, 1), read(CSV, file, "time=seen", "sensor=ship", "value=knots"));
    assertEquals(BOTH.subList(0, 1), read(CSV, file, "time=# Seen", "sensor=ship", "value=knots"));
    assertRefused(1, "value=NAME", CSV, file, "time=seen", "sensor=ship");
    assertRefused(2, "lat \"?\"", CSV, "#" + HEAD + ONE.replace("48.2", "?") + TWO);
    assertRefused(2, "lat \"?\"", CSV, "#" + HEAD + ONE.replace("48.2", "?"));
    assertRefused(2, "1 cell", CSV, "#" + HEAD + "?\n#" + HEAD + ONE);
    assertRefused(2, "different orders", CSV, "#" + HEAD + "#sensor,time,lon,lat,value\n" + ONE);
    assertEquals("#" + BOTH.getFirst(), read(CSV, "#" + HEAD + "#" + ONE).getFirst());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        HEAD,
        "\ufeff" + HEAD,
        "# " + HEAD,
        "\ufeff\"Sensor\",\"Timestamp\",\"Lat\",\"Lng\",\"Value\"\n",
        "\ufeff"
      })
  void aRepeatedHeaderIsNoRow(String between) {
    assertEquals(BOTH, read(CSV, HEAD + ONE + between + TWO));
    assertEquals(BOTH, read(CSV, ONE + between + TWO, COLUMNS));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "sensor,time,lon,lat,value\n",
        "\ufeffsensor,time,lon,lat,value\n",
        "# sensor,time,lon,lat,value\n",
        "sensor,time,lat,lon,altitude,value\n",
        "sensor,time,lat,lon,altitude\n",
        "sensor;time;lat;lon;value\n",
        "id,at,x,y,value\n",
      })
  void aDifferentHeaderEndsTheInputEvenWhenBadRowsAreSkipped(String second) {
    assertRefused(3, "second header", CSV, HEAD + ONE + second + TWO, SKIP);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "#17," + TIME + ",M41,48.2,16.3,7\n",
        "#17," + TIME + ",,,7\n",
        "#17," + TIME + ",,,\n",
        "#17,yesterday,,,7\n"
      })
  void aBadFirstRowWhoseSensorStartsWithAHashIsNoComment(String bad) {
    assertEquals(2, Inputs.parse(CSV, Inputs.utf8(bad + bad), COLUMNS, SKIP).rejected());
    for (Parsed parsed :
        List.of(
            Inputs.parse(CSV, Inputs.utf8("# a, b\n" + bad + ONE + TWO), COLUMNS, SKIP),
            Inputs.parse(CSV, Inputs.utf8("#" + HEAD + bad + ONE + TWO), SKIP))) {
      assertEquals(BOTH, Inputs.show(parsed.rows()));
      assertEquals(1, parsed.rejected());
    }
    assertRefused(1, "no header", CSV, bad + bad, SKIP);
    String headed = bad + HEAD + ONE + TWO;
    if (bad.contains("48.2")) {
      assertRefused(1, "above the header", CSV, headed);
    } else {
      assertEquals(BOTH, read(CSV, headed));
      assertEquals(1, Inputs.parse(CSV, Inputs.utf8(headed)).passedOver());
    }
    assertEquals(
        1, Inputs.parse(CSV, Inputs.utf8("# 17,yesterday,,,7\n" + ONE), COLUMNS).passedOver());
    assertEquals(BOTH, read(CSV, "# Saved," + TIME + ",,,\n" + ONE + TWO, COLUMNS));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"# logger v2 | Berlin | 2026-01-05 | km/h\n", "# Station; Berlin; 52.5; 13.4\n"})
  void aCommentDoesNotChooseTheSeparator(String comment) {
    assertEquals(BOTH, read(CSV, comment + ONE + TWO, COLUMNS));
    assertEquals(BOTH, read(CSV, comment + HEAD + ONE + TWO, COLUMNS));
    assertSkips(1, comment + "#17," + TIME + ",,,7\n" + ONE + TWO, COLUMNS, SKIP);
  }

  @Test
  void unitsAndFootersAreOnlyBadRows() {
    String units = ",UTC,degrees_north,degrees_east,m\n";
    String words = "Station,Zeit,Breite,Laenge,Feinstaub\n";
    String footer = "Source: Met Office, Exeter, Devon, UK, all rights reserved\n";
    assertSkips(1, HEAD + "\n,,,,\n" + units + ONE + TWO, SKIP);
    assertSkips(1, (HEAD + units + ONE + TWO).replace("\n", "\r\r\n"), SKIP);
    assertSkips(2, HEAD + "-,UTC,deg,deg,ug/m3\n" + words + ONE + TWO, SKIP);
    assertSkips(1, HEAD + ONE + TWO + footer, SKIP);
    assertSkips(2, HEAD + ONE + TWO + footer + "\n(c) 2026\n", SKIP);
  }

  @Test
  void aHeaderOfUnknownNamesEndsTheInputOnceARowFollows() {
    String second = "id,ts,x,y,speed\n";
    assertRefused(3, "second header", CSV, HEAD + ONE + second + "\nunits\n" + TWO, SKIP);
    assertRefused(3, "second header", CSV, HEAD + ONE + second + "a,48,16,7," + TIME, SKIP);
    assertRefused(3, "second header", CSV, HEAD + "a," + TIME + ",48,16,?\n" + second + TWO, SKIP);
  }

  private static void assertSkips(int badRows, String csv, String... options) {
    Parsed parsed = Inputs.parse(CSV, Inputs.utf8(csv), options);
    assertEquals(BOTH, Inputs.show(parsed.rows()));
    assertEquals(badRows, parsed.rejected());
  }

  @Test
  void aHeaderThatIsGluedToTheLastRowIsNoticed() {
    assertRefused(2, "second header", CSV, HEAD + ONE.strip() + HEAD + TWO, SKIP);
  }

  @Test
  void aHeaderMayNotContradictColumns() {
    assertRefused(1, "columns=", CSV, "sensor,time,lon,lat,value\n" + ONE, COLUMNS, SKIP);
    assertEquals(BOTH, read(CSV, "id,time,lat,lon,speed\n" + ONE + TWO, COLUMNS, SKIP));
  }

  /** Distinct words between rows cannot be told from a header, unless no header is expected. */
  @Test
  void aJunkRowOfDistinctWordsIsSkippedWhereItCannotMisleadAndNamedWhereItCan() {
    String bad = "not,a,row,at,all\nLON," + TIME + ",51.5,0,n/a\nvalue\n";
    assertSkips(3, ONE + bad + TWO, COLUMNS, SKIP);
    assertSkips(3, HEAD + bad + ONE + TWO, SKIP);
    assertSkips(1, HEAD + ONE + TWO + "not,a,row,at,all\n", SKIP);
    assertRefused(3, "second header", CSV, HEAD + ONE + bad + TWO, SKIP);
  }

  @Test
  void otherBadRowsAreStillSkipped() {
    String bad = "not,a,row,not,one\nLON," + TIME + ",51.5,0,n/a\nvalue\n";
    Parsed parsed = Inputs.parse(CSV, Inputs.utf8(HEAD + ONE + bad + TWO), SKIP);
    assertEquals(BOTH, Inputs.show(parsed.rows()));
    assertEquals(3, parsed.rejected());
  }

  @Test
  void aFirstFileWithOtherColumnsIsNotTakenForTitles() {
    assertRefused(2, "above the header", CSV, "y,x,at,id\n48.2,16.3," + TIME + ",a\n" + HEAD + TWO);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        HEAD + ONE + TWO,
        "sensor,time,lat,lon,value,line\ntram,1801627506000,48,16,7,D\n",
        "time,sensor,lat,lon,value,line\n03.02.2027,tram,48,16,7,D\n",
        "sensor,time,lat,lon,value,line\ntram,15,48,16,7,D\n",
        "# Trams\n" + HEAD + ONE,
        "#" + HEAD + ONE,
        "Trams\n" + HEAD + ONE,
      })
  void aFileWithoutItsLineEndsIsRefused(String file) {
    assertRefused(1, "--data-binary", CSV, file.replace("\n", ""), SKIP);
  }

  @Test
  void rowsWithoutTheirLineEndsAreRefused() {
    String numbered = ("31," + TIME + ",48.2,16.3,7.5\n").repeat(2).replace("\n", "");
    assertRefused(1, "--data-binary", CSV, numbered, COLUMNS, SKIP);
    assertRefused(1, "--data-binary", CSV, (ONE + TWO).replace("\n", "") + "\n", COLUMNS, SKIP);
    String wider = (ONE + TWO).replace("\n", ",more\n");
    assertRefused(1, "add a comma", CSV, wider, COLUMNS);
    assertEquals(BOTH, read(CSV, wider, COLUMNS + ","));
    assertEquals(BOTH.subList(0, 1), read(CSV, ONE.strip() + ",", COLUMNS, "cells=6"));
    assertEquals(
        BOTH, read(CSV, (HEAD + ONE + TWO).replace("\n", ",2027-02-03\n")), "a dated column");
    assertEquals(List.of(), read(CSV, "# nothing on 2027-02-03"));
  }

  @Test
  void dittoMarksDoNotHideRows() {
    String head = HEAD.strip() + ",note\n";
    assertRefused(2, "hide the rows", CSV, head + (ONE + TWO).replace("\n", ",\"\n"), SKIP);
    assertEquals(
        BOTH, read(CSV, head + (ONE + TWO).replace("\n", ",\"late,\nsince 04:00, wet\"\n")));
  }

  @Test
  void aSwapIsSuggestedOnlyIfItWouldHelp() {
    String rows = "a,T,120,30,1\na,T,91,181,1\na,T,95,100,1\na,T,200,30,1\n".replace("T", TIME);
    assertEquals(
        List.of(true, false, false, false),
        Inputs.parse(CSV, Inputs.utf8(HEAD + rows), SKIP).errors().stream()
            .map(error -> error.message().contains("swapped"))
            .toList());
  }

  @Test
  void oneColumnIsNotBothCoordinates() {
    assertRefused(0, "one column", CSV, HEAD + ONE, "lat=lon");
  }

  @Test
  void aSensorKeepsAByteOrderMarkOfItsOwnThroughAnExport() {
    var rows = new RowsBuilder(1).add("\ufeffa", Inputs.NOW, 1, 2, 3).build();
    assertEquals(
        Inputs.show(rows),
        read(CSV, HEAD + new String(CsvExport.page(rows, Tags.NONE), StandardCharsets.UTF_8)));
  }
}
