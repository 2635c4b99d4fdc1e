package io.gridfold.input.csv;

import static io.gridfold.input.Inputs.assertRefused;
import static io.gridfold.input.Inputs.read;
import static io.gridfold.input.row.InputFormat.CSV;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.input.Inputs;
import io.gridfold.input.row.Parsed;
import io.gridfold.input.text.BadInputException;
import io.gridfold.input.text.InputLimits;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CsvInputTest {
  private static final String HEAD = "sensor,time,lat,lon,value\n";
  private static final String TIME = "2027-01-05T08:00:00.250Z";
  private static final String ROW = "car-17," + TIME + ",52.5200066,13.404954,47.5\n";
  private static final List<String> CLEAN =
      List.of("car-17 " + TIME + " 525200066 134049540 47500000");

  @ParameterizedTest
  @ValueSource(
      strings = {
        HEAD + ROW,
        "\ufeff" + HEAD + ROW,
        "Speeds, January\n# a \"note\n\n,,,,\n" + HEAD + "\n,,,,\n  \n" + ROW + "\n",
        "sensor,time,lat,lon,value\r\ncar-17," + TIME + ",52.5200066,13.404954,47.5\r\n\r\n",
        "sensor,time,lat,lon,value\rcar-17," + TIME + ",52.5200066,13.404954,47.5",
        "sep=;\nsensor;time;lat;lon;value\ncar-17;" + TIME + ";52,5200066;13,404954;47,5",
        "sensor\ttime\tlat\tlon\tvalue\ncar-17\t" + TIME + "\t52.5200066\t13.404954\t4.75e1",
        "#,VALUE,Lng,note,Latitude,Timestamp,Sensor\n1,47.5,13.404954,\"a,\nb\",52.5200066,"
            + TIME
            + ",car-17",
        "time, sensor, lat, lon, value\n" + TIME + ", car-17, 52.5200066, \"13.404954\", +47.5",
        "\"sensor\",\"time\",\"lat\",\"lon\",\"value\"\n\"car-17\","
            + TIME
            + ",\"52,5200066\",\"13,404954\",\"47,5\"",
        "timestamp,sensor,time,lat,lon,value\nother," + ROW,
      })
  void filesAsPeopleSaveThemGiveTheCleanResult(String file) {
    assertEquals(CLEAN, read(CSV, file));
  }

  @Test
  void aByteOrderMarkSelectsUtf16() {
    byte[] file = ("\ufeff" + HEAD + ROW).getBytes(StandardCharsets.UTF_16LE);
    assertEquals(CLEAN, Inputs.show(Inputs.parse(CSV, file).rows()));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "\n", "\ufeff", "# nothing\n", HEAD, "sensor,time,lat,lon,value"})
  void noRowsIsNoFault(String file) {
    assertEquals(List.of(), read(CSV, file));
  }

  @Test
  void optionsNameTheColumns() {
    assertEquals(
        CLEAN,
        read(CSV, "ID,at,y,x,v\n" + ROW, "sensor=id", "time=AT", "lat=y", "lon=x", "value=v"));
    assertEquals(
        CLEAN,
        read(CSV, HEAD.replace("value", "other") + ROW.replace("47.5", "x"), "constant=47.5"));
    assertEquals(
        CLEAN,
        read(
            CSV,
            "Title\n# a, b\ncar-17;" + TIME + ";13,404954;52,5200066;x;47,5;more",
            "columns=sensor,time,lon,lat,,value,"));
    assertEquals(
        List.of("#" + CLEAN.getFirst()), read(CSV, "#" + ROW, "columns=sensor,time,lat,lon,value"));
  }

  @Test
  void aHeaderThatCannotBeUsedNamesTheOption() {
    assertRefused(2, "value=NAME", CSV, "Title\nsensor,time,lat,lon,speed\n" + ROW);
    assertRefused(1, "columns=", CSV, ROW);
    assertRefused(1, "lon=NAME", CSV, "sensor,time,lat,lng,longitude,value\n");
    assertRefused(1, "constant=", CSV, HEAD + ROW, "constant=1");
    assertRefused(1, "above the header", CSV, ROW + HEAD + ROW);
    assertRefused(0, "in columns=", CSV, ROW, "columns=sensor,time,lat");
    assertRefused(1, "separated by", CSV, ROW.replace(',', ' '), "columns=" + HEAD.strip());
    assertRefused(0, "unknown parameter", CSV, HEAD + ROW, "timeunit=s");
  }

  @Test
  void aBadRowGivesItsLineAndCause() {
    String top = "Title\r\n\r\n" + HEAD + ROW.replace("car-17", "\"two\nlines\"") + "\n";
    assertRefused(7, "swapped", CSV, top + ROW.replace("52.52", "152.52"));
    assertRefused(7, "-180 to 180", CSV, top + ROW.replace("13.404954", "180.0000001"));
    assertRefused(7, "below 1e12", CSV, top + ROW.replace("47.5", "-1e12"));
    assertRefused(7, "\"NaN\" is not", CSV, top + ROW.replace("47.5", "NaN"));
    assertRefused(7, "value is empty", CSV, top + ROW.replace("47.5", ""));
    assertRefused(7, "64 bytes", CSV, top + ROW.replace("car-17", "é".repeat(33)));
    assertRefused(7, "4 cells", CSV, top + ROW.replace(",47.5", ""));
    assertRefused(7, "quote", CSV, top + '"' + ROW + ROW, "on_error=skip");
  }

  @Test
  void anUnquotedDecimalCommaNeverShiftsTheColumns() {
    String split = ROW.replace("47.5", "47,5");
    assertRefused(2, "decimal comma", CSV, HEAD + split);
    assertRefused(
        2, "decimal comma", CSV, HEAD.strip() + ",note\n" + split.strip() + ",", "drop_tags=true");
    assertRefused(2, "decimal comma", CSV, HEAD.strip() + ",\n" + split.strip() + ",");
    assertRefused(1, "decimal comma", CSV, split, "columns=" + HEAD.strip());
  }

  @Test
  void aMarkThatMayGroupThousandsFollowsThePositionsOrTheOption() {
    assertEquals(1_234_000, value("1,5", "1,234"));
    assertEquals(1_234_000, value("1.5", "1.234"));
    assertEquals(1_234_000_000, value("1,5", "1.234", "decimal=comma"));
    assertEquals(1_234_000, value("1,5", "1.234", "decimal=point"));
    assertEquals(-1_234_500_000, value("1,5", "-1.234,5"));
    assertEquals(1_234_567_000_000L, value("1.5", "1,234,567"));
    assertEquals(234_000, value("1,5", "0.234"));
    assertRefused(2, "decimal=", CSV, semicolons("1,5", "1.234"));
    assertRefused(2, "decimal=", CSV, semicolons("1.5", "-1,234"));
    assertRefused(2, "not a decimal", CSV, semicolons("1.5", "1,23,4"));
  }

  @Test
  void skippingCountsEveryBadRowAndListsTheFirstHundred() {
    Parsed parsed =
        Inputs.parse(CSV, Inputs.utf8(HEAD + (ROW + "x,y,1,2,3\n").repeat(150)), "on_error=skip");
    assertEquals(150, parsed.rows().size());
    assertEquals(150, parsed.rejected());
    assertEquals(100, parsed.errors().size());
    assertEquals(201, parsed.errors().getLast().line());
  }

  @Test
  void sensorsInAnotherEncodingAreRefusedAndNotMerged() {
    byte[] file = (HEAD + ROW.replace("car", "Müller")).getBytes(StandardCharsets.ISO_8859_1);
    var refusal = assertThrows(BadInputException.class, () -> Inputs.parse(CSV, file));
    assertTrue(refusal.getMessage().contains("UTF-8"));
  }

  @Test
  void linesHaveALimit() {
    String head = "note," + HEAD;
    assertEquals(CLEAN, read(CSV, head + "x".repeat(InputLimits.MAX_LINE_CHARS - 100) + "," + ROW));
    assertRefused(2, "1 MiB", CSV, head + "x".repeat(3 << 20));
    assertRefused(2, "1 MiB", CSV, head + ",".repeat(3 << 20));
    assertRefused(1, "1 MiB", CSV, "x".repeat(3 << 20));
  }

  private static long value(String position, String value, String... options) {
    return Inputs.parse(CSV, Inputs.utf8(semicolons(position, value)), options).rows().valueE6()[0];
  }

  private static String semicolons(String position, String value) {
    return "value;sensor;time;lat;lon\n" + String.join(";", value, "a", TIME, position, position);
  }
}
