package io.gridfold.cli.operator;

import static java.nio.file.attribute.PosixFilePermission.OTHERS_READ;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.cli.fixture.Gridfold;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A node with one core, little memory, few files and no temp folder, as in a tight container. */
class ConfinedNodeIT {
  private static final byte[] REQUEST =
      "GET /v1/token HTTP/1.1\r\n\r\n".getBytes(StandardCharsets.US_ASCII);

  @TempDir Path dir;
  private final int port = Gridfold.freePorts(2);

  private String curl(String path) throws Exception {
    var command =
        new ProcessBuilder("curl", "-s", "--noproxy", "*", "http://127.0.0.1:" + port + path);
    return Gridfold.run(command, "").out();
  }

  @Test
  void keepsWithinItsLimits() throws Exception {
    var local =
        Gridfold.command(
            "local",
            "--nodes=1",
            "--dir=" + dir,
            "--port=" + port,
            "--set=checkpoint=1s",
            "--memory=1200m");
    local.command().addAll(0, List.of("prlimit", "--nofile=1024"));
    local
        .environment()
        .put(
            "JAVA_TOOL_OPTIONS", "-XX:ActiveProcessorCount=1 -XX:MaxRAM=1g -Djava.io.tmpdir=/proc");
    Process cluster = Gridfold.start(local, dir.resolve("local.log"));
    var crowd = new ArrayList<Socket>();
    try {
      Gridfold.await(
          "the node", () -> Files.exists(dir.resolve("nodes.json")) || !cluster.isAlive());
      String log = Files.readString(dir.resolve("node-0.log"));
      assertTrue(log.contains("starts on 1 cores"), log);
      assertTrue(log.contains("may take 1200m, but has only 1024m"), log);
      assertFalse(
          Files.getPosixFilePermissions(dir.resolve("node-0/ledger/log")).contains(OTHERS_READ));
      assertTrue(curl("/metrics").contains("\ngridfold_http_unavailable_total 0.0"));

      Files.writeString(dir.resolve("cars.csv"), new Readings().next(4321));
      Gridfold.run(
              "import",
              "--url=http://127.0.0.1:" + port,
              "--dataset=speed",
              dir.resolve("cars.csv"))
          .succeeded();
      for (int i = 0; i < 2 * 1200; i++) {
        crowd.add(new Socket(InetAddress.getLoopbackAddress(), port + i % 2));
      }
      Gridfold.await("new files", () -> curl("/metrics").contains("\ngridfold_buffer_bytes 0.0"));
      assertEquals("{\"status\":\"up\"}", curl("/healthz").strip());
      assertTrue(curl("/v1/datasets").contains("speed"));
      for (int i = 0; i < 256; i++) {
        crowd.add(new Socket(InetAddress.getLoopbackAddress(), port));
        crowd.getLast().getOutputStream().write(REQUEST);
        assertEquals('H', crowd.getLast().getInputStream().read());
      }
      assertTrue(curl("/v1/datasets").contains("limit of 256 connections"));
      for (Socket socket : crowd) {
        socket.close();
      }
      Gridfold.await("an answer", () -> curl("/v1/datasets/speed/aggregate").contains(":4321,"));
    } finally {
      cluster.destroy();
      cluster.waitFor();
    }
  }
}
