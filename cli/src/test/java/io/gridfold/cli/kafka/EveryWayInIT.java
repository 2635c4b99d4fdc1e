package io.gridfold.cli.kafka;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.cli.data.Trucks;
import io.gridfold.cli.fixture.Gridfold;
import io.gridfold.cli.kafka.Fleet.Format;
import io.gridfold.cli.kafka.Fleet.Layout;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * The same reports give the same readings in each format and layout, through each way in. With one
 * name misspelt, none of them succeeds in silence. {@code -Dseed=N} draws other reports and names.
 */
class EveryWayInIT extends KafkaFixture {
  private static final long SEED = Long.getLong("seed", 1);

  enum Way {
    HTTP,
    IMPORT,
    KAFKA
  }

  /** Whether a load claimed success, and what it said. */
  private record Outcome(boolean succeeded, String words) {}

  static Stream<Arguments> cases() {
    var cases = new ArrayList<Arguments>();
    for (Way way : Way.values()) {
      for (Format format : Format.values()) {
        if (way == Way.KAFKA
            || (format != Format.AVRO && (way == Way.IMPORT || format != Format.PROTOBUF))) {
          // An import takes the tag from its folders.
          cases.add(Arguments.of(way, new Layout(format, true, way != Way.IMPORT)));
          cases.add(Arguments.of(way, new Layout(format, false, true)));
        }
      }
    }
    return cases.stream();
  }

  @ParameterizedTest
  @MethodSource("cases")
  void theReadingsAreStoredAsTheyWereSentOrTheFaultIsNamed(Way way, Layout layout)
      throws Exception {
    String name = (way + "-" + layout.format() + "-" + layout.isNested()).toLowerCase(Locale.ROOT);
    var random = new Random(SEED ^ name.hashCode());
    Fleet fleet = Fleet.random(random);
    List<String> datasets = List.of(name + "-speed", name + "-soc");
    datasets.forEach(dataset -> new Trucks(live).declare(dataset, Trucks.CLASS_ONLY));
    if (way == Way.IMPORT) {
      // It declares a measurement only for a dataset that it makes.
      for (String dataset : datasets) {
        new Trucks(live)
            .client()
            .request("PUT", "/v1/datasets/" + dataset + "/measurements", "[\"cars\"]");
      }
    }
    if (way == Way.KAFKA) {
      createTopic(name);
      var records = new ArrayList<byte[]>();
      for (var some :
          fleet.reports().stream().gather(Gatherers.windowFixed(random.nextInt(1, 9))).toList()) {
        records.add(layout.write(some));
      }
      send(name, records);
    }

    // A value's name may pass for a missing value, so each nested case misspells one of those.
    Map<String, String> misspelt = layout.names();
    String field =
        layout.isNested() ? "value" : List.of("sensor", "lat", "lon").get(random.nextInt(3));
    misspelt.merge(field, "z", String::concat);
    Outcome wrong = load(way, layout, name, fleet, datasets, misspelt);
    if (wrong.succeeded) {
      assertEquals(Way.HTTP, way, wrong.words);
      assertTrue(wrong.words.contains("\"missing\":" + fleet.reports().size()), wrong.words);
    } else {
      String word = field.equals("value") ? "levelz|" + datasets.getLast() : misspelt.get(field);
      assertTrue(wrong.words.matches("(?s).*(" + word + ").*"), wrong.words);
    }
    assertEquals(List.of(), stored(datasets.getLast()));

    // An ingest has committed nothing, so the same group reads all again.
    Outcome right = load(way, layout, name, fleet, datasets, layout.names());
    assertTrue(right.succeeded, right.words);
    assertNotEquals(List.of(), stored(datasets.getLast()));
    assertEquals(fleet.exported(Fleet.Report::speed), stored(datasets.getFirst()));
    assertEquals(fleet.exported(Fleet.Report::soc), stored(datasets.getLast()));
  }

  private Outcome load(
      Way way,
      Layout layout,
      String name,
      Fleet fleet,
      List<String> datasets,
      Map<String, String> names)
      throws Exception {
    String list = String.join(",", datasets);
    if (way == Way.HTTP) {
      return post(list, layout, layout.write(fleet.reports()), names);
    }
    var words = new ArrayList<Object>();
    if (way == Way.KAFKA) {
      words.addAll(List.of("ingest", "kafka", "--bootstrap-server=" + broker.address()));
      words.addAll(List.of("--topic=" + name, "--exit-at-end"));
    } else {
      words.addAll(List.of("import", dir.resolve(name)));
      for (String kind : List.of("car", "truck")) {
        Path folder = dir.resolve(name).resolve(layout.hasTag() ? kind : "class=" + kind);
        Files.write(
            Files.createDirectories(folder).resolve("part"),
            layout.write(fleet.ofKind(kind).reports()));
      }
    }
    words.addAll(List.of("--url=" + live.urls(), "--dataset=" + list));
    names.forEach((option, value) -> words.add("--" + option + "=" + value));
    if (layout.format() == Format.AVRO || layout.format() == Format.PROTOBUF) {
      Path schema = Files.write(dir.resolve(name + ".schema"), layout.schema());
      words.addAll(
          layout.format() == Format.AVRO
              ? List.of("--format=avro", "--schema=" + schema)
              : List.of("--format=protobuf", "--message=Feed", "--descriptor=" + schema));
    }
    Gridfold.Result result =
        Gridfold.run(Gridfold.command(words.toArray()).directory(dir.toFile()), "");
    return new Outcome(result.status() == 0, result.err());
  }

  private Outcome post(String list, Layout layout, byte[] body, Map<String, String> names)
      throws Exception {
    String query =
        names.entrySet().stream().map(Object::toString).collect(Collectors.joining("&", "?", ""));
    String type =
        switch (layout.format()) {
          case CSV -> "text/csv";
          case NDJSON -> "application/x-ndjson";
          case JSON -> "application/json";
          default -> "text/x-line-protocol";
        };
    var request =
        HttpRequest.newBuilder(
                URI.create(live.url(0) + "/v1/datasets/" + list + "/readings" + query))
            .header("Content-Type", type)
            .POST(HttpRequest.BodyPublishers.ofByteArray(body));
    try (var http = HttpClient.newHttpClient()) {
      var reply = http.send(request.build(), HttpResponse.BodyHandlers.ofString());
      return new Outcome(reply.statusCode() == 200, reply.body());
    }
  }

  private List<String> stored(String dataset) throws Exception {
    String export = live.get(0, "/v1/datasets/" + dataset + "/readings").body();
    return export.lines().skip(1).sorted().toList();
  }
}
