package io.gridfold.input;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.input.export.CsvExport;
import io.gridfold.input.row.InputFormat;
import io.gridfold.input.row.InputOptions;
import io.gridfold.input.text.BadInputException;
import io.gridfold.input.text.StoredReadings;
import io.gridfold.input.text.TagsJson;
import io.gridfold.input.text.WhereText;
import io.gridfold.reading.Rows;
import io.gridfold.reading.RowsBuilder;
import io.gridfold.reading.Tags;
import io.gridfold.reading.Where;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.json.JsonMapper;

class TagInputTest {
  private static final Tags TAGS = Tags.parse("heading,class:car,class:truck");
  private static final String HEAD = "sensor,time,lat,lon,value,heading,class\n";
  private static final String ROW = "a,2027-01-05T08:00:00Z,52.5,13.4,1,";
  private static final String OBJECT =
      "\"sensor\":\"a\",\"time\":\"2027-01-05T08:00:00Z\",\"value\":1";

  /**
   * Each row's tags as "heading/class", which the quick readers and the general one must agree on.
   */
  private static List<String> read(InputFormat format, String text, String... parameters) {
    var given = new HashMap<String, String>();
    for (int at = 0; at < parameters.length; at += 2) {
      given.put(parameters[at], parameters[at + 1]);
    }
    InputOptions options = InputOptions.of(given, TAGS);
    List<String> tags = read(format, options, text);
    assertEquals(read(format, options.withoutPlainRows(), text), tags);
    return tags;
  }

  private static List<String> read(InputFormat format, InputOptions options, String text) {
    Rows rows =
        Input.parse(format, options, text.getBytes(UTF_8), StoredReadings.CLOCK_MILLIS).rows();
    return IntStream.range(0, rows.size())
        .map(rows::tag)
        .mapToObj(code -> TAGS.textOf(code, 0) + "/" + TAGS.textOf(code, 1))
        .toList();
  }

  private static List<String> repeated(String... tags) {
    return Collections.nCopies(500, List.of(tags)).stream().flatMap(List::stream).toList();
  }

  @Test
  void aListMayHaveNumbersWhichMatchTheirText() {
    Tags routes = TagsJson.read(JsonMapper.shared().readTree("{\"route\": [7, \"07\", \"7X\"]}"));
    assertEquals("{\"route\":[\"7\",\"07\",\"7X\"]}", TagsJson.write(routes).toString());
    String json = "{" + OBJECT + ",\"lat\":1,\"lon\":2,\"route\":%s}\n";
    String line = "speed,sensor=a lat=1,lon=2,value=3,route=%s 1767600000000000000\n";
    var bodies =
        Map.of(
            InputFormat.CSV,
            "sensor,time,lat,lon,value,route\n"
                + (ROW + "%s\n").repeat(4).formatted(7, "07", "7X", "007"),
            InputFormat.NDJSON,
            json.repeat(4).formatted(7, "\"07\"", "\"7X\"", 7.5),
            InputFormat.LINE,
            line.repeat(4).formatted("7i", "\"07\"", "\"7X\"", "70i"));
    InputOptions options =
        InputOptions.of(Map.of("on_error", "skip"), routes).forDataset("speed", null);
    bodies.forEach((format, body) -> {
      Rows rows =
          Input.parse(format, options, body.getBytes(UTF_8), StoredReadings.CLOCK_MILLIS).rows();
      assertEquals(
          List.of("7", "07", "7X"),
          IntStream.range(0, rows.size())
              .mapToObj(row -> routes.textOf(rows.tag(row), 0))
              .toList());
    });
    for (String list : List.of("[7, \"7\"]", "[1.5]", "[-1]", "[true]")) {
      var declared = JsonMapper.shared().readTree("{\"route\": " + list + "}");
      assertThrows(BadInputException.class, () -> TagsJson.read(declared), list);
    }
  }

  @Test
  void anglesRoundToEvenAndWhatIsMissingIsNull() {
    String rows =
        Stream.of(
                "359.6,car",
                ",",
                "0.5,truck",
                "1.5,",
                " 360 , car",
                "\"44,4\",\"truck\"",
                "2.50000001,",
                "1e2,")
            .map(tags -> ROW + tags + "\n")
            .collect(Collectors.joining());
    assertEquals(
        repeated("0/car", "/", "0/truck", "2/", "0/car", "44/truck", "3/", "100/"),
        read(InputFormat.CSV, HEAD + rows.repeat(500)));
    assertEquals(List.of("/"), read(InputFormat.CSV, "sensor,time,lat,lon,value,\n" + ROW));
  }

