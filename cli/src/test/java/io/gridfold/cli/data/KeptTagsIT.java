package io.gridfold.cli.data;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.cli.fixture.Gate;
import io.gridfold.cli.fixture.Gridfold;
import io.gridfold.cli.fixture.Gridfold.Result;
import io.gridfold.cli.fixture.TestCluster;
import io.gridfold.client.Reading;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An import or an export keeps its tags, or is refused with none of them lost. */
class KeptTagsIT {
  @TempDir static Path dir;
  private static TestCluster cluster;
  private static Trucks trucks;

  @BeforeAll
  static void start() throws Exception {
    cluster = TestCluster.start(dir.resolve("cluster"), 1);
    trucks = new Trucks(cluster);
    fill("roads", 100);
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"csv", "json", "ndjson", "table", "parquet"})
  void anExportIsRefusedUntilItsTagsAreDeclared(String format) throws Exception {
    Path file = dir.resolve(format);
    run("export", "roads", "--format", format, "-o", file).succeeded();
    Path plain = Files.writeString(dir.resolve("plain.csv"), Samples.csv(0, 5));
    assertFails("class, heading", run("import", format, plain, file));
    trucks.assertMissing(format);
    trucks.declare(format, Trucks.CLASS_ONLY);
    assertFails("later: heading.", run("import", format, file));
    trucks.declare(format, Trucks.TAGS);
    run("import", format, file).succeeded();
    trucks.assertHolds(100, format);
    run("import", format + "-bare", "--drop-tags", file).succeeded();
    Samples.assertHolds(100, cluster, 0, format + "-bare");
  }

  @Test
  void soIsOneThatIsPipedPostedOrTiny() throws Exception {
    String export = run("export", "roads").succeeded();
    assertEquals(400, post("other", export).statusCode());
    assertFails(
        "class, heading", Gridfold.run(command(cluster.url(0), "import", "other", "-"), export));
    run("export", "roads", "--sensor=v1", "-o", dir.resolve("tiny.csv")).succeeded();
    assertFails("class, heading", run("import", "other", dir.resolve("tiny.csv")));
    assertEquals(400, post("other", Files.readString(dir.resolve("tiny.csv"))).statusCode());
    trucks.assertMissing("other");
  }

  @ParameterizedTest
  @ValueSource(strings = {"csv", "ndjson", "table"})
  void soIsOneThatFollowsAnExportWithNoTags(String format) throws Exception {
    cluster.write(0, "bare", Samples.csv(0, 50));
    String both =
        run("export", "bare", "--format", format).succeeded()
            + run("export", "roads", "--format", format).succeeded();
    assertFails(
        format.equals("csv") ? "header" : "class, heading",
        Gridfold.run(command(cluster.url(0), "import", "joined", "-"), both));
    trucks.assertMissing("joined");
  }

  @Test
  void soIsOneThatIsSortedOrTinyWhereverItsSourceIs() throws Exception {
    trucks.declare("source", Trucks.TAGS);
    cluster.write(0, "source", Trucks.csv(100).replace("0,2023", "0,2022"));
    String sorted =
        String.join(
            "\n", run("export", "source", "--format=ndjson").succeeded().lines().sorted().toList());
    String tiny = run("export", "source", "--sensor=v1").succeeded();
    String track =
        IntStream.range(0, 500)
            .mapToObj("a,2021-01-05T08:00:00.%03dZ,52.5,13.4,1,truck,273\n"::formatted)
            .collect(Collectors.joining());
    String bySensor = Trucks.csv(0) + track + track.replace("a,", "b,");
    trucks.delete("source");
    for (String text : List.of(sorted, tiny, bySensor)) {
      Path file = Files.writeString(dir.resolve("unsealed"), text);
      assertFails("class, heading", run("import", "unsealed", file));
      assertFails(
          "--drop-tags", Gridfold.run(command(cluster.url(0), "import", "unsealed", "-"), text));
    }
    trucks.assertMissing("unsealed");
  }

  @Test
  void anOrdinaryFileMayHaveUnusedColumns() throws Exception {
    run("import", "unused", Files.writeString(dir.resolve("unused.csv"), Trucks.csv(100)))
        .succeeded();
    assertEquals(200, post("unused", Trucks.csv(200)).statusCode());
    Samples.assertHolds(200, cluster, 0, "unused");
  }

  @Test
  void eachReadingMustHaveANamedKey() throws Exception {
    trucks.declare("named", Trucks.TAGS);
    String row = Samples.json(0).replace("}", ",\"class\":\"truck\",\"gps\":{\"bearing\":273}}\n");
    Path file = Files.writeString(dir.resolve("named.json"), row);
    assertFails("\"bearing\"", run("import", "named", "--tag=heading=bearing", file));
    assertFails(
        "\"bearing\"",
        Gridfold.run(
            command(cluster.url(0), "import", "named", "--tag=heading=bearing", "-"), row));
    run("import", "named", "--tag=heading=gps.bearing", file).succeeded();
    trucks.assertHolds(1, "named");

    Path late =
        Files.writeString(
            dir.resolve("late.json"),
            row.repeat(25_000) + Samples.json(0).replace("}", ",\"bearing\":null}"));
    assertFails("question mark", run("import", "named", "--tag=heading=bearing", file, late));
    run("import", "named", "--tag=heading=bearing?", file, late).succeeded();
  }

  @Test
  void aTagThatIsDeclaredDuringAnImportIsKept() throws Exception {
    trucks.declare("grown", Trucks.CLASS_ONLY);
    Path file = Files.writeString(dir.resolve("grown.csv"), Trucks.csv(50));
    try (var gate =
        Gate.before("POST", cluster.url(0), () -> trucks.declare("grown", Trucks.TAGS))) {
      Gridfold.run(command(gate.url(), "import", "grown", file), "").succeeded();
    }
    trucks.assertHolds(50, "grown");
    try (var gate =
        Gate.before("POST", cluster.url(0), () -> trucks.declare("piped", Trucks.TAGS))) {
      assertFails(
          "tags have changed",
          Gridfold.run(command(gate.url(), "import", "piped", "-"), Trucks.csv(50)));
    }
    trucks.assertHolds(0, "piped");
  }

  @Test
  void anImportDoesNotMakeItsDeletedDatasetAgain() throws Exception {
    trucks.declare("gone", Trucks.TAGS);
    try (var gate = Gate.before("POST", cluster.url(0), () -> trucks.delete("gone"))) {
      assertFails(
          "was deleted", Gridfold.run(command(gate.url(), "import", "gone", "-"), Trucks.csv(50)));
    }
    trucks.assertMissing("gone");
  }

  @Test
  void norOneThatItMadeItself() throws Exception {
    Path file = Files.writeString(dir.resolve("own.csv"), Trucks.csv(10_001));
    var writes = new AtomicInteger();
    try (var gate =
        new Gate(
            cluster.url(0),
            request -> {
              if (request.startsWith("POST")
                  && holdsReadings("own")
                  && writes.incrementAndGet() == 1) {
                trucks.delete("own");
              }
              return true;
            })) {
      assertFails("was deleted", Gridfold.run(command(gate.url(), "import", "own", file), ""));
    }
    trucks.assertMissing("own");
  }

  @Test
  void norDoesItTakeALaterDatasetForTheOneThatItMade() throws Exception {
    var remade = new AtomicBoolean();
    try (var gate =
        new Gate(
            cluster.url(0),
            request -> {
              if (request.endsWith("/tags") && holdsReadings("anew") && !remade.getAndSet(true)) {
                trucks.delete("anew");
                trucks.client().write("anew", List.of(new Reading("a", Instant.now(), 1, 2, 3)));
              }
              return true;
            })) {
      assertFails(
          "was deleted", Gridfold.run(command(gate.url(), "import", "anew", "-"), Trucks.csv(50)));
    }
  }

  private static boolean holdsReadings(String dataset) {
    try {
      var reply = cluster.get(0, "/v1/datasets/" + dataset + "/tags");
      return reply.statusCode() != 404 && cluster.totals(0, dataset).get("count").asInt() > 0;
    } catch (Exception e) {
      throw new IllegalStateException(e);
    }
  }

  @Test
  void aKeyThatMayBeMissingMayComeLateInAPipe() throws Exception {
    trucks.declare("later", Trucks.TAGS);
    String rows =
        (Samples.json(0) + "\n").repeat(12_000) + Samples.json(1).replace("}", ",\"bearing\":273}");
    Gridfold.run(command(cluster.url(0), "import", "later", "--tag=heading=bearing?", "-"), rows)
        .succeeded();
    Samples.assertHolds(2, cluster, 0, "later");
  }

  @Test
  void aProxysNotFoundIsNotTakenForNoTags() throws Exception {
    trucks.declare("hidden", Trucks.TAGS);
    try (var gate = new Gate(cluster.url(0), request -> !request.endsWith("/tags"))) {
      assertFails(
          "must pass GET",
          Gridfold.run(command(gate.url(), "import", "hidden", "-"), Trucks.csv(50)));
    }
    trucks.assertHolds(0, "hidden");
  }

  @Test
  void anExportWhoseDatasetIsDeletedAsItBeginsLeavesNoBareFile() throws Exception {
    fill("last", 50);
    Path file = dir.resolve("last.json");
    try (var gate = Gate.before("/tags", cluster.url(0), () -> trucks.delete("last"))) {
      assertFails(
          "was deleted", Gridfold.run(command(gate.url(), "export", "last", "-o", file), ""));
    }
    assertFalse(Files.exists(file));
  }

  @Test
  void anExportWithEditedTagsIsKept(@TempDir Path folder) throws Exception {
    fill("nightly", 6000);
    Path file = folder.resolve("nightly.csv");
    run("export", "nightly", "-o", file).succeeded();
    assertTrue(run("export", "nightly", "-o", file).err().contains("bytes, written"));
    String edited = Files.readString(file).replaceFirst("truck", "car");
    Files.writeString(file, edited);
    run("export", "nightly", "-o", file).succeeded();
    try (var files = Files.list(folder)) {
      List<Path> kept = files.filter(other -> !other.equals(file)).toList();
      assertEquals(1, kept.size());
      assertEquals(edited, Files.readString(kept.getFirst()));
    }
  }

  @Test
  void anExportToTheNameOfStandardOutputIsAppended() throws Exception {
    String one = run("export", "roads", "--sensor=v1").succeeded();
    Path all = Files.writeString(dir.resolve("all.csv"), one);
    for (String name : List.of("/dev/stdout", "/dev/fd/1")) {
      var export = command(cluster.url(0), "export", "roads", "--sensor=v1", "-o", name);
      export.redirectOutput(ProcessBuilder.Redirect.appendTo(all.toFile()));
      assertEquals(0, export.start().waitFor());
    }
    assertEquals(one.repeat(3), Files.readString(all));
  }

  @Test
  void aReadingsTagsAreNoHemispheres() {
    var reading = new Reading("a", Instant.ofEpochMilli(Samples.START_MILLIS), 52.5, 13.4, 1);
    var tagged = reading.tag("direction", "west").tag("carriageway", "north");
    assertEquals(1, trucks.client().write("ways", List.of(tagged)).accepted());
  }

  @Test
  void aTagThatIsAStructOfATableIsNotStoredAsNull() throws Exception {
    Path table = Path.of(getClass().getResource("/parquet/odd.parquet").toURI());
    trucks.declare("struct", "{\"a\":[\"c\",\"d\"]}");
    assertFails("struct or a list", run("import", "struct", table));
    run("import", "struct", "--drop-tags", table).succeeded();
  }

  private static void fill(String dataset, int count) throws Exception {
    trucks.declare(dataset, Trucks.TAGS);
    cluster.write(0, dataset, Trucks.csv(count));
  }

  /** It posts again after a passing refusal. */
  private static HttpResponse<String> post(String dataset, String csv) throws Exception {
    var request =
        HttpRequest.newBuilder(URI.create(cluster.url(0) + "/v1/datasets/" + dataset + "/readings"))
            .header("Content-Type", "text/csv")
            .POST(BodyPublishers.ofString(csv))
            .build();
    var replies = new ArrayList<HttpResponse<String>>();
    try (var http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      Gridfold.await(
          "a lasting reply",
          () ->
              replies.add(http.send(request, BodyHandlers.ofString()))
                  && !List.of(429, 503).contains(replies.getLast().statusCode()));
    }
    return replies.getLast();
  }

  private static Result run(String verb, String dataset, Object... more) throws Exception {
    return Gridfold.run(command(cluster.url(0), verb, dataset, more), "");
  }

  private static ProcessBuilder command(String url, String verb, String dataset, Object... more) {
    var command = Gridfold.command(verb, "--url=" + url, "--dataset=" + dataset);
    List.of(more).forEach(word -> command.command().add(word.toString()));
    return command;
  }

  private static void assertFails(String words, Result result) {
    assertEquals(1, result.status(), result.out() + result.err());
    assertTrue(result.err().contains(words), result.err());
  }
}
