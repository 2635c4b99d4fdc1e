package io.gridfold.http.socket;

import static io.gridfold.http.TestNode.SPEED;
import static io.gridfold.http.TestNode.eventually;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.http.RawClient;
import io.gridfold.http.TestNode;
import io.gridfold.http.client.Client;
import io.gridfold.http.client.ConnectionLimit;
import io.gridfold.http.client.Tokens;
import io.gridfold.http.exchange.Authenticator;
import io.gridfold.http.exchange.Connection;
import io.gridfold.http.exchange.HttpSettings;
import io.gridfold.http.exchange.Origins;
import io.gridfold.http.exchange.Router;
import io.gridfold.http.exchange.ServerState;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Whoever is turned away gets a reply, since a proxy takes a bare close for a dead node. */
class EvictionTest {
  private static final Duration NEVER = Duration.ofHours(1);
  private static final HttpLimits LIMITS = new HttpLimits(2, 2, NEVER, NEVER, NEVER);
  private static final int MEMORY_BYTES = 1 << 20;
  private static final String PAD = "-0123456789abcdef";
  private static final Tokens TOKENS = Tokens.parse(List.of("admin a" + PAD, "admin b" + PAD));
  private static final String BODY = TestNode.HEADER + "a,1799136000000,1,2,3\n";
  private static final String WRITE = "POST " + SPEED + "/readings";
  private static final String QUERY = "GET " + SPEED + "/aggregate";
  private static final String WATCH = "GET " + SPEED + "/watch?step=1h";
  private static final String CSV =
      "Content-Type: text/csv\r\nContent-Length: " + BODY.length() + "\r\n";

  private final List<RawClient> clients = new ArrayList<>();
  private final List<EmbeddedChannel> channels = new ArrayList<>();
  private TestNode node;

  private void start(HttpLimits limits) throws Exception {
    node = new TestNode(TOKENS, limits, MEMORY_BYTES, InstantSource.fixed(TestNode.NOW));
    node.service.create("speed", 0).join();
  }

  @BeforeEach
  void start() throws Exception {
    start(LIMITS);
  }

  @AfterEach
  void close() throws IOException {
    for (RawClient client : clients) {
      client.close();
    }
    channels.forEach(EmbeddedChannel::finishAndReleaseAll);
    node.close();
  }

  private RawClient connect() throws IOException {
    clients.add(node.connect());
    return clients.getLast();
  }

  private static String head(String token, String request, String headers) {
    return request
        + " HTTP/1.1\r\nAuthorization: Bearer "
        + token
        + PAD
        + "\r\n"
        + headers
        + "\r\n";
  }

  /** Sends a request, and waits until the service holds it. */
  private RawClient held(String request) throws Exception {
    int before = node.service.held.size();
    if (before == 0) {
      node.service.gate = new CompletableFuture<>();
    }
    RawClient client = connect().send(request);
    eventually("it arrives", () -> node.service.held.size() > before);
    return client;
  }

  private void displaceOne() throws Exception {
    held(head("a", QUERY, ""));
    held(head("b", QUERY, ""));
  }

  private static void assertLastReply(RawClient client, int status, String words)
      throws IOException {
    TestNode.Reply reply = client.reply();
    reply.refused(status, words);
    assertEquals("close", reply.header("connection"));
    assertEquals(0, client.drain());
  }

  @Test
  void aQueryThatLosesItsConnectionGets429() throws Exception {
    RawClient query = held(head("a", QUERY, ""));
    displaceOne();
    assertLastReply(query, 429, "connections");
  }

  @Test
  void aWriteThatMayStillBeStoredGets503() throws Exception {
    RawClient write = held(head("a", WRITE, CSV) + BODY);
    displaceOne();
    assertLastReply(write, 503, "may still take effect");
    node.service.gate.complete(null);
    eventually("its memory is free", () -> node.server.memoryInUseBytes() == 0);
  }

  @Test
  void anAdminCommandThatGets503IsNotPursued() throws Exception {
    RawClient deletion = held(head("a", "DELETE " + SPEED, ""));
    var pursued = List.copyOf(node.service.held).getFirst();
    displaceOne();
    assertLastReply(deletion, 503, "may still take effect");
    eventually("it is given up", pursued::isCompletedExceptionally);
  }

  @Test
  void anUploadGets429AndItsRestIsNotStored() throws Exception {
    RawClient write = connect().send(head("a", WRITE, CSV + "Expect: 100-continue\r\n"));
    assertEquals(100, write.reply().status());
    displaceOne();
    assertLastReply(write.send(BODY), 429, "connections");
    assertEquals(2, node.service.held.size());
  }

  @Test
  void aRequestThatCrossesTheClosingOfAnIdleConnectionGets429() throws Exception {
    RawClient idle = connect().send(head("a", QUERY, ""));
    idle.reply().ok();
    displaceOne();
    assertLastReply(idle.send(head("a", WRITE, CSV) + BODY), 429, "connections");
    assertEquals(2, node.service.held.size());
  }

  @Test
  void soDoesOneBehindTheBodyOfARefusedRequest() throws Exception {
    RawClient client = connect().send(head("a", WRITE + "?no=1", CSV));
    assertEquals(400, client.reply().status());
    displaceOne();
    assertLastReply(client.send(BODY + head("a", QUERY, "")), 429, "connections");
  }

