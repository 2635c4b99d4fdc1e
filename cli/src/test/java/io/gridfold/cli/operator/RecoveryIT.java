package io.gridfold.cli.operator;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.cli.fixture.Gridfold;
import io.gridfold.cli.fixture.TestCluster;
import io.gridfold.ledger.cut.StoredLedger;
import io.gridfold.runtime.FileDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RecoveryIT {
  @TempDir Path dir;
  private final Readings readings = new Readings();

  private static Map<Path, Integer> hashes(Path folder) throws IOException {
    var hashes = new TreeMap<Path, Integer>();
    try (var paths = Files.walk(folder)) {
      for (Path file : paths.filter(Files::isRegularFile).toList()) {
        hashes.put(file, Arrays.hashCode(Files.readAllBytes(file)));
      }
    }
    return hashes;
  }

  /** One disk is lost, and is declared absent. Then a second is, which leaves only recovery. */
  @Test
  void theLastFolderOfAClusterRestoresItsReadings() throws Exception {
    Path backup = dir.resolve("saved.backup");
    Path last = dir.resolve("old/node-0");
    try (var cluster = TestCluster.start(dir.resolve("old"), 3, "--set=checkpoint=1s")) {
      cluster.write(0, "speed", readings.next(5000));
      Gridfold.await(
          "the readings to be sealed",
          () -> cluster.json(0, "/v1/status").at("/nodes/0/sealed_rows").asInt() == 5000);
      for (int node = 2; node >= 0; node--) {
        cluster.reboot(node);
      }
      cluster.launch(0);
      cluster.launch(1);
      Gridfold.await("advice", () -> Files.readString(cluster.log(0)).contains("absent"));
      assertEquals(503, cluster.get(0, "/v1/datasets/speed/aggregate").statusCode());
      for (int node = 0; node < 2; node++) {
        cluster.kill(node);
        cluster.launch(node, "--absent=node-2", "--set=checkpoint=1h");
      }
      cluster.awaitReady(0);
      cluster.awaitReady(1);
      assertTrue(Files.readString(cluster.log(0)).contains("acknowledged writes are lost"));
      cluster.write(1, "speed", readings.next(3000));
      readings.assertAllIn(cluster.totals(0, "speed"));

      String busy = Gridfold.run("recover", last, "--output", backup, "--yes").err();
      assertTrue(busy.contains("in use"), busy);
      cluster.kill(0);
      cluster.kill(1);
    }
    var before = hashes(last);
    var declined = Gridfold.run(Gridfold.command("recover", last, "--output", backup), "");
    assertEquals(1, declined.status());
    assertTrue(declined.out().contains("are lost"), declined.out());
    assertFalse(Files.exists(backup));
    Path other = last.resolveSibling("node-1");
    Gridfold.run("recover", last, other, "--output", dir.resolve("both"), "--yes").succeeded();
    var alone =
        Gridfold.run(
            withoutWriting(last, Gridfold.command("recover", last, "--output", backup)), "yes\n");
    // Only if the ledger had dropped the absent member does one folder know of every write.
    int voters = new StoredLedger(new FileDisk(last)).group().voters().size();
    assertEquals(voters == 3 ? 1 : 0, alone.status(), alone.err());
    List<String> leftOut = alone.out().lines().filter(line -> line.contains("Left out")).toList();
    assertTrue(leftOut.stream().allMatch(line -> line.contains("may have gone on")), alone.out());
    assertEquals(leftOut.size(), alone.status(), alone.err());
    assertTrue(alone.out().contains("bootstrap"), alone.out());
    assertEquals(before, hashes(last));

    try (var cluster = TestCluster.start(dir.resolve("new"), 1)) {
      Gridfold.run("restore", backup, "--url", cluster.urls()).succeeded();
      readings.assertAllIn(cluster.totals(0, "speed"));
      String status = Gridfold.run("status", "--url", cluster.urls()).succeeded();
      assertTrue(status.contains(" 1 tile, "), status);
      assertTrue(Files.readString(cluster.log(0)).contains("began to restore a backup"));

      Gridfold.run("delete", "speed", "--yes", "--url", cluster.urls()).succeeded();
      Gridfold.run("restore", dir.resolve("both"), "--url", cluster.urls()).succeeded();
      readings.assertAllIn(cluster.totals(0, "speed"));
    }
  }

  /** As on a read-only mount. Root is held to the permissions too. */
  private static ProcessBuilder withoutWriting(Path folder, ProcessBuilder command)
      throws Exception {
    Gridfold.run(new ProcessBuilder("chmod", "-R", "a-w", folder.toString()), "").succeeded();
    if (System.getProperty("user.name").equals("root")) {
      command
          .command()
          .addAll(
              0, List.of("setpriv", "--bounding-set=-dac_override", "--inh-caps=-dac_override"));
    }
    return command;
  }
}
