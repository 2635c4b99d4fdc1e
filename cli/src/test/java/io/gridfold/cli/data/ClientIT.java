package io.gridfold.cli.data;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.cli.fixture.TestCluster;
import io.gridfold.client.Answer;
import io.gridfold.client.BatchWriter;
import io.gridfold.client.Gridfold;
import io.gridfold.client.Query;
import io.gridfold.client.Reading;
import io.gridfold.client.RejectedReadingsException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClientIT {
  private static final int STAGE_ROWS = 5000;

  @Test
  void theClientWorksThroughAPausedNodeAndADeadOne(@TempDir Path dir) throws Exception {
    try (var cluster = TestCluster.start(dir, 3)) {
      List<String> urls = List.of(cluster.urls().split(","));
      assertEquals(new BigDecimal("47.5"), example(urls).windows().get(0).max());

      Gridfold client = Gridfold.at(urls).build();
      var rejected = new ArrayList<Reading>();
      var settings =
          BatchWriter.Settings.DEFAULTS.withOnRejected((bad, why) -> {
            synchronized (rejected) {
              rejected.add(bad);
            }
          });
      try (BatchWriter writer = client.writer("faults", settings)) {
        for (int bad = 0; bad < 250; bad++) {
          writer.add(new Reading("bad-" + bad, Instant.EPOCH, 91, 0, 0));
        }
        stage(client, writer, 0, () -> {});
        assertEquals(250, rejected.stream().distinct().count());
        assertEquals(250, rejected.size());
        Gridfold other = Gridfold.at(urls).build();
        other.clusterId();
        stage(client, writer, 1, () -> cluster.signal(0, "STOP"));
        leaveACopyAtThePausedNodeAndDelete(other, Gridfold.at(urls.subList(1, 3)).build());
        cluster.signal(0, "CONT");
        cluster.write(0, "awake", Samples.csv(0, 1));
        stage(client, writer, 2, () -> cluster.kill(1));
      }
      Samples.assertHolds(3 * STAGE_ROWS, cluster, 0, "faults");
      assertEquals(404, cluster.get(0, "/v1/datasets/gone/aggregate").statusCode());
    }
  }

  /** A client's calls take turns over the nodes, so one of three starts at the paused one. */
  private static void leaveACopyAtThePausedNodeAndDelete(Gridfold writer, Gridfold admin) {
    for (int n = 0; n < 3; n++) {
      writer.write("gone", List.of(new Reading("car", Instant.EPOCH, 52.5, 13.4, n)));
    }
    admin.request("DELETE", "/v1/datasets/gone", null);
  }

  @Test
  void theDefaultWriterNamesEachReadingThatItCouldNotStore(@TempDir Path dir) throws Exception {
    try (var cluster = TestCluster.start(dir, 1)) {
      Gridfold client = Gridfold.at(List.of(cluster.url(0))).build();
      client.request("PUT", "/v1/datasets/week", null);
      client.request("PUT", "/v1/datasets/week/retention", "{\"retention\": \"7d\"}");
      Instant now = Instant.now();
      var odd =
          List.of(
              new Reading("ahead", now.plus(Duration.ofDays(3)), 1, 1, 1),
              new Reading("expired", now.minus(Duration.ofDays(9)), 1, 1, 1),
              new Reading("no end", Instant.MAX, 1, 1, 1),
              new Reading("no start", Instant.MIN, 1, 1, 1),
              new Reading("no fix", now, Double.NaN, 1, 1),
              new Reading("huge", now, 1, 1, Double.POSITIVE_INFINITY),
              new Reading("half \ud83d a pair", now, 1, 1, 1),
              new Reading("\ud83d\ude97".repeat(20 << 20), now, 1, 1, 1));
      BatchWriter writer = client.writer("week");
      for (int n = 0; n < 20_000; n++) {
        writer.add(new Reading("car", now.minusMillis(n), 52.5, 13.4, n));
        if (n < odd.size()) {
          writer.add(odd.get(n));
        }
      }
      var report = assertThrows(RejectedReadingsException.class, writer::close);
      assertEquals(odd.size(), report.count());
      assertTrue(report.rejections().stream().map(one -> one.reading()).toList().containsAll(odd));
      Samples.assertHolds(20_000, cluster, 0, "week");
      var result = client.write("week", List.of(odd.get(1)));
      assertEquals(List.of(0L, 1L), List.of(result.accepted(), result.expired()));
    }
  }

  @Test
  void theManualShowsTheExampleThatRuns() throws Exception {
    String manual = Files.readString(Path.of("../docs/client.md"));
    String source = Files.readString(Path.of("src/test/java/io/gridfold/cli/data/ClientIT.java"));
    String shown = manual.split("```java\n", 2)[1].split("```", 2)[0];
    assertTrue(source.contains(shown.indent(4).replaceAll("(?m)^ +$", "")), shown);
  }

  private static Answer example(List<String> urls) {
    Gridfold gridfold = Gridfold.at(urls).build();

    try (BatchWriter writer = gridfold.writer("speed")) {
      writer.add(new Reading("car-17", Instant.now().minusSeconds(1), 52.52, 13.405, 47.5));
    }

    Query berlin = Query.of("speed").box(13.0, 52.3, 13.8, 52.7).last(Duration.ofMinutes(10));
    Answer answer = gridfold.aggregate(berlin);
    System.out.println(answer.windows().get(0).avg());
    return answer;
  }

  private interface Fault {
    void strike() throws Exception;
  }

  /** Strikes with batches in flight. Then every query, whichever node is first, has every row. */
  private static void stage(Gridfold client, BatchWriter writer, int stage, Fault fault)
      throws Exception {
    long until = (stage + 1L) * STAGE_ROWS;
    for (int n = stage * STAGE_ROWS; n < until; n++) {
      writer.add(new Reading("car-" + n % 50, Instant.ofEpochMilli(n), 52.5, 13.4, n));
      if (n % STAGE_ROWS == STAGE_ROWS / 2) {
        fault.strike();
      }
    }
    writer.flush();
    for (int query = 0; query < 6; query++) {
      Answer.Window all = client.aggregate(Query.of("faults")).windows().get(0);
      assertEquals(until, all.count());
      assertEquals(until * (until - 1) / 2, all.sum().longValueExact());
    }
  }
}
