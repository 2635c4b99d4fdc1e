package io.gridfold.cli.operator;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.gridfold.cli.fixture.Gridfold;
import io.gridfold.cli.fixture.TestCluster;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.JsonNode;

/** Opens what each release wrote. Beside its nodes' folders are the CSV files that it was sent. */
class OldFoldersIT {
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
      return paths.filter(Files::isDirectory).sorted().toList();
    }
  }

  @ParameterizedTest
  @MethodSource("releases")
  void aClusterServesTheFoldersAndTakesWrites(Path release) throws Exception {
    Path copy = dir.resolve("copy");
    try (var paths = Files.walk(release)) {
      for (Path path : paths.toList()) {
        Files.copy(path, copy.resolve(release.relativize(path)));
      }
    }
    try (var cluster = TestCluster.start(copy, 3)) {
      for (int node = 0; node < 3; node++) {
        assertHolds(release, cluster, node);
      }
      String old = Files.readString(release.resolve("speed.csv"));
      cluster.write(0, "speed", old + "new,2025-03-04T08:00:00Z,52,13,1\n");
      assertEquals(rows(old).size() + 1, cluster.totals(1, "speed").get("count").asInt());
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
