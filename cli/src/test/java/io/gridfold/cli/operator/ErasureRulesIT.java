package io.gridfold.cli.operator;

import static java.util.stream.Collectors.joining;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.cli.fixture.Gridfold;
import io.gridfold.cli.fixture.TestCluster;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Each kind of rule takes what a scan says, also of resends. Its edges are on readings. */
class ErasureRulesIT {
  private record Row(int bus, long time, int lat, int lon, int value) {
    String csv() {
      return bus + "," + time + "," + lat + "," + lon + "," + value + "\n";
    }

    String line() {
      return "buses,sensor=" + bus + " lat=" + lat + ",lon=" + lon + ",value=" + value + " " + time;
    }
  }

  private record Rule(String name, String members, Predicate<Row> takes) {}

  private static final long START = 1_464_600_000_000L;
  private static final String HEADER = "sensor,time,lat,lon,value\n";
  private static final String TO = "\"to\": \"2016-06-01T00:00:00Z\"";
  private static final String BUS = "\"sensors\": [\"2\"], ";

  private static final List<Row> READINGS =
      IntStream.range(0, 600)
          .mapToObj(at -> new Row(at % 3, START + 60_000L * at, at % 7, at % 11, at % 29))
          .toList();

  /** A third are there twice. */
  private static final List<Row> SENT =
      IntStream.range(0, 800).mapToObj(at -> READINGS.get(at % 600)).toList();

  private static final List<Rule> RULES =
      List.of(
          new Rule("bus", BUS + TO, row -> row.bus == 2),
          new Rule(
              "shift",
              BUS + "\"from\": " + READINGS.get(101).time + ", \"to\": " + READINGS.get(302).time,
              row -> row.bus == 2 && READINGS.subList(101, 302).contains(row)),
          new Rule(
              "box",
              BUS + "\"bbox\": \"2,1,6,4\", " + TO,
              row -> row.bus == 2 && row.lon >= 2 && row.lon <= 6 && row.lat >= 1 && row.lat <= 4),
          new Rule(
              "fast", "\"min_value\": 25, \"from\": " + START + ", " + TO, row -> row.value >= 25));

  @TempDir static Path dir;
  private static TestCluster cluster;
  private static HttpClient http;

  @BeforeAll
  static void start() throws Exception {
    cluster = TestCluster.start(dir.resolve("nodes"), 1, "--set=checkpoint=2s");
    http = HttpClient.newHttpClient();
  }

  @AfterAll
  static void stop() {
    http.close();
    cluster.close();
  }

  private static HttpResponse<String> send(String method, String path, String body)
      throws Exception {
    String cut =
        cluster.get(0, "/v1/datasets").headers().firstValue("Gridfold-Admin-Cut").orElseThrow();
    var request = HttpRequest.newBuilder(URI.create(cluster.url(0) + path));
    return http.send(
        request
            .header("Gridfold-Admin-Cut", cut)
            .method(method, BodyPublishers.ofString(body))
            .build(),
        BodyHandlers.ofString());
  }

  private static String path(String dataset) {
    return "/v1/datasets/" + dataset + "/erasures/case";
  }

  private static int erase(String dataset, String members) throws Exception {
    return send("PUT", path(dataset), "{" + members + "}").statusCode();
  }

  private static String text(Function<Row, String> format) {
    return SENT.stream().map(format).collect(joining());
  }

  @Test
  void aRuleTakesWhatAScanSaysAndEachWayOfWritingCountsItsResends() throws Exception {
    Path file = Files.writeString(dir.resolve("buses.csv"), HEADER + text(Row::csv));
    for (Rule rule : RULES) {
      cluster.write(0, rule.name, Files.readString(file));
      assertEquals(202, erase(rule.name, rule.members));
    }
    for (Rule rule : RULES) {
      Gridfold.await(
          rule.name, () -> cluster.json(0, path(rule.name)).get("state").asString().equals("done"));
      assertEquals(200, erase(rule.name, rule.members));
      long erased = SENT.stream().filter(rule.takes).count();
      JsonNode reply = cluster.write(0, rule.name, Files.readString(file));
      assertEquals(erased, reply.get("erased").asLong());
      assertEquals(SENT.size() - erased, reply.get("accepted").asLong());
      String said = load(rule.name, file);
      assertTrue(said.contains("; " + erased + " readings erased"), said);
      send("PUT", "/v1/datasets/" + rule.name + "/measurements", "[\"buses\"]");
      var influx =
          send("POST", "/write?precision=ms&db=" + rule.name, text(row -> row.line() + "\n"));
      assertEquals(204, influx.statusCode(), influx.body());

      var left =
          READINGS.stream().filter(rule.takes.negate()).mapToLong(Row::value).summaryStatistics();
      JsonNode totals = cluster.totals(0, rule.name);
      assertEquals(
          List.of(left.getCount(), left.getSum(), left.getMax()),
          List.of(
              totals.get("count").asLong(), totals.get("sum").asLong(), totals.get("max").asLong()),
          rule.name);
    }
  }

  private static String load(String dataset, Path file) throws Exception {
    Gridfold.Result result =
        Gridfold.run("import", "--dataset", dataset, file, "--url", cluster.url(0));
    return result.succeeded() + result.err();
  }

