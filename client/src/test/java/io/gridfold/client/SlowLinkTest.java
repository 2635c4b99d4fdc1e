package io.gridfold.client;

import static io.gridfold.client.StubNode.reply;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertAll;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;

/** An attempt is given up when it gets no further, and not because it takes long. */
class SlowLinkTest {
  private static final StubNode.Script ACCEPT = reply(200, "{'accepted':1,'cut':7}");
  private static final long SLOW_MILLIS = TimeUnit.NANOSECONDS.toMillis(Round.ATTEMPT_NANOS) + 3000;

  /** About a request of an import. */
  private static final byte[] BATCH = new byte[630_000];

  private interface Case {
    void run() throws Exception;
  }

  /** Each case outlasts the time-out, so they run side by side. */
  @Test
  void onlyALackOfProgressEndsAnAttempt() {
    var threads = Executors.newCachedThreadPool();
    var outcomes = new ArrayList<Executable>();
    for (Case one :
        List.<Case>of(
            SlowLinkTest::aBodyMayLieInBuffers,
            SlowLinkTest::aReplyMayTrickle,
            SlowLinkTest::aPausedNodeIsGivenUp,
            SlowLinkTest::aLostConnectionOnAnUnknownLinkIsOvertaken,
            SlowLinkTest::aLostConnectionOnAQuickLinkIsGivenUp)) {
      var running =
          threads.submit(() -> {
            one.run();
            return null;
          });
      outcomes.add(() -> running.get(100, TimeUnit.SECONDS));
    }
    try {
      assertAll(outcomes);
    } finally {
      threads.shutdownNow();
    }
  }

  /** To the client, a node that has the body already is like a buffer before a slow link. */
  private static void aBodyMayLieInBuffers() throws IOException {
    try (var node = new StubNode(living(after(SLOW_MILLIS)))) {
      assertEquals(1, write(client(node).retryWritesFor(Duration.ZERO).build()).attempts());
    }
  }

  private static void aReplyMayTrickle() throws IOException {
    StubNode.Script trickle =
        (exchange, request) -> {
          exchange.sendResponseHeaders(200, 0);
          for (long millis = 0; millis < SLOW_MILLIS; millis += 500) {
            exchange.getResponseBody().write(' ');
            exchange.getResponseBody().flush();
            Thread.sleep(500);
          }
          exchange
              .getResponseBody()
              .write("{\"cut\":9,\"stats\":{},\"windows\":[]}".getBytes(UTF_8));
          exchange.close();
        };
    try (var node = new StubNode(trickle)) {
      assertEquals(9, client(node).build().aggregate(Query.of("speed")).cut());
    }
  }

  private static void aPausedNodeIsGivenUp() throws IOException {
    try (var node = new StubNode(StubNode.PAUSED)) {
      Gridfold client = client(node).retryWritesFor(Duration.ZERO).build();
      var failure = assertThrows(GridfoldException.class, () -> write(client));
      assertTrue(failure.getMessage().contains("no answer in time"), failure.getMessage());
    }
  }

  private static void aLostConnectionOnAQuickLinkIsGivenUp() throws IOException {
    var writes = new AtomicInteger();
    StubNode.Script losesTheThird =
        (exchange, request) ->
            (writes.incrementAndGet() == 3 ? StubNode.PAUSED : ACCEPT).answer(exchange, request);
    try (var node = new StubNode(living(losesTheThird))) {
      Gridfold client = client(node).build();
      write(client);
      write(client);
      assertEquals(2, write(client).attempts());
    }
  }

  private static void aLostConnectionOnAnUnknownLinkIsOvertaken() throws IOException {
    var writes = new AtomicInteger();
    StubNode.Script losesTheFirst =
        (exchange, request) ->
            (writes.incrementAndGet() == 1 ? StubNode.PAUSED : ACCEPT).answer(exchange, request);
    try (var node = new StubNode(living(losesTheFirst))) {
      assertEquals(2, write(client(node).build()).attempts());
    }
  }

  /** A full uplink delays every probe alike, and a second copy would only fill it more. */
  @Test
  void aWriteIsNotSentAgainWhileAllNodesSeemSilent() throws IOException {
    var probes = new CountDownLatch(3);
    StubNode.Script clogged =
        (exchange, request) -> {
          if (request.target().equals("/healthz")) {
            probes.countDown();
            StubNode.PAUSED.answer(exchange, request);
          }
          probes.await();
          ACCEPT.answer(exchange, request);
        };
    try (var first = new StubNode(clogged);
        var second = new StubNode(ACCEPT)) {
      Gridfold client = client(first, second).build();
      assertTrue(client.clusterId().isPresent());
      second.readiness = StubNode.PAUSED;
      assertEquals(1, write(client).attempts());
    }
  }

  private static StubNode.Script after(long millis) {
    return (exchange, request) -> {
      Thread.sleep(millis);
      ACCEPT.answer(exchange, request);
    };
  }

  private static StubNode.Script living(StubNode.Script writes) {
    return (exchange, request) ->
        (request.target().equals("/healthz") ? ACCEPT : writes).answer(exchange, request);
  }

  private static ClientBuilder client(StubNode... nodes) {
    return new ClientBuilder(Arrays.stream(nodes).map(StubNode::url).toList());
  }

  private static WriteResult write(Gridfold client) {
    return client.write("speed", "text/csv", BATCH, Map.of());
  }
}
