package io.gridfold.input;

import static io.gridfold.input.Inputs.assertRefused;
import static io.gridfold.input.Inputs.parse;
import static io.gridfold.input.Inputs.read;
import static io.gridfold.input.Inputs.show;
import static io.gridfold.input.Inputs.utf8;
import static io.gridfold.input.row.InputFormat.CSV;
import static io.gridfold.input.row.InputFormat.JSON;
import static io.gridfold.input.row.InputFormat.LINE;
import static io.gridfold.input.row.InputFormat.NDJSON;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.input.export.CsvExport;
import io.gridfold.input.row.InputFormat;
import io.gridfold.input.row.Parsed;
import io.gridfold.input.text.BadInputException;
import io.gridfold.reading.RowsBuilder;
import io.gridfold.reading.Tags;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What loggers, receivers, spreadsheets and databases write is read as meant, or refused. */
class OtherToolsTest {
  private static final String T = "2024-03-05T08:00:00Z";
  private static final String HEAD = "sensor,time,lat,lon,value";
  private static final String ROW = "a," + T + ",52.5,13.4,1";
  private static final String CLEAN = "a " + T + " 525000000 134000000 1000000";

  private static String json(String members) {
    return ("{'time':'" + T + "','value':1," + members + "}\n").replace('\'', '"');
  }

  private static String line(String tags, String fields) {
    return "m," + tags + " value=1," + fields + " 1709625600000000000\n";
  }

  @ParameterizedTest
  @ValueSource(strings = {"\0\0\0", "\u001a"})
  void fillerBytesMakeNoSecondSensor(String filler) {
    String csv = HEAD + "\n" + ROW + "\n" + filler + ROW;
    assertRefused(3, "NUL or Ctrl-Z", CSV, csv);
    assertEquals(List.of(CLEAN, filler + CLEAN), read(CSV, csv, "quotes=rfc4180"));
    assertEquals(List.of(CLEAN), read(LINE, filler + line("id=a", "lat=52.5,lon=13.4")));
    String object = json("'sensor':'a','lat':52.5,'lon':13.4");
    assertRefused(2, "JSON", NDJSON, object + filler + object);
  }

