package io.gridfold.cli.operator;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.cli.fixture.Gridfold;
import io.gridfold.cli.fixture.ManualNodes;
import io.gridfold.cli.fixture.TestCluster;
import io.gridfold.runtime.Fatal;
import io.gridfold.runtime.VoucherFile;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.json.JsonMapper;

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

  @Test
  void afterARebootItWaitsForTheOperatorUnlessItStaysAlone() throws Exception {
    try (var nodes = new ManualNodes(dir)) {
      String founders = "--founders=a=" + nodes.address(0);
      nodes.start(0, "a", "a", founders);
      Gridfold.await(
          "the founding", () -> nodes.send(0, "POST", "/v1/bootstrap", "").statusCode() == 200);
      nodes.awaitReady(0);
      nodes.kill(0);
      VoucherFile.delete(dir.resolve("a"));
      nodes.start(0, "a", "a", founders);
      nodes.awaitUnready(0, "create the empty file ledger/trusted");
      Files.createFile(dir.resolve("a/ledger/trusted"));
      nodes.awaitReady(0);

      nodes.kill(0);
      VoucherFile.delete(dir.resolve("a"));
      nodes.start(0, "a", "a", founders, "--stay-alone");
      nodes.awaitReady(0);
    }
  }

  @Test
  void aLocalClusterOfOneNeedsNoSuchStep() throws Exception {
    try (var cluster = TestCluster.start(dir.resolve("cluster"), 1)) {
      cluster.write(0, "speed", new Readings().next(5));
      cluster.reboot(0);
      cluster.restart(0);
      assertEquals(5, cluster.totals(0, "speed").get("count").asLong());
    }
  }

  @Test
  void theImageStartsNoNodeOnAFolderThatCannotHoldAVoucher() throws Exception {
    String line =
        Files.readAllLines(Path.of("../deploy/Containerfile")).stream()
            .filter(each -> each.startsWith("ENTRYPOINT "))
            .findAny()
            .orElseThrow();
    var command =
        new ProcessBuilder(
            JsonMapper.shared().readValue(line.substring(line.indexOf('[')), String[].class));
    command.command().add("node");
    command.environment().put("RUNTIME_DIRECTORY", "/proc");
    var start = Gridfold.run(command, "");
    assertEquals(2, start.status(), start.err());
    assertTrue(start.err().contains("from a tmpfs of the host at /proc"), start.err());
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
