package io.gridfold.input;

import static io.gridfold.input.row.InputFormat.CSV;
import static io.gridfold.input.row.InputFormat.GEOJSON;
import static io.gridfold.input.row.InputFormat.JSON;
import static io.gridfold.input.row.InputFormat.LINE;
import static io.gridfold.input.row.InputFormat.NDJSON;
import static java.util.stream.Collectors.joining;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.input.row.Destination;
import io.gridfold.input.row.InputFormat;
import io.gridfold.input.row.InputOptions;
import io.gridfold.input.row.Parsed;
import io.gridfold.input.text.BadInputException;
import io.gridfold.input.text.Decimals;
import io.gridfold.reading.Measurements;
import io.gridfold.reading.Rows;
import io.gridfold.reading.Tags;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** One input for several datasets, and values that are missing. */
class SeveralValuesTest {
  private static final String ALL = "speed,soc,temp";
  private static final String HEAD = "sensor,time,lat,lon,speed,soc,temp\n";
  private static final String ROW = "a,2026-01-05T08:00:00Z,52.5,13.4,";
  private static final String KEYS = "\"sensor\":\"a\",\"time\":\"2026-01-05T08:00:00Z\"";
  private static final String OBJECT = "{" + KEYS + ",\"lat\":52.5,\"lon\":13.4,";

  /** The datasets named so have these. */
  private static final Map<String, Tags> TAGS =
      Map.of(
          "fast",
          Tags.parse("heading,class:car,class:bus"),
          "full",
          Tags.parse("class:bus,side:S,other:W"));

  @ParameterizedTest
  @EnumSource(names = {"CSV", "NDJSON", "JSON", "GEOJSON", "LINE"})
  void eachDatasetGetsWhatItWouldAlone(InputFormat format) throws IOException {
    var random = new Random(1);
    List<String> names = List.of(ALL.split(",", -1));
    var reports = new ArrayList<List<String>>();
    for (int row = 0; row < 300; row++) {
      reports.add(
          Stream.generate(() -> random.nextBoolean() ? "" : "" + (1 + random.nextInt(99)))
              .limit(3)
              .toList());
    }
    String body = body(format, names, reports);
    for (String rule : List.of("skip", "zero")) {
      Parsed all = parse(format, body, ALL, "missing=" + rule);
      for (int at = 0; at < names.size(); at++) {
        int column = at;
        List<String> cells = reports.stream().map(report -> report.get(column)).toList();
        long empty = cells.stream().filter(String::isEmpty).count();
        String expected =
            cells.stream()
                .filter(cell -> rule.equals("zero") || !cell.isEmpty())
                .map(cell -> cell.isEmpty() ? "0" : cell)
                .collect(joining(" "));
        Parsed.Share alone =
            parse(format, body, names.get(at), "missing=" + rule).shares().getFirst();
        for (Parsed.Share share : List.of(all.shares().get(at), alone)) {
          assertEquals(expected, values(share.rows()));
          assertEquals(rule.equals("skip") ? empty : 0, share.missing());
          assertEquals(cells.size() - empty, share.values());
        }
        assertEquals(Inputs.show(alone.rows()), Inputs.show(all.shares().get(at).rows()));
      }
    }
  }

  @Test
  void valuesMayHaveOtherNamesOrPaths() throws IOException {
    String body =
        OBJECT
            + "\"kmh\":10,\"battery\":{\"Level\":80,\"cells\":[1,2]},\"value\":5}\n"
            + OBJECT
            + "\"kmh\":\" \",\"battery\":null}";
    assertEquals("10|80|2", read(NDJSON, body, ALL, "value=kmh,battery.level,battery.cells.1"));
    assertEquals("10|10", read(NDJSON, body, "a,b", "value=kmh,kmh"));
    assertEquals("|", read(NDJSON, body, "a,b"));
    assertEquals(
        "1|3", read(CSV, ROW + "1,2,3\n", "speed,temp", "columns=sensor,time,lat,lon,speed,,temp"));
  }

