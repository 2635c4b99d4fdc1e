package io.gridfold.cli.operator;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.cli.fixture.Gridfold;
import io.gridfold.cli.fixture.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Each reading's value is another power of two, so a sum names the readings that count. */
class RetentionIT {
  @TempDir Path dir;

  /** The folder held 1, 2 and 4, and a retention that was later lifted dropped the first two. */
  @Test
  void droppedReadingsStayOutOfAnswersBackupsAndRecoveryUntilSentAgain() throws Exception {
    Path release = Path.of("src/test/lifted-retention/0.3.1");
    Path old = dir.resolve("old");
    try (var paths = Files.walk(release)) {
      for (Path path : paths.toList()) {
        Files.copy(path, old.resolve(release.relativize(path)));
      }
    }
    Path backup = dir.resolve("online.backup");
    Path recovered = dir.resolve("recovered.backup");
    // With no checkpoint, the buffer keeps the readings that are dropped from here on.
    try (var cluster = TestCluster.start(old, 1, "--set=checkpoint=1h")) {
      Gridfold.await(
          "the horizon to fall",
          () -> cluster.json(0, "/v1/datasets").at("/datasets/0/horizon_ms").asLong() == 0);
      assertEquals(4, sum(cluster));
      write(cluster, "d,2003-05-01T00:00:00Z,48,11,8\n");
      assertEquals(4 + 8, sum(cluster));

      retain(cluster, "7300d");
      JsonNode reply =
          write(cluster, "e,2004-05-01T00:00:00Z,48,11,16\nf,2025-06-01T00:00:00Z,48,11,32\n");
      assertEquals(1, reply.get("accepted").asInt());
      assertEquals(1, reply.get("expired").asInt());

      retain(cluster, "forever");
      write(cluster, "b,2002-05-01T00:00:00Z,48,11,2\n");
      cluster.kill(0);
      cluster.restart(0);
      assertEquals(2 + 4 + 32, sum(cluster));
      Gridfold.run("backup", backup, "--url", cluster.urls()).succeeded();
    }
    Gridfold.run("recover", old.resolve("node-0"), "--output", recovered, "--yes").succeeded();
    try (var cluster = TestCluster.start(dir.resolve("new"), 1)) {
      for (Path file : new Path[] {backup, recovered}) {
        Gridfold.run("restore", file, "--url", cluster.urls()).succeeded();
        assertEquals(2 + 4 + 32, sum(cluster), file.toString());
        Gridfold.run("delete", "noise", "--yes", "--url", cluster.urls()).succeeded();
      }
    }
  }

  @Test
  void aLongerRetentionAsksBeforeItDropsWhatAnOutageHasSpared() throws Exception {
    try (var cluster = TestCluster.start(dir, 1)) {
      write(cluster, "a,%d,48,11,1\n".formatted(System.currentTimeMillis()));
      retain(cluster, "1h");
      cluster.kill(0);
      // The node wakes to a clock that is a day on, as after an outage.
      cluster.restartAhead(0, 1);
      for (String age : new String[] {"1h", "2h"}) {
        var result = Gridfold.run("retention", "noise", age, "--url", cluster.urls());
        assertEquals(1, result.status(), result.out());
        assertTrue((result.out() + result.err()).contains("This drops 1 reading of noise"));
        assertEquals(1, sum(cluster));
      }
    }
  }

  private static JsonNode write(TestCluster cluster, String rows) throws Exception {
    return cluster.write(0, "noise", "sensor,time,lat,lon,value\n" + rows);
  }

  private static void retain(TestCluster cluster, String retention) throws Exception {
    Gridfold.run("retention", "noise", retention, "--yes", "--url", cluster.urls()).succeeded();
  }

  private static int sum(TestCluster cluster) throws Exception {
    return cluster.totals(0, "noise").get("sum").asInt();
  }
}
