package io.gridfold.cli.operator;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.cli.fixture.TestCluster;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StalledClientsIT {
  /** At 64 KiB each, they would hold more than twice a small node's direct memory. */
  private static final int CLIENTS = 2000;

  @Test
  void aClientThatShutsItsSendingSideGetsEveryReply(@TempDir Path dir) throws Exception {
    try (var cluster = TestCluster.start(dir, 1);
        var socket =
            new Socket(InetAddress.getLoopbackAddress(), URI.create(cluster.url(0)).getPort())) {
      String request = "PUT /v1/datasets/speed HTTP/1.1\r\n\r\n";
      socket.getOutputStream().write(request.repeat(3).getBytes(StandardCharsets.US_ASCII));
      socket.shutdownOutput();
      String replies = new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
      assertEquals(3, replies.lines().filter(line -> line.startsWith("HTTP/")).count(), replies);
    }
  }

  @Test
  void stalledClientsLeaveASmallNodeItsPeersAndItsOtherClients(@TempDir Path dir) throws Exception {
    // The body makes the node read in its largest buffers, and the next head stays in one.
    byte[] stall =
        ("POST /healthz HTTP/1.1\r\nContent-Length: 150000\r\n\r\n" + "x".repeat(150_000) + "GET /")
            .getBytes(StandardCharsets.US_ASCII);
    var readings = new Readings();
    var sockets = new ArrayList<Socket>();
    try (var cluster = TestCluster.start(dir, 3)) {
      URI node = URI.create(cluster.url(0));
      for (int i = 0; i < CLIENTS; i++) {
        sockets.add(new Socket(node.getHost(), node.getPort()));
        sockets.getLast().getOutputStream().write(stall);
      }
      cluster.write(0, "speed", readings.next(20_000));
      readings.assertAllIn(cluster.totals(0, "speed"));
      assertTrue(cluster.get(0, "/metrics").body().contains("gridfold_memory_socket_buffer_bytes"));
      String log = Files.readString(cluster.log(0));
      assertFalse(log.contains("direct memory"), log);
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }
}