  @Test
  void aloneADatasetReadsItsOwnNameOnlyWithMissingAndNeverBesideValue() throws IOException {
    assertEquals("1", read(CSV, HEAD + ROW + "1,2,3\n", "speed", "missing=fail"));
    assertRefused("value=NAME", NDJSON, OBJECT + "\"bus\":17}", "bus");
    String both = OBJECT + "\"bus\":17,\"value\":5}\n";
    assertEquals("5", read(NDJSON, both, "bus"));
    assertRefused("two keys", NDJSON, both, "bus", "missing=skip");
    assertEquals(
        "5", read(NDJSON, both + OBJECT + "\"bus\":17}", "bus", "missing=skip", "value=value"));
    assertEquals("7", read(CSV, HEAD + ROW + "1,2,3\n", "speed", "constant=7"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "a,never,52.5,13.4,1,2,3|time",
        "a,2026-01-05T08:00:00Z,95,13.4,,,3|lat",
        ",2026-01-05T08:00:00Z,52.5,13.4,1,2,3|sensor",
        ROW + "1,full,3|for soc, value",
        ROW + "fast,2,3|for speed, value",
        ROW + "1,2|cells"
      })
  void oneBadFieldMakesTheRowBadForAll(String row, String words) throws IOException {
    Parsed parsed =
        parse(CSV, HEAD + ROW + "4,5,6\n" + row + "\n" + ROW + ",,7\n", ALL, "on_error=skip");
    assertEquals("4|5|6 7", show(parsed));
    assertEquals(List.of(1L, 1L, 0L), parsed.shares().stream().map(Parsed.Share::missing).toList());
    assertEquals(1, parsed.rejected());
    assertTrue(parsed.errors().getFirst().message().contains(words), parsed.errors().toString());
  }

  @Test
  void aRowWithNoValueIsPassedOverUnreadOnlyUnderSkip() throws IOException {
    var bodies =
        Map.of(
            CSV, HEAD + "NULL,never,95,,,,\n",
            NDJSON, "{\"event\":\"door\",\"time\":\"never\",\"speed\":null}\n",
            GEOJSON, "{\"type\":\"Feature\",\"geometry\":null,\"properties\":{}}",
            LINE, "cpu,host=a load=1\n");
    for (var body : bodies.entrySet()) {
      for (String datasets : List.of(ALL, "speed")) {
        Parsed parsed = parse(body.getKey(), body.getValue(), datasets, "missing=skip");
        assertEquals(0, parsed.readings());
        assertEquals(1, parsed.shares().getLast().missing());
        assertThrows(
            BadInputException.class,
            () -> parse(body.getKey(), body.getValue(), datasets, "missing=zero"));
      }
    }
  }

  @Test
  void underFailEachValueIsNeeded() {
    assertRefused("missing=skip", CSV, HEAD + ROW + "1,,3\n", ALL, "missing=fail");
    assertRefused(
        "missing=skip",
        NDJSON,
        OBJECT + "\"speed\":1,\"soc\":null,\"temp\":1}",
        ALL,
        "missing=fail");
    assertRefused("\"temp\"", NDJSON, OBJECT + "\"speed\":1,\"soc\":2}", ALL, "missing=fail");
    assertRefused(
        "\"soc\"", LINE, "cars,id=a lat=1,lon=2,speed=3 1767600000000000000", ALL, "missing=fail");
    assertRefused("missing=zero", NDJSON, OBJECT + "\"value\":null}", "speed");
  }

  @Test
  void theMarksOfANullAreMissingOnlyInCsv() throws IOException {
    assertEquals("1||", read(CSV, HEAD + ROW + "1,\\N,NaN\n", ALL));
    assertRefused("NaN", CSV, HEAD + ROW + "1,2,NaN\n", ALL, "nulls=none");
    assertRefused("NaN", NDJSON, OBJECT + "\"soc\":\"NaN\"}", ALL);
  }

  @Test
  void aHeaderMustHaveEachColumnOnceAndKeepItsOrder() throws IOException {
    assertRefused("\"temp\"", CSV, "sensor,time,lat,lon,speed,soc\n" + ROW + "1,2\n", ALL);
    assertRefused("\"value\"", CSV, HEAD + ROW + "1,2,3\n", "other", "missing=zero");
    assertRefused("two columns", CSV, HEAD.replace("\n", ",temp\n") + ROW + "1,2,3,4\n", ALL);
    assertRefused("two keys", NDJSON, OBJECT + "\"temp\":1,\"temp\":2}", ALL);
    String first = HEAD + ROW + "1,2,3\n";
    assertEquals("1 1|2 2|3 3", read(CSV, first + first, ALL));
    assertRefused(
        "second header", CSV, first + first.replace("soc,temp", "temp,soc"), ALL, "on_error=skip");
  }

  @Test
  void aMarkThatMayGroupThousandsIsSettledForEachValue() throws IOException {
    String head = HEAD.replace(',', ';');
    String whole = "a;2026-01-05T08:00:00Z;52;13;";
    String shown = "a;2026-01-05T08:00:00Z;52,5;13,4;;;9\n";
    assertEquals("1|2.345|9", read(CSV, head + whole + "1;2,345;\n" + shown, ALL));
    assertRefused("2.345 or 2345", CSV, head + whole + "1;2,345;\n", ALL);
    assertRefused("ambiguous", CSV, head + shown + whole + "1,234;2.345;\n", ALL);
  }

  @Test
  void eachDatasetKeepsItsOwnTags() throws IOException {
    String head = "sensor,time,lat,lon,fast,full,bearing,class,side,other\n";
    Parsed parsed =
        parse(
            CSV,
            head + ROW + "1,2,90,bus,S,W\n" + ROW + "3,4,91,car,,\n" + ROW + "5,,,,,\n",
            "fast,full",
            "tag.heading=bearing",
            "on_error=skip");
    assertEquals("1 5|2", show(parsed));
    assertEquals("90 bus", tags("fast", parsed.rows()));
    assertEquals("bus S W", tags("full", parsed.shares().getLast().rows()));
    assertTrue(parsed.errors().getFirst().message().startsWith("for full, class"));
    assertRefused("no tag named", CSV, head, "fast,full", "tag.wind=bearing");
    assertRefused("\"x\"", NDJSON, OBJECT + "\"fast\":1}", "fast,full", "tag.side=x");
  }

  @Test
  void aLineMustBeOfAMeasurementThatEachOfItsDatasetsTakes() {
    String body =
        """
        cars,id=a lat=1,lon=2,speed=1 1767600000000000000
        battery,id=a lat=1,lon=2,soc=2 1767600000000000000
        cars,id=a lat=1,lon=2,speed=3,soc=4 1767600000000000000
        """;
    var options =
        InputOptions.of(
            Map.of("on_error", "skip"),
            List.of(
                Destination.named("speed"),
                new Destination("soc", Tags.NONE, Measurements.declaring(List.of("battery")))));
    Parsed parsed = Input.parse(LINE, options, Inputs.utf8(body), Inputs.NOW);
    assertEquals("1|2", show(parsed));
    assertEquals(
        List.of("cars", "battery"), parsed.shares().stream().map(Parsed.Share::quantity).toList());
    assertEquals(3, parsed.errors().getFirst().line());
  }

  @Test
  void listsThatDoNotFitAreRefused() {
    assertRefused("repeated", CSV, "", "a,b,a");
    assertRefused("empty", CSV, "", "a,");
    assertRefused(
        "16 datasets",
        CSV,
        "",
        IntStream.range(0, 17).mapToObj(n -> "d" + n).collect(joining(",")));
    assertRefused("lists 2", CSV, "", ALL, "value=a,b");
    assertRefused("one dataset", NDJSON, "", "speed", "value=a,b", "missing=skip");
    assertRefused("constant=", CSV, "", ALL, "constant=1");
    assertRefused("missing must be", CSV, "", "speed", "missing=null");
  }

  private static String body(InputFormat format, List<String> names, List<List<String>> reports) {
    var rows = new ArrayList<String>();
    for (List<String> report : reports) {
      String sensor = "car-" + rows.size();
      List<Integer> given =
          IntStream.range(0, names.size()).filter(at -> !report.get(at).isEmpty()).boxed().toList();
      String members =
          given.stream()
              .map(at -> ",\"" + names.get(at) + "\":" + report.get(at))
              .collect(joining());
      String keys = KEYS.replace("\"a\"", '"' + sensor + '"') + members;
      rows.add(
          switch (format) {
            case CSV -> sensor + ROW.substring(1) + String.join(",", report);
            case LINE ->
                "cars,id=%s lat=52.5,lon=13.4%s 1767600000000000000"
                    .formatted(sensor, members.replace("\"", "").replace(':', '='));
            case GEOJSON ->
                "{\"type\":\"Feature\",\"geometry\":{\"coordinates\":[13.4,52.5]},\"properties\":{"
                    + keys
                    + "}}";
            default -> "{" + keys + ",\"lat\":52.5,\"lon\":13.4}";
          });
    }
    return format == JSON
        ? "[" + String.join(",", rows) + "]"
        : (format == CSV ? HEAD : "") + String.join("\n", rows) + "\n";
  }

  /** Reads it whole and in batches, which must agree. */
  private static Parsed parse(InputFormat format, String body, String datasets, String... pairs)
      throws IOException {
    var options =
        InputOptions.of(
            Stream.of(pairs)
                .map(pair -> pair.split("=", 2))
                .collect(Collectors.toMap(pair -> pair[0], pair -> pair[1])),
            Destination.namesIn(datasets).stream()
                .map(name -> new Destination(name, TAGS.getOrDefault(name, Tags.NONE), null))
                .toList());
    Parsed whole = Input.parse(format, options, Inputs.utf8(body), Inputs.NOW);
    var batches = new ArrayList<Parsed>();
    Input.stream(
        format,
        options,
        new ByteArrayInputStream(Inputs.utf8(body)),
        () -> Inputs.NOW,
        2,
        batches::add);
    Parsed joined = Parsed.join(batches);
    assertEquals(show(whole), show(joined));
    assertEquals(whole.goodRows(), joined.goodRows());
    return whole;
  }

  private static String read(InputFormat format, String body, String datasets, String... pairs)
      throws IOException {
    return show(parse(format, body, datasets, pairs));
  }

  private static void assertRefused(
      String words, InputFormat format, String body, String datasets, String... pairs) {
    var refusal = assertThrows(BadInputException.class, () -> parse(format, body, datasets, pairs));
    assertTrue(refusal.getMessage().contains(words), refusal.getMessage());
  }

  private static String show(Parsed parsed) {
    return parsed.allRows().stream().map(SeveralValuesTest::values).collect(joining("|"));
  }

  private static String values(Rows rows) {
    return IntStream.range(0, rows.size())
        .mapToObj(row -> Decimals.value(rows.valueE6()[row]))
        .collect(joining(" "));
  }

  private static String tags(String dataset, Rows rows) {
    Tags tags = TAGS.get(dataset);
    return IntStream.range(0, tags.list().size())
        .mapToObj(tag -> tags.textOf(rows.tag(0), tag))
        .collect(joining(" "));
  }
}