  @ParameterizedTest
  @ValueSource(strings = {"\0a", "\u001aa", "3.52094E+14", "3,52094E+14", "a,b,c,d,e\nf"})
  void anOddSensorThatIsStoredComesBackFromAnExport(String sensor) {
    var rows = new RowsBuilder(1).add(sensor, 0, 0, 0, 0).build();
    String export =
        HEAD + "\n" + new String(CsvExport.page(rows, Tags.NONE), StandardCharsets.UTF_8);
    assertEquals(show(rows), read(CSV, export));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"52.5,13.4,47,5", "52,5,13.4,47.5", "52.5,13.4,1,234.5", "52.5,13.4,4,75e1"})
  void aLastCommaHidesNoSplitNumber(String numbers) {
    String row = "\na," + T + "," + numbers;
    assertRefused(2, "decimal comma", CSV, HEAD + "," + row);
    assertRefused(2, "decimal comma", CSV, HEAD + ",note" + row + ",");
  }

  @Test
  void rowsMayEndInAComma() {
    List<String> meant = List.of("a " + T + " 530000000 134000000 47500000");
    String row = "\na," + T + ",53,13.4,47.5,";
    assertEquals(meant, read(CSV, HEAD + "," + row));
    assertEquals(meant, read(CSV, HEAD + row, "cells=6"));
    assertEquals(List.of(CLEAN), read(CSV, HEAD + ",\n" + ROW + ",5", "cells=6"));
    assertEquals(List.of(CLEAN), read(CSV, HEAD + ",\n" + ROW + ",ok", "cells=6"));
  }

  @ParameterizedTest
  @CsvSource({
    "S,W,-338688000 -706483000",
    "n,w,338688000 -706483000",
    "South,East,-338688000 706483000"
  })
  void aHemisphereOfItsOwnIsReadOrRefused(String ns, String ew, String position) {
    String object = json("'b':'%2$s','sensor':'a','lat':33.8688,'lon':70.6483,'a':'%1$s'");
    for (InputFormat format : List.of(CSV, NDJSON, JSON, LINE)) {
      String form =
          switch (format) {
            case CSV -> "sensor,time,lat,a,lon,b,value\na," + T + ",33.8688,%s,70.6483,%s,1";
            case LINE -> line("id=a,a=%s", "lat=33.8688,lon=70.6483,b=\"%s\"");
            case JSON -> "[" + object + "]";
            default -> object;
          };
      String body = form.formatted(ns, ew);
      assertRefused(format == CSV ? 2 : 1, "hemispheres=", format, body);
      assertEquals(
          List.of("a " + T + " " + position + " 1000000"), read(format, body, "hemispheres=a,b"));
      assertEquals(
          List.of("a " + T + " 338688000 706483000 1000000"),
          read(format, body, "hemispheres=none"));
    }
  }

  @Test
  void aHeadingIsNoHemisphere() {
    String head = HEAD + ",a,b\n";
    String rows =
        ROW
            + ",S,ok\n"
            + ROW
            + ",SW,W\n"
            + ROW
            + ",N,E\n"
            + ROW.replace("13.4", "-13.4")
            + ",S,W\n";
    assertEquals(4, read(CSV, head + rows).size());
    assertEquals(4, read(CSV, "\ufeff" + head + rows).size());
    assertRefused(2, "is not E or W", CSV, head + rows, "hemispheres=a,b");
    assertRefused(
        2, "has a minus", CSV, head + ROW.replace("13.4", "-13.4") + ",N,E", "hemispheres=a,b");
    assertRefused(1, "no column is named \"c\"", CSV, head + rows, "hemispheres=a,c");
    assertRefused(0, "two names", CSV, head + rows, "hemispheres=a");
  }

  @Test
  void textThatIsNotSearchedForThemMayBeOfAnyLength() {
    String object =
        json("'sensor':'a','lat':52.5,'lon':13.4,'photo':'" + "S".repeat(2 << 20) + "'");
    var refusal = assertThrows(BadInputException.class, () -> read(JSON, "[" + object + "]"));
    assertTrue(refusal.reason().contains("past a limit"), refusal.reason());
    assertEquals(List.of(CLEAN), read(JSON, "[" + object + "]", "hemispheres=none"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "13.4,52.5",
        "(13.4,52.5)",
        "[13.4, 52.5]",
        "POINT(13.4 52.5)",
        "SRID=4326;Point (13.4 52.5)"
      })
  void aPointMayHaveItsLongitudeFirst(String point) {
    String[] options = {"position=pos", "position_order=lon,lat"};
    String row = "a," + T + ",\"" + point + "\",1\n";
    String head = "sensor,time,pos,value";
    assertEquals(List.of(CLEAN), read(CSV, head + "\n" + row, options));
    assertEquals(List.of(CLEAN), read(CSV, row, options[0], options[1], "columns=" + head));
    assertEquals(List.of(CLEAN), read(NDJSON, json("'sensor':'a','pos':'" + point + "'"), options));
    assertRefused(1, "above the header", CSV, row + head + "\n" + row, options);
    assertRefused(0, "needs position=", CSV, row, options[1]);
  }

  @ParameterizedTest
  @ValueSource(strings = {"3.52094E+14", "3,52094E+14", "3.52094e14", "4E+14"})
  void aRoundedIdIsBad(String id) {
    String csv = (HEAD + "\n" + ROW).replace(',', ';').replace("\na", "\n" + id);
    assertRefused(2, "exponents=exact", CSV, csv);
    assertRefused(2, "exponents=exact", CSV, csv.replaceAll("[^;\n]+", "\"$0\""));
    assertRefused(1, "exponents=exact", NDJSON, json("'sensor':'" + id + "','lat':1,'lon':2"));
    assertRefused(1, "exponents=exact", LINE, line("id=" + id.replace(",", "\\,"), "lat=1,lon=2"));
    assertEquals(List.of(id + CLEAN.substring(1)), read(CSV, csv, "exponents=exact"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"4E12", "3e4512", "1.2.3.4", "3.52094081234567E+14"})
  void otherIdsAreText(String id) {
    assertEquals(List.of(id + CLEAN.substring(1)), read(CSV, HEAD + "\n" + id + ROW.substring(1)));
  }

  @Test
  void eachTableMayHaveItsOwnComments() {
    String table =
        """
        #group,false,false,true,false,false,false,false
        #datatype,string,long,string,dateTime:RFC3339,double,double,double
        #default,_result,,,,,,
        ,result,table,sensor,_time,lat,lon,_value
        ,,0,%s

        """
            .formatted(ROW);
    Parsed parsed = parse(CSV, utf8(table.repeat(3)), "time=_time", "value=_value");
    assertEquals(Collections.nCopies(3, CLEAN), show(parsed.rows()));
    assertEquals(9, parsed.passedOver());

    String plain = HEAD + "\n" + ROW + "\n";
    String typed = "#datatype tag,time,double,double,double\n# saved, 5 March\n" + plain;
    assertEquals(2, read(CSV, typed + typed).size());
    for (String below : List.of("", ROW, "\"")) {
      assertRefused(3, "2 cells", CSV, plain + "#17," + T + "\n" + below);
    }
    assertRefused(3, "time", CSV, plain + "#17,noon,52.5,13.4,1\n" + plain);
  }

  @Test
  void aSpreadsheetsDayNumberIsNamed() {
    for (String day : List.of("45352.3333333333", "45352")) {
      String message =
          parse(CSV, utf8(HEAD + "\n" + ROW.replace(T, day)), "on_error=skip")
              .errors()
              .getFirst()
              .message();
      assertTrue(message.contains("day number") && !message.contains("time_unit"), message);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"\u202f", "\u00a0"})
  void aNoBreakSpaceInATimeIsASpace(String space) {
    String csv = HEAD + "\n" + ROW;
    for (String inPattern : List.of(" ", space)) {
      assertEquals(
          List.of(CLEAN),
          read(
              CSV,
              csv.replace(T, "3/5/2024 8:00:00" + space + "AM"),
              "tz=UTC",
              "time_format=M/d/yyyy h:mm:ss" + inPattern + "a"));
    }
    assertEquals(List.of(CLEAN), read(CSV, csv.replace("T", space)));
  }

  @Test
  void aSnapshotWithNoVehiclesCostsNoOther() {
    String full = "{\"entity\":[" + json("'sensor':'a','lat':52.5,'lon':13.4").strip() + "]}\n";
    assertEquals(2, read(NDJSON, full + "{\"entity\":null}\n" + full, "rows=entity").size());
    String feed = "{\"header\":{}}\n" + full + "{\"header\":{}}\n" + full;
    assertRefused(0, "on_error=skip", NDJSON, feed, "rows=entity");
    Parsed parsed = parse(NDJSON, utf8(feed), "rows=entity", "on_error=skip");
    assertEquals(List.of(CLEAN, CLEAN), show(parsed.rows()));
    assertEquals(2, parsed.rejected());
  }
}
