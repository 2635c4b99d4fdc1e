package io.gridfold.cli.data;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.gridfold.cli.fixture.Gridfold;
import io.gridfold.cli.fixture.TestCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A cluster whose clock was once far ahead has taken a reading of that time. */
class WrongClockBackupIT {
  @TempDir Path dir;

  @Test
  void itsBackupRestoresWholeAndSoDoesAMerge() throws Exception {
    Path backup = dir.resolve("monday.backup");
    long ahead = Instant.now().plus(Duration.ofDays(400)).toEpochMilli();
    try (var old = TestCluster.start(dir.resolve("old"), 1)) {
      old.write(0, "noise", Samples.csv(0, 1_000));
      old.kill(0);
      old.restartAhead(0, 400);
      old.write(0, "noise", Samples.HEADER + "mic," + ahead + ",52.5,13.4,61\n");
      old.kill(0);
      old.restart(0);
      // It comes later in the backup, so a restore that stops at that reading never sends it.
      old.write(0, "speed", Samples.csv(0, 60_000));
      Gridfold.run("backup", backup, "--url", old.urls()).succeeded();
    }
    Gridfold.run("restore", "--dry-run", backup).succeeded();
    try (var fresh = TestCluster.start(dir.resolve("new"), 1)) {
      Gridfold.run("restore", backup, "--url", fresh.urls()).succeeded();
      assertWhole(fresh);
      Gridfold.run("restore", "--merge", backup, "--url", fresh.urls()).succeeded();
      assertWhole(fresh);
      Gridfold.run("delete", "noise", "--yes", "--url", fresh.urls()).succeeded();
      Gridfold.run("delete", "speed", "--yes", "--url", fresh.urls()).succeeded();
      Gridfold.run("restore", "--merge", backup, "--url", fresh.urls()).succeeded();
      assertWhole(fresh);
    }
  }

  private static void assertWhole(TestCluster cluster) throws Exception {
    assertEquals(1_001, cluster.totals(0, "noise").get("count").asLong());
    Samples.assertHolds(60_000, cluster, 0, "speed");
  }
}