  @Test
  void anAngleOutsideTheCircleOrAnUnlistedNameIsABadRowUnlessItMeansUnknown() {
    for (String tags :
        List.of("-1,car", "-0.2,car", "360.1,car", "north,car", "NaN,", "1,bus", "1,Car")) {
      assertEquals(
          2,
          assertThrows(BadInputException.class, () -> read(InputFormat.CSV, HEAD + ROW + tags))
              .line());
    }
    String rows = HEAD + ROW + "-1.0,car\n" + ROW + "7,bus\n" + ROW + ",-1\n";
    assertEquals(
        List.of("/car", "/"), read(InputFormat.CSV, rows, "unknown", "-1", "on_error", "skip"));
  }

  @Test
  void severalMarksMayMeanUnknownButACommaHasTwoMeanings() {
    String rows = HEAD + ROW + "360.0,car\n" + ROW + "511,?\n" + ROW + "0,truck\n";
    assertEquals(
        List.of("/car", "/", "0/truck"), read(InputFormat.CSV, rows, "unknown", "360| 511|?"));
    for (String marks : List.of("360,511", "360, 511", "-1,0", "360;511", "360 511", "NA,-1")) {
      String message =
          assertThrows(
                  BadInputException.class,
                  () -> read(InputFormat.CSV, HEAD + ROW + "360,car", "unknown", marks))
              .getMessage();
      assertTrue(message.contains("360|511"), message);
    }
    assertEquals(
        List.of("/car"), read(InputFormat.CSV, HEAD + ROW + "no fix,car", "unknown", "no fix"));
  }

  @Test
  void aDeclaredNameIsNeverUnknown() {
    assertEquals(
        List.of("/car"), read(InputFormat.CSV, HEAD + ROW + "car,car\n", "unknown", "car"));
  }

  @Test
  void booleansLoadIntoATagThatListsThem() {
    Tags tags = Tags.parse("on:true,on:false");
    InputOptions options = InputOptions.of(Map.of(), tags);
    String object = "{\"lat\":1,\"lon\":2," + OBJECT + ",\"on\":%s}\n";
    String line = "cars,sensor=a lat=1,lon=2,value=3,on=%s 1799136000250000000\n";
    Map.of(
            object.repeat(2).formatted(true, false), InputFormat.NDJSON,
            object.repeat(2).formatted("\"TRUE\"", "\"False\""), InputFormat.NDJSON,
            line.repeat(2).formatted(true, false), InputFormat.LINE,
            line.repeat(2).formatted("t", "FALSE"), InputFormat.LINE,
            line.repeat(2).formatted("True", "F"), InputFormat.LINE)
        .forEach((text, format) -> {
          Rows rows = Input.parse(format, options, text.getBytes(UTF_8), Inputs.NOW).rows();
          assertEquals(
              "true false", tags.textOf(rows.tag(0), 0) + " " + tags.textOf(rows.tag(1), 0));
        });
    String message =
        assertThrows(
                BadInputException.class,
                () -> read(InputFormat.NDJSON, options, object.formatted("[]")))
            .getMessage();
    assertTrue(message.contains(": on must be"), message);
  }

  @Test
  void anotherColumnMayHoldATagAndAMisspeltOneIsNamed() {
    String text = HEAD.replace("heading", "Bearing") + ROW + "90,car";
    assertEquals(List.of("90/car"), read(InputFormat.CSV, text, "tag.heading", "bearing"));
    assertTrue(
        assertThrows(
                BadInputException.class, () -> read(InputFormat.CSV, text, "tag.heading", "baring"))
            .getMessage()
            .contains("tag.heading=NAME"));
    assertThrows(
        BadInputException.class, () -> read(InputFormat.CSV, text, "tag.course", "bearing"));
  }

