package io.gridfold.cli.operator;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.cli.fixture.Gridfold;
import io.gridfold.cli.fixture.TestCluster;
import io.gridfold.runtime.Fatal;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The voucher passes from one real process to the next. */
class VoucherIT {
  @TempDir Path dir;

  @Test
  void aLoneNodeStopsOnAnOlderCopyUntilItIsToldToTrustIt() throws Exception {
    var readings = new Readings();
    try (var cluster = TestCluster.start(dir.resolve("cluster"), 1)) {
      Path folder = Path.of(cluster.node(0).dir());
      Path copy = dir.resolve("copy");
      cluster.write(0, "speed", readings.next(5));
      cluster.kill(0);
      Gridfold.run(new ProcessBuilder("cp", "-a", folder.toString(), copy.toString()), "")
          .succeeded();
      cluster.restart(0);
      cluster.write(0, "speed", readings.next(5));
      cluster.kill(0);
      Files.move(folder, dir.resolve("newer"));
      Files.move(copy, folder);

      var start = Gridfold.run(new ProcessBuilder(cluster.node(0).command()), "");
      assertEquals(Fatal.STATUS, start.status(), start.err());
      assertTrue(start.err().contains("This node stops: ledger/log is older"), start.err());
      assertTrue(start.err().contains("create the empty file ledger/trusted"), start.err());

      Files.createFile(folder.resolve("ledger/trusted"));
      cluster.restart(0);
      assertEquals(5, cluster.totals(0, "speed").get("count").asLong());
    }
  }

  /** Another folder in memory stands for the tmpfs of a new container. */
  @Test
  void soItDoesIfItsVoucherIsGoneWithNoReboot() throws Exception {
    Path memory = Files.createTempDirectory(Path.of("/dev/shm"), "container");
    try (var cluster = TestCluster.start(dir.resolve("cluster"), 1)) {
      cluster.write(0, "speed", new Readings().next(5));
      cluster.kill(0);
      for (int starts = 0; starts < 2; starts++) {
        var command = new ProcessBuilder(cluster.node(0).command());
        command.environment().put("RUNTIME_DIRECTORY", memory.toString());
        var start = Gridfold.run(command, "");
        assertEquals(Fatal.STATUS, start.status(), start.err());
        assertTrue(start.err().contains("though its machine has not rebooted"), start.err());
      }
      cluster.restart(0);
      assertEquals(5, cluster.totals(0, "speed").get("count").asLong());
    } finally {
      Gridfold.run(new ProcessBuilder("rm", "-r", memory.toString()), "").succeeded();
    }
  }
}
