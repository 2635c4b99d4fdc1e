package io.gridfold.input;

import static io.gridfold.input.Inputs.assertRefused;
import static io.gridfold.input.Inputs.read;
import static io.gridfold.input.row.InputFormat.CSV;
import static io.gridfold.input.row.InputFormat.LINE;
import static io.gridfold.input.row.InputFormat.NDJSON;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.gridfold.input.export.CsvExport;
import io.gridfold.reading.RowsBuilder;
import io.gridfold.reading.Tags;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What databases and data frames write in place of a sensor. */
class DumpsTest {
  private static final String HEAD = "sensor,time,lat,lon,value\n";
  private static final String REST = ",2024-03-01T08:00:00Z,52.5,13.4,47\n";
  private static final String READ = " 2024-03-01T08:00:00Z 525000000 134000000 47000000";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "\\N",
        "NULL",
        "null",
        "(null)",
        "NULL  ",
        "None",
        "NA",
        "<NA>",
        "#N/A",
        "nan",
        "NaN",
        "undefined",
        "\u1d3a\u1d41\u1d38\u1d38"
      })
  void aNullIsNoSensor(String mark) {
    String file = HEAD + "a" + REST + mark + REST + "b" + REST;
    for (String separator : List.of(",", "\t", ";")) {
      String text = file.replace(",", separator);
      assertRefused(3, "nulls=none", CSV, text);
      assertEquals(List.of("a" + READ, "b" + READ), read(CSV, text, "on_error=skip"));
      assertEquals(mark + READ, read(CSV, text, "nulls=none").get(1));
    }
    assertRefused(1, "nulls=none", CSV, mark + REST, "columns=" + HEAD.strip());
    assertRefused(2, "nulls=none", CSV, "bus," + HEAD + mark + ",7" + REST, "sensor=sensor,bus");

    // Quotes show text, unless the writer puts them around everything.
    assertEquals(List.of(mark + READ), read(CSV, HEAD + '"' + mark + '"' + REST));
    assertRefused(
        2, "nulls=none", CSV, HEAD + '"' + (mark + REST.strip()).replace(",", "\",\"") + '"');
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"\\N", "NULL", "NA", " NA", "NA\u00a0", " ", "-", "\u1d3a\u1d41\u1d38\u1d38"})
  void aSensorOfThatNameComesBackFromAnExport(String name) {
    var rows = new RowsBuilder(1);
    rows.add(name, 1_709_280_000_000L, 525_000_000, 134_000_000, 47_000_000);
    assertEquals(
        List.of(name + READ),
        read(CSV, HEAD + new String(CsvExport.page(rows.build(), Tags.NONE), UTF_8)));
  }

  @Test
  void norAreBlanks() {
    assertRefused(2, "nulls=none", CSV, HEAD + "  " + REST);
  }

  @Test
  void formsWithANullOfTheirOwnKeepSuchText() {
    String json =
        "{\"sensor\":\"NA\",\"time\":1709280000000,\"lat\":52.5,\"lon\":13.4,\"value\":47}";
    assertEquals(List.of("NA" + READ), read(NDJSON, json));
    assertEquals(
        List.of("NA" + READ),
        read(LINE, "speed,id=NA lat=52.5,lon=13.4,speed=47 1709280000000000000"));
    assertEquals(
        List.of("NAN" + READ, "Nan" + READ), read(CSV, HEAD + "NAN" + REST + "Nan" + REST));
  }

  @Test
  void aBackslashAmongTabsMayBeAnEscape() {
    String dump = (HEAD + "O\\'Hare\\\\\\t2" + REST).replace(',', '\t');
    assertRefused(2, "quotes=backslash", CSV, dump);
    assertEquals(List.of("O'Hare\\\t2" + READ), read(CSV, dump, "quotes=backslash"));
    assertEquals(List.of("O\\'Hare\\\\\\t2" + READ), read(CSV, dump, "quotes=rfc4180"));
    assertEquals(List.of("CORP\\truck" + READ), read(CSV, HEAD + "CORP\\truck" + REST));
    assertRefused(
        2, "nulls=none", CSV, (HEAD + "\\N" + REST).replace(',', '\t'), "quotes=backslash");
  }
}
