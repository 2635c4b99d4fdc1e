package io.gridfold.cli.operator;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import io.gridfold.cli.fixture.Gridfold;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A peer keeps its host name and gets a new address, as a pod does when it restarts. */
class MovedHostIT {
  @TempDir Path dir;

  @Test
  void aNodeDialsTheNewAddressLongBeforeTheJvmWouldForgetTheOld() throws Exception {
    int port = Gridfold.freePorts(3);
    Path hosts = Files.writeString(dir.resolve("hosts"), "127.0.0.2 peer.test\n");
    var command =
        Gridfold.command(
            "node",
            "--name=a",
            "--dir=" + dir.resolve("a"),
            "--memory=512m",
            "--warm-up=off",
            "--port=" + port,
            "--peer-port=" + (port + 1),
            "--seed=peer.test:" + (port + 2));
    command.environment().put("GRIDFOLD_JAVA_OPTS", "-Djdk.net.hosts.file=" + hosts);
    Process node = Gridfold.start(command, dir.resolve("a.log"));
    try (var moved = new ServerSocket(port + 2, 1, InetAddress.getByName("127.0.0.3"))) {
      try (var first = new ServerSocket(port + 2, 1, InetAddress.getByName("127.0.0.2"))) {
        first.setSoTimeout(120_000);
        first.accept().close();
      }
      Files.writeString(hosts, "127.0.0.3 peer.test\n");
      moved.setSoTimeout(20_000);
      assertDoesNotThrow(() -> moved.accept().close(), "it keeps to the old address");
    } finally {
      node.destroyForcibly().waitFor();
    }
  }
}