  @Test
  void aRowThatHasAlsoExpiredCountsAsThatAndTheLogNamesOnlyTheId() throws Exception {
    send("PUT", "/v1/datasets/brief?retention=1d", "");
    long now = System.currentTimeMillis();
    assertEquals(202, erase("brief", "\"sensors\": [\"a-driver\"], \"to\": " + (now + 1)));
    JsonNode reply =
        cluster.write(
            0, "brief", HEADER + "a-driver," + START + ",1,1,1\na-driver," + now + ",1,1,1");
    assertEquals(
        List.of(0, 1, 1),
        Stream.of("accepted", "expired", "erased").map(name -> reply.get(name).asInt()).toList());
    Gridfold.await(
        "the log",
        () -> Files.readString(cluster.log(0)).contains("erasure case of dataset brief"));
    assertFalse(Files.readString(cluster.log(0)).contains("a-driver"));
  }

  private static Gridfold.Result command(Object... words) throws Exception {
    return Gridfold.run(
        Stream.concat(Stream.of("erase", "--yes", "--url", cluster.url(0)), Stream.of(words))
            .toArray());
  }

  private static Gridfold.Result eraseListed(String id, String lines, Charset charset)
      throws Exception {
    Path file = Files.writeString(dir.resolve("ids.txt"), lines, charset);
    return command("ids", id, "--sensors-file", file, "--to=2020-01-01T00:00:00Z", "--wait");
  }

  private static void assertRefused(String cause, Gridfold.Result result) {
    assertTrue(result.status() != 0 && result.err().contains(cause), result.err());
    assertFalse(result.out().contains("This erases"), result.out());
  }

  @Test
  void aFilesLinesAreIdsAsTheyStandAndADoubtfulOneIsRefused() throws Exception {
    String rows =
        Stream.of("\"VAN  \",1", "VAN,2", "+49,4", "bus,8", "b\u00fcs,16")
            .map(row -> row + "," + START + ",1,1\n")
            .collect(joining());
    cluster.write(0, "ids", "sensor,value,time,lat,lon\n" + rows);
    for (String line : List.of("bus ", "\"bus\"", "'+49", "b\ufeffus", "VAN\n\ufeffbus")) {
      assertRefused("count in an id", eraseListed("a", line, StandardCharsets.UTF_8));
    }
    assertRefused("not UTF-8", eraseListed("a", "b\u00fcs", StandardCharsets.ISO_8859_1));
    assertRefused("not UTF-8", eraseListed("a", "bus", StandardCharsets.UTF_16LE));
    String lines = "VAN  \r\n\r\nb\u00fcs\r\nnobody\r\n";
    String said = eraseListed("a", lines, StandardCharsets.UTF_16).succeeded();
    assertTrue(said.contains("erases 2 readings") && said.contains("matches \"nobody\"."), said);
    eraseListed("a", lines, StandardCharsets.UTF_8).succeeded();
    assertEquals(2 + 4 + 8, cluster.totals(0, "ids").get("sum").asInt());

    String many = IntStream.range(0, 1_500).mapToObj(at -> at + "\n").collect(joining());
    said = eraseListed("b", many + "bus", StandardCharsets.UTF_8).succeeded();
    assertTrue(said.contains("erases 1 reading ") && said.contains("and 1,480 others"), said);
    assertFalse(Files.readString(cluster.log(0)).contains("/ids/readings"));
  }

  @Test
  void anErasureThatCannotRunIsRefusedBeforeItIsAnnounced() throws Exception {
    cluster.write(0, "again", HEADER + text(Row::csv));
    assertRefused("such as 2027", command("again", "case", "--sensor=2", "--to=now"));
    assertRefused("such as 2027", command("again", "case", "--sensor=2", "--to=2027-01-01"));
    assertRefused("24 hours", command("again", "case", "--sensor=2", "--to=2200-01-01T00:00:00Z"));

    String to = "--to=2020-01-01T00:00:00Z";
    command("again", "case", "--sensor=2", to, "--wait").succeeded();
    command("again", "case", "--lift").succeeded();
    assertRefused("was lifted", command("again", "case", "--sensor=2", to, "--wait"));
    assertEquals(400, erase("again", BUS + "\"to\": \"2020-01-01T00:00:00Z\""));
  }

  @Test
  void aBadOrTooLargeRequestChangesNothing() throws Exception {
    cluster.write(0, "kept", HEADER + text(Row::csv));
    for (String members :
        List.of(
            TO,
            "\"sensors\": [\"2\"]",
            "\"sensors\": [], \"from\": 0, " + TO,
            "\"sensors\": [\"\"], " + TO,
            BUS + "\"to\": \"now\"",
            BUS + "\"to\": \"2200-01-01T00:00:00Z\"",
            BUS + "\"from\": \"2016-06-01T00:00:00Z\", " + TO,
            BUS + "\"min_value\": 2, \"max_value\": 1, " + TO,
            BUS + "\"bbox\": \"1,2,3\", " + TO,
            BUS + "\"where\": \"class:car\", " + TO,
            BUS + TO + "} {")) {
      assertEquals(400, erase("kept", members), members);
    }
    String many = IntStream.rangeClosed(0, 10_000).mapToObj(String::valueOf).collect(joining(","));
    assertEquals(413, erase("kept", "\"sensors\": [" + many + "], " + TO));
    assertEquals(0, cluster.json(0, "/v1/datasets/kept/erasures").get("erasures").size());
    assertEquals(READINGS.size(), cluster.totals(0, "kept").get("count").asInt());
  }
}
