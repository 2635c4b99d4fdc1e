package io.gridfold.cli.operator;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.cli.fixture.Gridfold;
import io.gridfold.cli.fixture.ManualNodes;
import io.gridfold.cli.fixture.TestCluster;
import java.io.IOException;
import java.math.BigDecimal;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Opens what each release wrote. Beside its nodes' folders are the CSV files that it was sent. */
class OldFoldersIT {
  private static final Path DECLARED = Path.of("src/test/folders/0.5.1-declared");

  @TempDir Path dir;

  private record Row(
      String sensor, Instant time, BigDecimal lat, BigDecimal lon, BigDecimal value) {
    static Row parse(String line) {
      String[] cells = line.split(",", -1);
      return new Row(
          cells[0], Instant.parse(cells[1]), number(cells[2]), number(cells[3]), number(cells[4]));
    }

    boolean isInBox() {
      return lon.signum() >= 0 && lat.compareTo(BigDecimal.valueOf(50)) >= 0;
    }
  }

  static List<Path> releases() throws IOException {
    try (var paths = Files.list(Path.of("src/test/folders"))) {
      return paths
          .filter(path -> Files.exists(path.resolve("all.backup")) && !path.equals(DECLARED))
          .sorted()
          .toList();
    }
  }

  @ParameterizedTest
  @MethodSource("releases")
  void aClusterServesTheFoldersAndTakesWrites(Path release) throws Exception {
    int nodes =
        (int) IntStream.range(0, 3).filter(i -> Files.exists(release.resolve("node-" + i))).count();
    try (var cluster = TestCluster.start(copy(release), nodes)) {
      for (int node = 0; node < nodes; node++) {
        assertHolds(release, cluster, node);
      }
      String old = Files.readString(release.resolve("speed.csv"));
      cluster.write(0, "speed", old + "new,2025-03-04T08:00:00Z,52,13,1\n");
      assertEquals(rows(old).size() + 1, cluster.totals(nodes / 2, "speed").get("count").asInt());
    }
  }

  @ParameterizedTest
  @MethodSource("releases")
  void theBackupRestores(Path release) throws Exception {
    try (var cluster = TestCluster.start(dir, 1)) {
      Gridfold.run("restore", release.resolve("all.backup"), "--url", cluster.urls()).succeeded();
      assertHolds(release, cluster, 0);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"folders", "backup", "recover"})
  void tagsARetentionAndSettledMeasurementsAreKept(String way) throws Exception {
    Path folders = copy(DECLARED);
    Path backup = way.equals("recover") ? dir.resolve("recovered") : folders.resolve("all.backup");
    if (way.equals("recover")) {
      Gridfold.run(
              "recover",
              "--yes",
              "--output",
              backup,
              folders.resolve("node-0"),
              folders.resolve("node-1"),
              folders.resolve("node-2"))
          .succeeded();
    }
    try (var cluster =
        way.equals("folders")
            ? TestCluster.start(folders, 3)
            : TestCluster.start(dir.resolve("new"), 1)) {
      if (!way.equals("folders")) {
        Gridfold.run("restore", backup, "--url", cluster.urls()).succeeded();
      }
      var listed = new HashMap<String, JsonNode>();
      cluster
          .json(0, "/v1/datasets")
          .get("datasets")
          .forEach(one -> listed.put(one.get("name").asString(), one));
      assertEquals(
          Duration.ofDays(36_500).toMillis(), listed.get("trucks").get("retention_ms").asLong());
      String eastbound = "/v1/datasets/trucks/aggregate?where=class:truck,heading:45..135";
      assertEquals(10, cluster.json(0, eastbound).at("/windows/0/sum").asInt());
      assertEquals("[\"cars\"]", listed.get("settled").get("measurements").toString());
      assertEquals(200, sendLine(cluster, "settled", "cars"));
      assertEquals(400, sendLine(cluster, "settled", "wind"));
      for (String unsettled : List.of("guessed", "trucks", "speed")) {
        assertEquals(503, sendLine(cluster, unsettled, "cars"));
        Gridfold.run("measurements", unsettled, "cars", "--url", cluster.urls()).succeeded();
        assertEquals(200, sendLine(cluster, unsettled, "cars"));
      }
    }
  }

  private static int sendLine(TestCluster cluster, String dataset, String measurement)
      throws Exception {
    var request =
        HttpRequest.newBuilder(URI.create(cluster.url(0) + "/v1/datasets/" + dataset + "/readings"))
            .header("Content-Type", "text/x-line-protocol")
            .POST(
                BodyPublishers.ofString(
                    measurement + ",id=b lat=1,lon=2,value=3 1741075200000000000"))
            .build();
    var replies = new ArrayList<HttpResponse<String>>();
    try (var http = HttpClient.newHttpClient()) {
      Gridfold.await(
          "a reply that is about the line",
          () ->
              replies.add(http.send(request, BodyHandlers.ofString()))
                  && (replies.getLast().statusCode() == 200
                      || replies.getLast().body().contains("gridfold measurements")));
    }
    return replies.getLast().statusCode();
  }

