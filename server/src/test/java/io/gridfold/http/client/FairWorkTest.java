package io.gridfold.http.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.env.Meters;
import io.gridfold.http.MemoryService;
import io.gridfold.http.TestNode;
import io.gridfold.http.exchange.Authenticator;
import io.gridfold.http.exchange.Connection;
import io.gridfold.http.exchange.Exchange;
import io.gridfold.http.exchange.HttpSettings;
import io.gridfold.http.exchange.Origins;
import io.gridfold.http.exchange.Route;
import io.gridfold.http.exchange.Router;
import io.gridfold.http.exchange.ServerState;
import io.gridfold.http.text.Parameters;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.HttpMethod;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The test itself runs the pool's tasks, in the order in which they came. */
class FairWorkTest {
  private static final int THREADS = Runtime.getRuntime().availableProcessors();
  private static final int FLOOD = THREADS + 500;
  private static final String PAD = "-0123456789abcdef";
  private static final String SITE = "https://dispatch.example";

  private final ArrayDeque<Runnable> pool = new ArrayDeque<>();
  private final List<String> done = new ArrayList<>();
  private final List<EmbeddedChannel> channels = new ArrayList<>();
  private final HttpSettings settings =
      new HttpSettings(
          "127.0.0.1",
          0,
          null,
          null,
          pool::add,
          pool::add,
          null,
          Tokens.parse(List.of("read greedy" + PAD, "read other" + PAD)),
          Origins.of(List.of(SITE)),
          Meters.NONE,
          () -> "",
          _ -> {},
          64 << 20,
          null);
  private final ServerState shared =
      new ServerState(settings, Meters.NONE, TestNode.LIMITS, new MemoryService());
  private final Router router =
      new Router(
          new Authenticator(settings.tokens(), settings.origins(), null, shared.audit),
          List.of(new Route(HttpMethod.GET, "/work", Right.READ, null, this::work)));
  private int bytes;

  private void work(Exchange exchange, Parameters unused) {
    String who = exchange.request.headers().get("Authorization");
    exchange.compute(bytes, () -> done.add(who), _ -> exchange.replyNoContent());
  }

  private EmbeddedChannel send(String request, String headers) {
    var channel = new EmbeddedChannel();
    channels.add(channel);
    channel.freezeTime();
    new Connection(channel, null, shared, router).install();
    channel.writeInbound(
        Unpooled.copiedBuffer(request + " HTTP/1.1\r\n" + headers + "\r\n\r\n", UTF_8));
    return channel;
  }

  @AfterEach
  void close() {
    channels.forEach(EmbeddedChannel::finishAndReleaseAll);
  }

  @ParameterizedTest
  @ValueSource(ints = {ServerState.BULK_BYTES, ServerState.BULK_BYTES + 1})
  void neitherAnotherClientNorTheFeedWaitsBehindAFlood(int size) {
    bytes = size;
    for (int i = 0; i < FLOOD; i++) {
      String madeUp = "\r\nX-Forwarded-For: 10.0." + i / 256 + "." + i % 256;
      send("GET /work", "Authorization: Bearer greedy" + PAD + madeUp);
    }
    send("GET /work", "Authorization: Bearer other" + PAD);
    pool.add(() -> done.add("a cut"));
    while (!pool.isEmpty()) {
      pool.remove().run();
    }
    assertEquals(FLOOD + 2, done.size());
    assertTrue(done.indexOf("a cut") <= THREADS, "the feed waited");
    assertTrue(done.indexOf("Bearer other" + PAD) <= THREADS + 2, "the other client waited");
  }

  @Test
  void anAllowedPagesPreflightDoesNotWaitWithTheStrangers() {
    shared.strangersRate.owe(1_000_000_000, System.nanoTime());
    String asks = "Access-Control-Request-Method: GET\r\nOrigin: ";
    assertNotNull(send("OPTIONS /work", asks + SITE).outboundMessages().peek());
    assertNull(send("OPTIONS /work", asks + "https://else.example").outboundMessages().peek());
  }
}
