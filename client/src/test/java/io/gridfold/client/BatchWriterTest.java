package io.gridfold.client;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.net.httpserver.HttpExchange;
import io.gridfold.client.BatchWriter.Settings;
import io.gridfold.client.RejectedReadingsException.Rejection;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * The node here refuses a latitude over 90 and a body over 1 MiB, and expires times below 1,000 ms.
 */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class BatchWriterTest {
  private static final Instant RECENT = Instant.ofEpochMilli(5000);

  private final Set<String> stored = ConcurrentHashMap.newKeySet();
  private final CountDownLatch arrived = new CountDownLatch(1);
  private volatile CountDownLatch gate = new CountDownLatch(0);
  private volatile boolean namesErasedRows;
  private StubNode node;
  private Gridfold client;

  @BeforeEach
  void start() throws IOException {
    node = new StubNode(this::store);
    client = Gridfold.at(List.of(node.url())).build();
  }

  @AfterEach
  void stop() {
    node.close();
  }

  @Test
  void byDefaultTheFlushReportsABadReadingAndTheOthersAreStored() {
    try (BatchWriter writer = client.writer("speed")) {
      writer.add(bad(0));
      IntStream.range(0, 30_000).forEach(n -> writer.add(good(n)));
      var report = assertThrows(RejectedReadingsException.class, writer::flush);
      assertEquals(List.of(new Rejection(bad(0), "off the map")), report.rejections());
      assertEquals(400, report.status());
      assertEquals(30_000, stored.size());
      writer.add(good(30_000));
    }
    assertEquals(30_001, stored.size());
  }

  @Test
  void exactlyTheBadAndTheExpiredReadingsAreReported() {
    var expected = new ArrayList<Reading>();
    BatchWriter writer = client.writer("speed", lingering(1000, 1));
    for (int n = 0; n < 250; n++) {
      var expired = new Reading("old-" + n, Instant.ofEpochMilli(999 - n), 1, 1, 1);
      var older = new Reading("bad-" + n, Instant.EPOCH, 91, 1, 1);
      expected.addAll(List.of(expired, older));
      List.of(expired, good(n), older).forEach(writer::add);
    }
    var report = assertThrows(RejectedReadingsException.class, writer::close);
    assertEquals(500, report.count());
    assertEquals(
        Set.copyOf(expected),
        report.rejections().stream().map(Rejection::reading).collect(Collectors.toSet()));
    assertEquals(250, stored.size());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void exactlyTheErasedReadingsAreReportedAmongAllOtherKinds(boolean byOlderNode) {
    namesErasedRows = !byOlderNode;
    var random = new Random(7);
    var expected = new HashMap<Reading, String>();
    var reported = new ConcurrentHashMap<Reading, String>();
    try (BatchWriter writer =
        client.writer("speed", lingering(100, 2).withOnRejected(reported::put))) {
      for (int n = 0; n < 400; n++) {
        // The last batch has nothing to store.
        int kind = random.nextInt(n < 300 ? 20 : 3);
        Reading one =
            switch (kind) {
              case 0 -> new Reading("erased-" + n, RECENT.minusMillis(n), 1, 1, 1);
              case 1 -> new Reading("old-" + n, Instant.ofEpochMilli(n), 1, 1, 1);
              case 2 -> bad(n);
              default -> good(n);
            };
        if (kind < 3) {
          expected.put(
              one,
              List.of("it matches an erasure", "it is past the dataset's retention", "off the map")
                  .get(kind));
        }
        writer.add(one);
      }
    }
    assertEquals(expected, reported);
    assertEquals(400 - expected.size(), stored.size());
    assertTrue(byOlderNode || node.seen.size() == 4, node.seen.size() + " requests");
  }

  @Test
  void aListenerMayAddAMendedReadingButNotFlush() {
    var writer = new AtomicReference<BatchWriter>();
    writer.set(
        client.writer(
            "speed",
            lingering(2, 1)
                .withOnRejected((reading, why) -> {
                  assertThrows(IllegalStateException.class, writer.get()::flush);
                  writer.get().add(new Reading(reading.sensor(), RECENT, 1, 1, 1));
                })));
    IntStream.range(0, 9).forEach(n -> writer.get().add(bad(n)));
    writer.get().close();
    assertEquals(9, stored.size());
  }

  @Test
  void anInterruptedCloseDropsNothing() {
    gate = new CountDownLatch(1);
    BatchWriter writer = client.writer("speed", lingering(1000, 8));
    IntStream.range(0, 300).forEach(n -> writer.add(good(n)));
    Thread.currentThread().interrupt();
    assertThrows(GridfoldException.class, writer::close);
    assertTrue(Thread.interrupted());
    gate.countDown();
    writer.close();
    assertEquals(300, stored.size());
  }

  @Test
  void aBlockedAddEndsOnAnInterrupt() throws InterruptedException {
    gate = new CountDownLatch(1);
    var settings = new Settings(50, Duration.ofMillis(1), 1, (reading, why) -> {});
    BatchWriter writer = client.writer("speed", settings);
    writer.add(good(0));
    arrived.await();
    var thrown = new CompletableFuture<GridfoldException>();
    var feed =
        new Thread(() ->
            thrown.complete(
                assertThrows(
                    GridfoldException.class,
                    () -> IntStream.range(1, 100).forEach(n -> writer.add(good(n))))));
    feed.start();
    while (feed.getState() != Thread.State.WAITING) {
      Thread.sleep(1);
    }
    feed.interrupt();
    assertInstanceOf(InterruptedException.class, thrown.join().getCause());
    gate.countDown();
    writer.close();
    assertEquals(51, stored.size());
  }

  @Test
  void anAddThatIsInterruptedBesideAFlushIsStillSent() throws InterruptedException {
    gate = new CountDownLatch(1);
    BatchWriter writer = client.writer("speed", lingering(1000, 1));
    writer.add(good(0));
    var flush = inAnotherThread(() -> rejectedAtFlush(writer));
    arrived.await();
    Thread.currentThread().interrupt();
    assertThrows(GridfoldException.class, () -> writer.add(good(1)));
    assertTrue(Thread.interrupted());
    gate.countDown();
    assertEquals(List.of(), flush.join());
    writer.close();
    assertEquals(Set.of("good-0", "good-1"), stored);
  }

  @Test
  void aBatchThatIsTooLargeGoesInParts() {
    Reading huge = withTags(good(-1), 30_000);
    BatchWriter writer = client.writer("speed", lingering(1000, 1));
    IntStream.range(0, 900).forEach(n -> writer.add(withTags(good(n), 50)));
    writer.add(huge);
    writer.add(bad(0));
    assertEquals(List.of(huge, bad(0)), rejectedAtFlush(writer));
    writer.close();
    assertEquals(900, stored.size());
  }

  @Test
  void noTagSpoilsTheBodyOrIsCutToAnotherValue() {
    try (BatchWriter writer = client.writer("speed")) {
      writer.add(
          good(0)
              .tag("\ud83d", "a")
              .tag("x".repeat(64) + "\ud83d\ude97", "b")
              .tag("heading", " ".repeat(63) + "273"));
    }
    JsonNode row = JsonMapper.shared().readTree(node.seen.get(0).body()).get(0);
    assertEquals(
        Set.of("sensor", "time", "lat", "lon", "value", "heading"),
        Set.copyOf(row.propertyNames()));
    assertEquals("27\u2026", row.get("heading").asString().strip());
  }

  @Test
  void aNullIsRefusedAtOnceAndAlone() {
    try (BatchWriter writer = client.writer("speed")) {
      writer.add(good(0));
      assertThrows(NullPointerException.class, () -> writer.add(null));
      assertThrows(NullPointerException.class, () -> writer.add(new Reading("a", null, 1, 1, 1)));
      assertThrows(
          NullPointerException.class, () -> writer.add(new Reading(null, RECENT, 1, 1, 1)));
    }
    assertEquals(1, stored.size());
  }

  @Test
  void afterABatchFailsForGoodEveryCallThrows() throws IOException {
    try (var refusing = new StubNode(StubNode.reply(403, "{}"))) {
      BatchWriter writer = Gridfold.at(List.of(refusing.url())).build().writer("speed");
      writer.add(good(0));
      for (Runnable call :
          List.<Runnable>of(
              writer::flush, () -> writer.add(good(1)), writer::close, writer::close)) {
        assertEquals(403, assertThrows(GridfoldException.class, call::run).status());
      }
    }
  }

  /** The listener holds one batch, which the node has stored, until the other has failed. */
  @Test
  void aBatchThatEndsWellAfterAnotherHasFailedDoesNotHideThat() throws Exception {
    var listening = new CompletableFuture<Thread>();
    var failed = new CompletableFuture<Void>();
    StubNode.Script refusingOne =
        (exchange, request) -> {
          if (request.body().contains(good(0).sensor())) {
            listening.join();
            StubNode.reply(403, "{}").answer(exchange, request);
          } else {
            store(exchange, request);
          }
        };
    Settings settings =
        lingering(2, 2)
            .withOnRejected((reading, why) -> {
              listening.complete(Thread.currentThread());
              failed.join();
            });
    try (var refusing = new StubNode(refusingOne)) {
      BatchWriter writer = Gridfold.at(List.of(refusing.url())).build().writer("speed", settings);
      assertThrows(
          GridfoldException.class,
          () -> {
            List.of(good(2), bad(3), good(0), good(1)).forEach(writer::add);
            writer.flush();
          });
      failed.complete(null);
      // A failed writer's threads end with their batches.
      listening.join().join();
      assertEquals(403, assertThrows(GridfoldException.class, writer::close).status());
    }
  }

  @Test
  void eachOfManyThreadsFindsItsReadingsStoredAfterItsFlush() {
    try (BatchWriter writer = client.writer("speed", lingering(7, 3))) {
      IntStream.range(0, 8)
          .mapToObj(thread ->
              CompletableFuture.runAsync(
                  () -> {
                    for (int n = thread * 100; n < thread * 100 + 100; n++) {
                      writer.add(good(n));
                      if (n % 33 == 0) {
                        writer.flush();
                        assertTrue(stored.contains(good(n).sensor()));
                      }
                    }
                  },
                  task -> new Thread(task).start()))
          .toList()
          .forEach(CompletableFuture::join);
    }
    assertEquals(800, stored.size());
  }

  @Test
  void aThreadLearnsOfItsRejectedReadingThoughAnotherFlushedFirst() {
    try (BatchWriter writer = client.writer("speed")) {
      writer.add(bad(0));
      assertEquals(List.of(bad(0)), inAnotherThread(() -> rejectedAtFlush(writer)).join());
      assertEquals(List.of(), inAnotherThread(() -> rejectedAtFlush(writer)).join());
      writer.add(bad(1));
      assertEquals(List.of(bad(0), bad(1)), rejectedAtFlush(writer));
      assertEquals(List.of(), rejectedAtFlush(writer));
    }
  }

  @Test
  void aMendedReadingBelongsToTheThreadThatAddedTheBadOne() {
    var writer = new AtomicReference<BatchWriter>();
    Settings mendingBadly =
        Settings.DEFAULTS.withOnRejected((reading, why) -> {
          if (reading.equals(bad(1))) {
            throw new IllegalStateException(why);
          }
          writer.get().add(bad(1));
        });
    writer.set(client.writer("speed", mendingBadly));
    writer.get().add(bad(0));
    assertEquals(List.of(bad(1)), inAnotherThread(() -> rejectedAtFlush(writer.get())).join());
    assertEquals(List.of(bad(1)), rejectedAtFlush(writer.get()));
    writer.get().close();
  }

  @Test
  void everyFlushThatWaitedForARejectedReadingThrows() throws InterruptedException {
    gate = new CountDownLatch(1);
    BatchWriter writer = client.writer("speed", lingering(1000, 1));
    writer.add(bad(0));
    var flushes = new ArrayList<CompletableFuture<List<Reading>>>();
    for (int n = 0; n < 3; n++) {
      var thread = new CompletableFuture<Thread>();
      flushes.add(
          inAnotherThread(() -> {
            thread.complete(Thread.currentThread());
            return rejectedAtFlush(writer);
          }));
      while (thread.join().getState() != Thread.State.WAITING) {
        Thread.sleep(1);
      }
    }
    gate.countDown();
    flushes.forEach(flush -> assertEquals(List.of(bad(0)), flush.join()));
    assertEquals(1, assertThrows(RejectedReadingsException.class, writer::close).count());
  }

  /** A listener in Kotlin or Scala may throw one. */
  @Test
  @Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aListenersCheckedExceptionIsReportedLikeAnyOther() {
    var full = new IOException("disk full");
    Settings settings = Settings.DEFAULTS.withOnRejected((reading, why) -> raise(full));
    try (BatchWriter writer = client.writer("speed", settings)) {
      writer.add(bad(0));
      assertEquals(full, assertThrows(RejectedReadingsException.class, writer::flush).getCause());
      writer.add(good(0));
    }
    assertEquals(1, stored.size());
  }

  @Test
  @Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aCheckedExceptionOfOnRetryFailsTheWriter() throws IOException {
    var full = new IOException("disk full");
    try (var busy = new StubNode(StubNode.reply(503, "{}"))) {
      BatchWriter writer =
          Gridfold.at(List.of(busy.url())).onRetry(failure -> raise(full)).build().writer("speed");
      var failure =
          assertThrows(
              GridfoldException.class,
              () -> {
                writer.add(good(0));
                writer.close();
              });
      assertEquals(full, failure.getCause());
    }
  }

  @SuppressWarnings("unchecked")
  private static <T extends Throwable> void raise(Throwable thrown) throws T {
    throw (T) thrown;
  }

  private static <T> CompletableFuture<T> inAnotherThread(Supplier<T> work) {
    return CompletableFuture.supplyAsync(work, task -> new Thread(task).start());
  }

  private static List<Reading> rejectedAtFlush(BatchWriter writer) {
    try {
      writer.flush();
      return List.of();
    } catch (RejectedReadingsException e) {
      assertEquals(e.rejections().size(), e.count());
      return e.rejections().stream().map(Rejection::reading).toList();
    }
  }

  private static Settings lingering(int batchRows, int maxInFlight) {
    return new Settings(batchRows, Duration.ofDays(1), maxInFlight, Settings.DEFAULTS.onRejected());
  }

  private static Reading good(int n) {
    return new Reading("good-" + n, RECENT, 1, 1, n);
  }

  private static Reading withTags(Reading plain, int count) {
    var tags =
        IntStream.range(0, count)
            .boxed()
            .collect(Collectors.toMap(n -> "attribute" + n, n -> "x".repeat(30)));
    return new Reading(plain.sensor(), plain.time(), plain.lat(), plain.lon(), plain.value(), tags);
  }

  private static Reading bad(int n) {
    return new Reading("bad-" + n, RECENT, 91, 1, n);
  }

  private void store(HttpExchange exchange, StubNode.Seen request)
      throws IOException, InterruptedException {
    arrived.countDown();
    gate.await();
    if (request.body().length() > 1 << 20) {
      StubNode.reply(413, "{}").answer(exchange, request);
      return;
    }
    var errors = new ArrayList<String>();
    int line = 0;
    int expired = 0;
    var erased = new BitSet();
    for (JsonNode row : JsonMapper.shared().readTree(request.body())) {
      line++;
      if (row.get("lat").asDouble() > 90) {
        errors.add("{'line':" + line + ",'message':'off the map'}");
      } else if (row.get("time").asLong() < 1000) {
        expired++;
      } else if (row.get("sensor").asString().startsWith("erased")) {
        erased.set(line - 1 - errors.size());
      } else {
        stored.add(row.get("sensor").asString());
      }
    }
    String reply =
        "{'accepted':%d,'cut':1,'expired':%d,'erased':%d,'erased_rows':'%s','rejected':%d,'errors':%s}"
            .formatted(
                line - expired - erased.cardinality() - errors.size(),
                expired,
                erased.cardinality(),
                namesErasedRows ? Base64.getEncoder().encodeToString(erased.toByteArray()) : "",
                errors.size(),
                errors.subList(0, Math.min(100, errors.size())));
    StubNode.reply(200, reply).answer(exchange, request);
  }
}