  @Test
  void aLoneNodeGrowsToThreeAndMayThenLoseItsFolder() throws Exception {
    Path release = Path.of("src/test/folders/0.4.1-alone");
    try (var cluster = TestCluster.start(copy(release), 3)) {
      Gridfold.await(
          "three copies",
          () -> {
            JsonNode status = cluster.json(0, "/v1/status");
            return status.get("fresh").asBoolean()
                && status
                    .get("warnings")
                    .valueStream()
                    .allMatch(warning -> warning.asString().contains("share"));
          });
      cluster.kill(0);
      assertHolds(release, cluster, 1);
      cluster.emptyFolder(0);
      cluster.restart(0);
      assertHolds(release, cluster, 0);
    }
  }

  @Test
  void aFounderWithAFollowerWaitsUntilItsOptionsNameThatAndBothSaySo() throws Exception {
    Path release = Path.of("src/test/folders/0.4.1-one-follower");
    try (var nodes = new ManualNodes(copy(release))) {
      String founders = "--founders=node-0=" + nodes.address(0);
      nodes.start(0, "node-0", "node-0", "--cluster=fixture", founders);
      nodes.start(1, "node-1", "node-1", "--cluster=fixture", "--seed=" + nodes.address(0));
      nodes.awaitUnready(0, "If it has not, create the empty file ledger/trusted");
      Files.createFile(dir.resolve("copy/node-0/ledger/trusted"));
      nodes.awaitUnready(0, "Restart it with --seed and the addresses of one or two of [node-1 at");
      nodes.awaitUnready(1, "to grow with, as in `--seed " + nodes.address(1));
      assertEquals(503, nodes.send(0, "GET", "/v1/datasets/speed/aggregate", "").statusCode());
      nodes.kill(0);
      nodes.start(
          0, "node-0", "node-0", "--cluster=fixture", founders, "--seed=" + nodes.address(1));
      nodes.awaitReady(0, 1);
      assertEquals(
          rows(Files.readString(release.resolve("speed.csv"))),
          rows(nodes.send(1, "GET", "/v1/datasets/speed/readings", "").body()));
    }
  }

  @ParameterizedTest
  @CsvSource({"ahead, another cut", "mixed, another stream", "node-2, ''"})
  void aLateNodeStopsOnlyIfItGoesBeyondTheLedgerThatWasUpgraded(String folder, String why)
      throws Exception {
    Path release = Path.of("src/test/folders/0.4.1-one-ahead");
    Path copy = copy(release);
    try (var nodes = new ManualNodes(copy)) {
      String founders = "--founders=node-0=" + nodes.address(0);
      String[] follower = {"--cluster=fixture", "--seed=" + nodes.address(0)};
      nodes.start(
          0, "node-0", "node-0", "--cluster=fixture", founders, "--seed=" + nodes.address(1));
      nodes.start(1, "node-1", "node-1", follower);
      nodes.awaitReady(0, 1);
      // Until this fork has used all the streams and cuts that the other did.
      for (int i = 0; i < (why.isEmpty() ? 1 : 10); i++) {
        nodes.kill(1);
        nodes.start(1, "node-1", "node-1", follower);
        nodes.awaitReady(0, 1);
      }
      for (int i = 0; i < 50; i++) {
        String csv = "sensor,time,lat,lon,value\ns" + i + ",2025-03-04T08:00:00Z,52,13,1\n";
        Gridfold.await(
            "a write",
            () ->
                nodes.send(0, "POST", "/v1/datasets/temperature/readings", csv).statusCode()
                    == 200);
      }

      nodes.copy("node-2", "mixed");
      Files.move(copy.resolve("mixed/intake"), copy.resolve("unused"));
      nodes.copy("ahead/intake", "mixed/intake");
      if (why.isEmpty()) {
        nodes.start(2, "node-2", folder, follower);
        nodes.awaitReady(2);
        assertEquals(
            rows(Files.readString(release.resolve("speed.csv"))),
            rows(nodes.send(2, "GET", "/v1/datasets/speed/readings", "").body()));
        assertFalse(nodes.log(2).contains("set aside"), nodes.log(2));
        return;
      }
      // The second is as after a crash between the registration and the verdict.
      for (int start = 0; start < 2; start++) {
        nodes.start(2, "node-2", folder, follower);
        Gridfold.await("a stop", () -> !nodes.process(2).isAlive());
        Path verdict = copy.resolve(folder).resolve("stopped");
        assertTrue(Files.readString(verdict).contains(why), nodes.log(2));
        Files.delete(verdict);
      }
    }
  }

  @Test
  void anUpgradedNodeOutlivesTheLossOfAllItsNotes() throws Exception {
    loseAllNotes(true);
  }

  @Test
  void evenIfItHasSavedNoTileSinceTheUpgrade() throws Exception {
    loseAllNotes(false);
  }

