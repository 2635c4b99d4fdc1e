package io.gridfold.cli.data;

import static java.util.stream.Collectors.joining;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.cli.fixture.Gridfold;
import io.gridfold.cli.fixture.TestCluster;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * The same seeded readings go to a list of two datasets, in each form of text and by each way in.
 * All store the same, and none succeeds in silence if a value's name is misspelt.
 */
class TextWaysInIT {
  enum Form {
    CSV("text/csv"),
    NDJSON("application/x-ndjson"),
    OUTER_OBJECT("application/json"),
    GEOJSON("application/geo+json"),
    LINE("text/x-line-protocol");

    final String type;

    Form(String type) {
      this.type = type;
    }
  }

  enum Way {
    WRITE,
    INFLUX,
    FILE,
    FOLDER,
    PIPE
  }

  /** What a sender is told. */
  private record Told(boolean succeeded, String text) {}

  @TempDir static Path dir;
  private static TestCluster cluster;

  @BeforeAll
  static void start() throws Exception {
    cluster = TestCluster.start(dir.resolve("cluster"), 1);
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  static Stream<Arguments> ways() {
    return Stream.of(Way.values())
        .flatMap(way ->
            Stream.of(Form.values())
                .filter(form -> way != Way.INFLUX || form == Form.LINE)
                .map(form -> Arguments.of(way, form)));
  }

  @ParameterizedTest
  @MethodSource("ways")
  void storesWhatWasSentOrSaysThatItDidNot(Way way, Form form) throws Exception {
    int seed = (way + " " + form).hashCode() >>> 8;
    var random = new Random(seed);
    String speed = "speed" + seed;
    String soc = "soc" + seed;
    var trucks = new Trucks(cluster);
    trucks.declare(speed, Trucks.CLASS_ONLY);
    trucks.client().request("PUT", "/v1/datasets/" + speed + "/measurements", "[\"cars\"]");
    var rows = new ArrayList<Map<String, Object>>();
    var speeds = new ArrayList<String>();
    var charges = new ArrayList<String>();
    for (int n = 0; n < 20; n++) {
      long millis = Samples.START_MILLIS + 1000L * n + 1;
      int lat = random.nextInt(-80, 80);
      int lon = random.nextInt(-170, 170);
      var row = new LinkedHashMap<String, Object>();
      row.putAll(Map.of("sensor", "bus", "time", millis, "lat", lat, "lon", lon));
      if (way != Way.FOLDER) {
        row.put("class", "truck");
      }
      String start = "bus,%s,%d,%d,".formatted(Instant.ofEpochMilli(millis), lat, lon);
      if (n % 3 != 0) {
        speeds.add(start + row.computeIfAbsent(speed, _ -> random.nextInt(3)) + ",truck");
      }
      if (n % 4 != 0) {
        charges.add(start + row.computeIfAbsent(soc, _ -> random.nextInt(100)));
      }
      rows.add(row);
    }
    String list = random.nextBoolean() ? speed + "," + soc : soc + "," + speed;
    String text = print(form, rows, random);

    Told misspelt = send(way, form, list, text.replace(soc, "charge"));
    assertTrue(
        misspelt.succeeded ? misspelt.text.contains(soc + "=20") : misspelt.text.contains(soc),
        misspelt.text);
    Told told = send(way, form, list, text);
    assertTrue(told.succeeded, told.text);
    assertEquals(speeds, stored(speed), text);
    assertEquals(charges, stored(soc), text);
  }

  private static String print(Form form, List<Map<String, Object>> rows, Random random) {
    var keys = new ArrayList<>(rows.get(1).keySet().stream().sorted().toList());
    Collections.shuffle(keys, random);
    List<String> shared = List.of("sensor", "class");
    return switch (form) {
      case CSV ->
          rows.stream()
              .map(row ->
                  keys.stream().map(key -> row.getOrDefault(key, "") + "").collect(joining(",")))
              .collect(joining("\n", String.join(",", keys) + "\n", "\n"));
      case NDJSON -> rows.stream().map(row -> "{" + members(row, keys) + "}\n").collect(joining());
      case OUTER_OBJECT -> {
        keys.removeAll(shared);
        String array =
            rows.stream()
                .map(row -> "{" + members(row, keys) + "}")
                .collect(joining(",", "\"points\":[", "]"));
        String outer = members(rows.getFirst(), shared);
        yield "{" + (random.nextBoolean() ? outer + "," + array : array + "," + outer) + "}\n";
      }
      case GEOJSON -> {
        keys.removeAll(List.of("lat", "lon"));
        yield rows.stream()
            .map(row ->
                "{\"type\":\"Feature\",\"geometry\":{\"coordinates\":[%s,%s]},\"properties\":{%s}}\n"
                    .formatted(row.get("lon"), row.get("lat"), members(row, keys)))
            .collect(joining());
      }
      case LINE -> {
        keys.removeAll(List.of("sensor", "class", "time"));
        yield rows.stream()
            .map(row ->
                "cars,%s %s %s000000\n"
                    .formatted(pairs(row, shared), pairs(row, keys), row.get("time")))
            .collect(joining());
      }
    };
  }

  private static String members(Map<String, Object> row, List<String> keys) {
    return keys.stream()
        .filter(row::containsKey)
        .map(key ->
            "\"" + key + "\":" + (row.get(key) instanceof String s ? '"' + s + '"' : row.get(key)))
        .collect(joining(","));
  }

  private static String pairs(Map<String, Object> row, List<String> keys) {
    return keys.stream()
        .filter(row::containsKey)
        .map(key -> key + "=" + row.get(key))
        .collect(joining(","));
  }

  private static Told send(Way way, Form form, String list, String text) throws Exception {
    boolean outer = form == Form.OUTER_OBJECT;
    if (way == Way.WRITE || way == Way.INFLUX) {
      String path =
          way == Way.INFLUX
              ? "/api/v2/write?bucket=" + list
              : "/v1/datasets/" + list + "/readings" + (outer ? "?rows=points" : "");
      try (var http = HttpClient.newHttpClient()) {
        var reply =
            http.send(
                HttpRequest.newBuilder(URI.create(cluster.url(0) + path))
                    .header("Content-Type", form.type)
                    .POST(HttpRequest.BodyPublishers.ofString(text))
                    .build(),
                HttpResponse.BodyHandlers.ofString());
        return new Told(reply.statusCode() < 300, reply.headers().map() + reply.body());
      }
    }
    Path table = Files.createTempDirectory(dir, "table");
    Path folder = Files.createDirectories(way == Way.FOLDER ? table.resolve("class=truck") : table);
    Path file = Files.writeString(folder.resolve("part-0"), text);
    Object source = way == Way.PIPE ? "-" : way == Way.FILE ? file : table;
    var command =
        Gridfold.command(
            "import", "--url=" + cluster.url(0), "--dataset=" + list, "--drop-tags", source);
    command.command().addAll(outer ? List.of("--rows=points") : List.of());
    Gridfold.Result result = Gridfold.run(command, way == Way.PIPE ? text : "");
    return new Told(result.status() == 0, result.out() + result.err());
  }

  private static List<String> stored(String dataset) throws Exception {
    String csv = cluster.get(0, "/v1/datasets/" + dataset + "/readings").body();
    return csv.lines().skip(1).sorted().toList();
  }
}