  @Test
  void jsonGeoJsonAndLineProtocolCarryThem() {
    List<String> members =
        List.of(
            ",\"heading\":10.5,\"class\":\"truck\"",
            "",
            ",\"heading\":null,\"class\":\"\"",
            ",\"heading\":\"7\"");
    List<String> expected = repeated("10/truck", "/", "/", "7/");
    String lines =
        members.stream()
            .map(tags -> "{\"lat\":1,\"lon\":2," + OBJECT + tags + "}\n")
            .collect(Collectors.joining());
    assertEquals(expected, read(InputFormat.NDJSON, lines.repeat(500)));
    String features =
        members.stream()
            .map(tags ->
                "{\"type\":\"Feature\",\"geometry\":{\"type\":\"Point\",\"coordinates\":[1,2]},\"properties\":{"
                    + OBJECT
                    + tags
                    + "}}\n")
            .collect(Collectors.joining());
    assertEquals(expected, read(InputFormat.GEOJSON, features.repeat(500)));
    assertEquals(
        List.of("3/"),
        read(
            InputFormat.NDJSON,
            "{\"lat\":1,\"lon\":2,\"gps\":{\"course\":3}," + OBJECT + "}",
            "tag.heading",
            "gps.course"));
    String protocol =
        """
        cars,sensor=a,class=truck,heading=10.5 lat=1,lon=2,value=3 1799136000250000000
        cars,sensor=a lat=1,lon=2,value=3 1799136000250000000
        cars,sensor=a lat=1,lon=2,value=3,class="" 1799136000250000000
        cars,sensor=a lat=1,lon=2,heading=7i,value=3 1799136000250000000
        """;
    assertEquals(expected, read(InputFormat.LINE, protocol.repeat(500)));
  }

  @Test
  void anExportWithTagsIsReadBackEvenWithAnOddSensor() {
    var rows = new RowsBuilder(1).add("3.52094E+14", 1_799_136_000_000L, 1, 2, 3);
    rows.tagLast(TAGS.code(new int[] {1, 2}));
    String export =
        new String(CsvExport.header(TAGS), UTF_8)
            + new String(CsvExport.page(rows.build(), TAGS), UTF_8);
    assertEquals(List.of("0/truck"), read(InputFormat.CSV, export));
  }

  @Test
  void anArcHoldsItsStartButNotItsEndAndNeverNull() {
    assertEquals(List.of(0, 1, 46, 316), WhereText.read("heading:315..45", TAGS).angleEdges());
    assertEquals(List.of(0, 1), WhereText.read("heading:0..360", TAGS).angleEdges());
    assertEquals(Where.ALL, WhereText.read("heading:0..360|null,class:null|car|truck", TAGS));
    assertEquals(
        WhereText.read("heading:23..68", TAGS),
        WhereText.read("heading:22.5..90,heading:0..67.5", TAGS));
    for (String bad :
        List.of(
            "",
            "heading",
            "heading:5",
            "heading:5..5",
            "heading:360..0",
            "heading:0..361",
            "heading:-5..5",
            "class:bus",
            "fuel:null",
            "class:car,")) {
      assertThrows(BadInputException.class, () -> WhereText.read(bad, TAGS), bad);
    }
  }

  @Test
  void aHeaderWithTagsThatTheListOfColumnsLacksIsNotCalledATitle() {
    var refusal =
        assertThrows(
            BadInputException.class,
            () ->
                read(
                    InputFormat.CSV,
                    HEAD + ROW + "7,car\n",
                    "columns",
                    "sensor,time,lat,lon,value,...",
                    "on_error",
                    "skip"));
    assertTrue(refusal.reason().contains("names the tag heading"), refusal.reason());
  }

  @Test
  void aNameThatMayBeMissingIsReadWhereItIsThere() {
    String json = "{\"sensor\":\"a\",\"time\":1767600000000,\"lat\":1,\"lon\":2,\"value\":3%s}\n";
    String rows = json.formatted(",\"cog\":7") + json.formatted("");
    assertEquals(List.of("7/", "/"), read(InputFormat.NDJSON, rows, "tag.heading", "cog?"));
    assertThrows(
        BadInputException.class, () -> read(InputFormat.NDJSON, rows, "tag.heading", "cog"));
    for (String column : List.of("cog", "Cog?", "other")) {
      assertEquals(
          List.of(column.equals("other") ? "/" : "7/"),
          read(
              InputFormat.CSV,
              "sensor,time,lat,lon,value," + column + "\n" + ROW + "7",
              "tag.heading",
              "cog?"));
    }
  }
}