  private void loseAllNotes(boolean saved) throws Exception {
    Path release = Path.of("src/test/folders/0.4.1");
    try (var cluster =
        TestCluster.start(copy(release), 3, "--set", saved ? "checkpoint=1s" : "checkpoint=1h")) {
      cluster.write(0, "later", "sensor,time,lat,lon,value\nnew,2025-03-04T08:00:00Z,52,13,1\n");
      if (saved) {
        Gridfold.await(
            "a trim", () -> cluster.json(0, "/v1/status").get("buffer_bytes").asLong() == 0);
      } else {
        // A yes shows that the other two have the write.
        Gridfold.await(
            "three copies",
            () -> cluster.get(0, "/v1/nodes/node-0/may-stop").body().contains("\"may_stop\":true"));
      }
      cluster.kill(1);
      try (var files = Files.walk(Path.of(cluster.node(1).dir(), "tiles"))) {
        for (Path manifest : files.filter(file -> !saved && file.endsWith("manifest")).toList()) {
          Files.delete(manifest);
        }
      }
      for (String part : List.of("ledger", "tiles", "intake")) {
        Files.delete(Path.of(cluster.node(1).dir(), part, "chain"));
        Files.deleteIfExists(Path.of(cluster.node(1).dir(), part, "chain-recent"));
      }
      cluster.restart(1);
      assertEquals(1, cluster.totals(1, "later").get("count").asInt());
      assertTotals(
          rows(Files.readString(release.resolve("speed.csv"))), cluster.totals(1, "speed"));
    }
  }

  /** Nothing shows that these are of two histories, so the upgrade's step is to recover them. */
  @Test
  void recoverSavesBothHistoriesOfAForkThatLeftNoRecord() throws Exception {
    Path forked = Path.of("src/test/folders/0.4.1-forked");
    Path saved = dir.resolve("saved.backup");
    var result =
        Gridfold.run(
            "recover",
            forked.resolve("node-0"),
            forked.resolve("node-1"),
            "--output",
            saved,
            "--yes");
    assertTrue(Files.exists(saved), result::toString);
    try (var cluster = TestCluster.start(dir.resolve("new"), 1)) {
      Gridfold.run("restore", saved, "--url", cluster.urls()).succeeded();
      assertHolds(forked, cluster, 0);
    }
  }

  @Test
  void recoverNamesWhatOnlyOneSuchHistoryDroppedAndEachByItselfSavesIt() throws Exception {
    Path forked = Path.of("src/test/folders/0.4.1-forked-deleting");
    Path deleting = forked.resolve("node-0");
    Path keeping = forked.resolve("node-1");
    var both = Gridfold.run("recover", deleting, keeping, "--output", dir.resolve("both"), "--yes");
    assertEquals(1, both.status(), both::toString);
    assertTrue(both.out().contains("node-1 holds [speed, temperature]"), both::toString);

    Gridfold.run("recover", keeping, "--output", dir.resolve("keeping"), "--yes");
    Gridfold.run("recover", deleting, "--output", dir.resolve("deleting"), "--yes");
    try (var cluster = TestCluster.start(dir.resolve("new"), 1)) {
      Gridfold.run("restore", dir.resolve("keeping"), "--url", cluster.urls()).succeeded();
      Gridfold.run("restore", dir.resolve("deleting"), "--merge", "--url", cluster.urls())
          .succeeded();
      assertHolds(forked, cluster, 0);
    }
  }

  private Path copy(Path release) throws IOException {
    Path copy = dir.resolve("copy");
    try (var paths = Files.walk(release)) {
      for (Path path : paths.toList()) {
        Files.copy(path, copy.resolve(release.relativize(path)));
      }
    }
    return copy;
  }

  private static void assertHolds(Path release, TestCluster cluster, int node) throws Exception {
    var retentions = new HashMap<String, Long>();
    for (JsonNode dataset : cluster.json(node, "/v1/datasets").get("datasets")) {
      retentions.put(dataset.get("name").asString(), dataset.get("retention_ms").asLong());
    }
    assertEquals(
        Map.of("speed", 0L, "temperature", Duration.ofDays(365_000).toMillis()), retentions);

    for (String dataset : retentions.keySet()) {
      String path = "/v1/datasets/" + dataset;
      List<Row> sent = rows(Files.readString(release.resolve(dataset + ".csv")));
      assertTotals(sent, cluster.totals(node, dataset));
      assertTotals(
          sent.stream().filter(Row::isInBox).toList(),
          cluster.json(node, path + "/aggregate?bbox=0,50,180,90").at("/windows/0"));
      assertEquals(sent, rows(cluster.get(node, path + "/readings").body()));
    }
  }

  private static void assertTotals(List<Row> rows, JsonNode totals) {
    List<BigDecimal> values = rows.stream().map(Row::value).toList();
    BigDecimal sum = values.stream().reduce(BigDecimal.ZERO, BigDecimal::add);
    assertEquals(values.size(), totals.get("count").asInt());
    assertEquals(sum.stripTrailingZeros(), number(totals.get("sum").asString()));
    assertEquals(Collections.min(values), number(totals.get("min").asString()));
    assertEquals(Collections.max(values), number(totals.get("max").asString()));
  }

  /** In order of time, which no two readings share. */
  private static List<Row> rows(String csv) {
    return csv.lines().skip(1).map(Row::parse).sorted(Comparator.comparing(Row::time)).toList();
  }

  private static BigDecimal number(String text) {
    return new BigDecimal(text).stripTrailingZeros();
  }
}
