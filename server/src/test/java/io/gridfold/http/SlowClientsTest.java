package io.gridfold.http;

import static io.gridfold.http.TestNode.eventually;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.http.client.Client;
import io.gridfold.http.client.HeldBuffers;
import io.gridfold.http.socket.HttpLimits;
import io.netty.channel.Channel;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No time-out can pass here, so only the bound on buffers drops a client. */
class SlowClientsTest {
  private static final Duration NEVER = Duration.ofHours(1);
  private static final int CLIENTS = 20;
  private static final int REPLIES = 100;

  /** A third of this holds five buffers of 64 KiB. */
  private static final int MEMORY_BYTES = 1 << 20;

  private final TestNode node =
      new TestNode(new HttpLimits(1000, 9, NEVER, NEVER, NEVER), MEMORY_BYTES);
  private final List<RawClient> clients = new ArrayList<>();

  @AfterEach
  void close() throws IOException {
    for (RawClient client : clients) {
      client.close();
    }
    node.close();
  }

  private RawClient connect() throws IOException {
    clients.add(node.connect());
    return clients.getLast();
  }

  private static void readAll(RawClient client, int replies) throws IOException {
    for (int i = 0; i < replies; i++) {
      assertEquals(200, client.reply().status());
    }
  }

  @Test
  void clientsThatDoNotReadAreDroppedAndOthersAreServed() throws Exception {
    RawClient idle = connect();
    idle.get("/healthz").reply().ok();
    for (int i = 0; i < CLIENTS; i++) {
      RawClient slow = connect();
      // Until the node has accepted it, it would count as dropped.
      slow.get("/healthz").reply().ok();
      slow.send("GET /page/leaflet.js HTTP/1.1\r\n\r\n".repeat(REPLIES));
    }
    eventually("most are dropped", () -> node.server.openConnections() <= 1 + 5);

    readAll(connect().send("GET /page/leaflet.js HTTP/1.1\r\n\r\n".repeat(REPLIES)), REPLIES);
    idle.get("/healthz").reply().ok();
  }

  @Test
  void ofThoseThatStopWithinAHeadTheOldestAreDropped() throws Exception {
    String unfinished = "GET /healthz HTTP/1.1\r\n\r\nGET /healthz HTTP/1.1\r\nX: ";
    for (int i = 0; i < 3 * CLIENTS; i++) {
      connect().send(unfinished + "x".repeat(15_000)).reply().ok();
    }
    eventually("most are dropped", () -> node.server.openConnections() <= MEMORY_BYTES / 45_000);

    clients.getLast().send("\r\n\r\n").reply().ok();
    assertThrows(IOException.class, () -> clients.getFirst().send("\r\n\r\n").reply());
  }

  /** Each line takes over a hundred bytes of heap besides its own. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "GET /healthz HTTP/1.1\r\n%s",
        "POST /v1/nothing HTTP/1.1\r\nContent-Length: 9\r\n%s\r\n",
        "POST /v1/nothing HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n%s"
      })
  void soAreThoseWhoseHeadersTakeMuchHeap(String unfinished) throws Exception {
    for (int i = 0; i < CLIENTS; i++) {
      RawClient client = connect();
      client.get("/healthz").reply().ok();
      client.send(unfinished.replace("%s", ("a:" + "b".repeat(100) + "\r\n").repeat(120)));
    }
    eventually("most are dropped", () -> node.server.openConnections() <= 13);
  }

  @Test
  void aHeadMayHaveOnlySoManyLines() throws Exception {
    RawClient client = connect();
    for (int request = 0; request < 3; request++) {
      client.send("GET /healthz HTTP/1.1\r\n" + "a:b\r\n".repeat(128) + "\r\n").reply().ok();
    }
    client
        .send("GET /healthz HTTP/1.1\r\n" + "a:b\r\n".repeat(3_200))
        .reply()
        .refused(431, "128 lines");
  }

  @Test
  void progressPutsAConnectionLastInLine() {
    var buffers = new HeldBuffers(100);
    var client = new Client(null, null, null);
    Channel first = new EmbeddedChannel();
    Channel second = new EmbeddedChannel();
    Channel third = new EmbeddedChannel();
    assertTrue(buffers.hold(first, client, 50).isEmpty());
    assertTrue(buffers.hold(second, client, 50).isEmpty());
    assertTrue(buffers.hold(first, client, 40).isEmpty());
    assertEquals(List.of(second), buffers.hold(third, client, 50));
    assertTrue(buffers.hold(second, client, 0).isEmpty());
    assertTrue(buffers.hold(first, client, 0).isEmpty());
    assertTrue(buffers.hold(third, client, 100).isEmpty());
  }
}
