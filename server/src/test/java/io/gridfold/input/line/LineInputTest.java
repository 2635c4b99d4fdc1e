package io.gridfold.input.line;

import static io.gridfold.input.Inputs.assertRefused;
import static io.gridfold.input.Inputs.read;
import static io.gridfold.input.row.InputFormat.LINE;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.gridfold.input.row.InputFormat;
import io.gridfold.input.text.InputLimits;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class LineInputTest {
  private static final String TIME = "1799136000250999999";
  private static final String ROW = "cars,sensor=a lat=52.52,lon=-13.4,value=47.5 " + TIME;
  private static final String CLEAN = "a 2027-01-05T08:00:00.250Z 525200000 -134000000 47500000";

  @Test
  void otherSpellingsGiveTheSameReading() {
    for (String line :
        List.of(
            ROW,
            "\ufeff# saved \"today\n\n  " + ROW.replace(" ", "  ") + " \t\r\n",
            ROW.replace("sensor", "id"),
            ROW.replace("sensor=a", "id=b,Sensor=a,my\\ key\\=\\,=\"x")
                .replace("cars", "my\\ c\\,a=rs"),
            "m,sensor=a,latitude=52.52,lng=-13.4 value=4.75e+01,ok=t " + TIME,
            ROW.replace("value=47.5", "value=1,speed=47.5"),
            ROW.replace("value=47.5", "speed=\"47.5\",value=false"),
            ROW.replace("=a", "=a,value=1,speed=2").replace("lat", "sensor=3i,id=4i,time=5i,lat"),
            ROW.replace("lat", "note=\"a \\\"b\\\", value=1 2\n" + ROW + "\\\\\",lat"))) {
      assertEquals(List.of(CLEAN), read(LINE, line), line);
    }
    String renamed = "m,id=b car=\"a\",y=52.52,x=-13.4,kmh=47.5,speed=1 " + TIME;
    assertEquals(List.of(CLEAN), read(LINE, renamed, "sensor=car", "lat=y", "lon=x", "value=kmh"));
    assertEquals(List.of(CLEAN), read(LINE, ROW.replace("value", "x"), "constant=47.5"));
  }

  @Test
  void aBackslashEscapesOnlyWhatInfluxDbSays() {
    Map.of(
            "a\\ b\\,c\\=d", "a b,c=d",
            "C:\\cars\\\\7", "C:\\cars\\\\7",
            "a\\\\,b", "a\\,b",
            "\"Łódź\"", "\"Łódź\"",
            "'\\=1", "'=1")
        .forEach((sent, stored) ->
            assertEquals(
                List.of(stored + CLEAN.substring(1)), read(LINE, ROW.replace("=a", "=" + sent))));
  }

  @Test
  void integersNeverPassThroughADouble() {
    String line = "m car=18446744073709551615u,lat=-52i,lon=13u,value=999999999999u " + TIME;
    assertEquals(
        List.of(
            "18446744073709551615 2027-01-05T08:00:00.250Z -520000000 130000000 999999999999000000"),
        read(LINE, line, "sensor=car"));
  }

  @Test
  void precisionHasTheSpellingsOfBothVersions() {
    Map.of(
            "n", "1799136000000000000",
            "ns", "1799136000000000000",
            "u", "1799136000000000",
            "us", "1799136000000000",
            "ms", "1799136000000",
            "s", "1799136000",
            "m", "29985600",
            "h", "499760")
        .forEach((unit, time) ->
            assertEquals(
                List.of(CLEAN.replace(".250", "")),
                read(LINE, ROW.replace(TIME, time), "precision=" + unit)));
    assertRefused(1, "ahead", LINE, ROW, "precision=h");
    assertRefused(0, "precision must be", LINE, ROW, "precision=d");
    assertRefused(0, "give precision=", LINE, ROW, "time_unit=s");
    assertRefused(0, "give time_unit=", InputFormat.CSV, "", "precision=s");
  }

  @Test
  void aBadLineGivesItsNumberAndCauseAndSpoilsNoOther() {
    for (String[] fault :
        new String[][] {
          {"no time", ROW.replace(" " + TIME, "")},
          {"below 1e18", ROW.replace(TIME, "999999999999999999")},
          {"before 1970", ROW.replace(TIME, "-1")},
          {"64 bits", ROW.replace(TIME, "9999999999999999999")},
          {"64 bits", ROW.replace(TIME, "20245880073960551615")},
          {"whole number", ROW + ".5"},
          {"--data-binary", ROW + ROW},
          {"must look like", ROW.replace("47.5", "47,5")},
          {"must look like", ROW.replace("=a", "=a b")},
          {"must look like", ROW.replace("=a", "=a=b")},
          {"must look like", ROW.replace("cars", "")},
          {"must be a number", ROW.replace("47.5", "true")},
          {"must be a number", ROW.replace("47.5", "NaN")},
          {"must be a number", ROW.replace("47.5", "47.5i")},
          {"must be a number", ROW.replace("47.5", "-47u")},
          {"must be a number", ROW.replace("47.5", "1.234.567")},
          {"must be a number", ROW.replace("value=47.5", "value=1,speed=")},
          {"too large", ROW.replace("47.5", "18446744073709551615u")},
          {"two keys", ROW.replace("=a", "=a,lat=1")},
          {"\"sensor\" or \"id\"", ROW.replace("sensor", "host")},
          {"\"speed\" or \"value\"", ROW.replace("value", "kmh")},
          {"lon=NAME", ROW.replace("lon", "x")},
          {"sensor is empty", ROW.replace("=a", "=")},
        }) {
      String body = ROW.replace("lat", "note=\"\r\n\",lat") + "\r\n" + fault[1] + "\n" + ROW;
      assertRefused(3, fault[0], LINE, body);
      assertEquals(List.of(CLEAN, CLEAN), read(LINE, body, "on_error=skip"));
    }
  }

  @Test
  void aStrayQuoteOrALongLineEndsTheInput() {
    String open = ROW + "\n" + ROW.replace("lat", "note=\"a,lat") + "\n";
    String noted = ROW.replace("lat", "note=\"b\",lat");
    assertRefused(2, "never closed", LINE, open + ROW, "on_error=skip");
    assertRefused(2, "later line", LINE, open + ROW + "\n" + noted, "on_error=skip");
    assertRefused(2, "1 MiB", LINE, open + (ROW + "\n").repeat(20_000), "on_error=skip");
    assertRefused(1, "1 MiB", LINE, "#".repeat(InputLimits.MAX_LINE_CHARS + 1), "on_error=skip");
  }
}