  @Test
  void noRequestIsInvitedToWaitBehindAStrangersBody() throws Exception {
    assertLastReply(connect().send(head("revoked", WRITE, CSV) + BODY), 401, "does not know");
  }

  @Test
  void aWatchBeforeItsFirstEventGets429() throws Exception {
    node.close();
    start(new HttpLimits(9, 2, NEVER, NEVER, NEVER));
    RawClient watch = held(head("a", WATCH, ""));
    held(head("a", WATCH, ""));
    held(head("b", WATCH, ""));
    assertLastReply(watch, 429, "watches");
  }

  @Test
  void aSurplusStrangerIsToldAfterItsHandshake(@TempDir Path folder) throws Exception {
    SSLContext tls = node.useTls(folder);
    var socket = new Socket(InetAddress.getLoopbackAddress(), node.server.port());
    clients.add(new RawClient(socket));
    for (int i = 0; i < LIMITS.connections() + HttpLimits.EXCESS_CONNECTIONS; i++) {
      connect();
    }
    eventually("it is evicted", () -> node.counters.get("gridfold_http_overloaded_total") == 1);
    var client = new RawClient(tls.getSocketFactory().createSocket(socket, "node", 0, true));
    assertLastReply(client.get("/v1/datasets"), 429, "connections");
  }

  @Test
  void requestsUnderWayAreAnsweredWhenTheirTokenIsRevoked() throws Exception {
    RawClient query = held(head("a", QUERY, ""));
    RawClient write = held(head("a", WRITE, CSV) + BODY);
    node.server.use(Tokens.parse(List.of("admin b" + PAD)));
    assertLastReply(query, 401, "does not know");
    assertLastReply(write, 503, "may still take effect");
  }

  /** Its strangers are past their rate for good. */
  private ServerState pacing(HttpLimits limits) {
    HttpSettings settings = TestNode.settings(null, TOKENS, MEMORY_BYTES);
    var shared = new ServerState(settings, node.counters, limits, node.service);
    shared.strangersRate.owe(1_000_000_000, System.nanoTime());
    return shared;
  }

  private EmbeddedChannel stranger(ServerState shared, String input) {
    var router =
        new Router(new Authenticator(TOKENS, Origins.of(List.of()), null, shared.audit), List.of());
    var channel = new EmbeddedChannel();
    channels.add(channel);
    channel.freezeTime();
    new Connection(channel, null, shared, router).install();
    channel.writeInbound(Unpooled.copiedBuffer(input, UTF_8));
    return channel;
  }

  private static void assertStatus(int status, EmbeddedChannel channel) {
    ByteBuf reply = channel.readOutbound();
    assertTrue(reply != null, "no reply");
    assertEquals("HTTP/1.1 " + status, reply.toString(0, 12, UTF_8));
    reply.release();
  }

  @Test
  void aStrangerWhomTheNodeKeepsWaitingIsAnsweredAndNotCalledSlow() {
    ServerState shared = pacing(LIMITS);
    String write = head("revoked", WRITE, "Content-Length: 200000\r\n") + "x".repeat(60_000);
    for (int i = 0; i < 3; i++) {
      stranger(shared, write);
    }
    assertStatus(429, channels.getFirst());
    assertEquals(0, node.counters.get("gridfold_http_slow_clients_total"));
  }

  @Test
  void soIsOneThatWaitsWhenTheNodeStops() {
    EmbeddedChannel waiting = stranger(pacing(LIMITS), head("revoked", QUERY, ""));
    waiting.pipeline().fireUserEventTriggered(Connection.Event.SHUTDOWN);
    assertStatus(503, waiting);
  }

  @Test
  void onlySoManyEvictedConnectionsStayOpen() {
    var limit = new ConnectionLimit(1);
    for (int i = 0; i <= HttpLimits.LEAVING_CONNECTIONS; i++) {
      channels.add(new EmbeddedChannel(new ChannelInboundHandlerAdapter()));
      limit.letLeave(channels.getLast(), new Client(null, null, null));
    }
    assertFalse(channels.getFirst().isOpen());
    assertTrue(channels.get(1).isOpen());
  }

  /** The pauses add up to more than the time-out, and so few bytes earn no time. */
  @Test
  void pausesDoNotCountAgainstTheSpeedOfABody() throws Exception {
    EmbeddedChannel channel =
        stranger(
            pacing(new HttpLimits(2, 2, Duration.ofSeconds(2), NEVER, NEVER)),
            head("revoked", WRITE, "Transfer-Encoding: chunked\r\n"));
    for (int i = 0; i < 7; i++) {
      Thread.sleep(HttpLimits.STRANGERS_WAIT.minusMillis(100));
      for (int step = 0; step < 7; step++) {
        channel.advanceTimeBy(100, TimeUnit.MILLISECONDS);
        channel.runPendingTasks();
      }
      assertTrue(channel.isOpen(), "after " + i + " pieces");
      channel.writeInbound(Unpooled.copiedBuffer("1\r\nx\r\n", UTF_8));
    }
  }
}
