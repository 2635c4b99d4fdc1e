package io.gridfold.cli.operator;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.cli.fixture.Gridfold;
import io.gridfold.cli.fixture.TestCluster;
import io.gridfold.runtime.Fatal;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HaltIT {
  @Test
  void aFailedDiskCallStopsTheNodeAndSaysWhy(@TempDir Path dir) throws Exception {
    Files.writeString(dir.resolve("ledger"), "a file where a folder belongs");
    int port = Gridfold.freePorts(2);
    var node =
        Gridfold.run(
            "node",
            "--name=a",
            "--dir=" + dir,
            "--memory=512m",
            "--port=" + port,
            "--peer-port=" + (port + 1),
            "--founders=a=127.0.0.1:" + (port + 1));
    assertEquals(Fatal.STATUS, node.status(), node.err());
    assertTrue(node.err().contains("cannot use " + dir.resolve("ledger")), node.err());
    assertTrue(node.err().contains("something else is in the place of a file"), node.err());
    assertFalse(node.err().contains("replace its disk"), node.err());
  }

  /** A query meets the short file through its mapping, or the scrubber finds it first. */
  @Test
  void aFileThatIsCutShortUnderARunningNodeIsRepairedAndDoesNotStopIt(@TempDir Path dir)
      throws Exception {
    try (var cluster = TestCluster.start(dir, 3, "--set", "checkpoint=1s")) {
      var readings = new Readings();
      cluster.write(0, "speed", readings.next(20_000));
      Path tiles = Path.of(cluster.node(0).dir(), "tiles");
      Gridfold.await(
          "a checkpoint", () -> cluster.json(0, "/v1/status").get("buffer_bytes").asLong() == 0);
      try (var files =
          Files.find(tiles, 2, (file, _) -> file.toString().matches(".*\\.(segment|slab|head)"))) {
        for (Path segment : files.toList()) {
          Files.write(segment, new byte[0]);
        }
      }
      readings.assertAllIn(cluster.totals(0, "speed"));
      Gridfold.await(
          "a repair",
          () -> cluster.get(0, "/metrics").body().contains("gridfold_tile_copies_total 1"));
      readings.assertAllIn(cluster.totals(0, "speed"));
    }
  }
}
