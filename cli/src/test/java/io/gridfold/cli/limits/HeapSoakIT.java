package io.gridfold.cli.limits;

import static io.gridfold.cli.limits.Extremes.CSV;
import static io.gridfold.cli.limits.Extremes.HEADER;
import static io.gridfold.cli.limits.Extremes.join;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.cli.fixture.Gridfold;
import io.gridfold.cli.fixture.TestCluster;
import io.gridfold.env.HeapShare;
import io.gridfold.env.MemoryAccount;
import java.net.Socket;
import java.net.SocketException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Gives the smallest nodes the largest writes, a feed, unread exports and bursts of bad rows, all
 * at once, and compares what they hold with their account. Any request may be put off.
 */
class HeapSoakIT {
  private static final int NODES = 3;
  private static final Duration LENGTH = Duration.ofSeconds(60);
  private static final int TAGGED_DATASETS = 100;
  private static final int LARGEST_ROWS = 130_000;
  private static final int FEED_ROWS = 10_000;

  private final AtomicLong second = new AtomicLong(System.currentTimeMillis() / 1000);
  private final CountDownLatch over = new CountDownLatch(1);
  private final List<Future<?>> running = new ArrayList<>();
  private final Queue<Socket> unread = new ConcurrentLinkedQueue<>();
  private final Set<Batch> sent = ConcurrentHashMap.newKeySet();
  private final Set<Batch> confirmed = ConcurrentHashMap.newKeySet();

  @AutoClose("shutdownNow")
  private final ExecutorService clients = Executors.newCachedThreadPool();

  @AutoClose private TestCluster cluster;

  /**
   * Quick nodes let a fleet come round within a second. Its rows are then the same, and count once.
   */
  private record Batch(int fleet, long second) {}

  private interface Step {
    void run(int number) throws Exception;
  }

  @Test
  void theLiveHeapStaysWithinTheAccount(@TempDir Path dir) throws Exception {
    // What is held softly goes before memory runs out, so it is not live.
    cluster =
        TestCluster.start(
            dir, NODES, Map.of("GRIDFOLD_JAVA_OPTS", "-XX:SoftRefLRUPolicyMSPerMB=0"));
    String tags = "{\"class\":[" + join(127, ",", at -> "\"c%063d\"".formatted(at)) + "]}";
    for (int at = 0; at < TAGGED_DATASETS; at++) {
      insist(Ask.of("tags", 200, "PUT /v1/datasets/tagged" + at + "/tags", Extremes.JSON, tags));
    }
    insist(Ask.of("a dataset", 200, "PUT /v1/datasets/feed"));
    try {
      beginLoad();
      long endNanos = System.nanoTime() + LENGTH.toNanos();
      for (int look = 0; System.nanoTime() - endNanos < 0; look++) {
        Thread.sleep(1_000);
        assertAllRun();
        LiveHeap heap = LiveHeap.of(cluster.process(look % NODES));
        assertTrue(
            heap.bytes() <= accountedBytes(), "the account has " + accountedBytes() + "\n" + heap);
      }
    } finally {
      over.countDown();
    }
    for (Future<?> client : running) {
      client.get();
    }
    for (Socket socket : unread) {
      socket.close();
    }
    String reply = insist(Ask.of("a count", 200, "GET /v1/datasets/feed/aggregate")).start();
    long count = Long.parseLong(reply.replaceAll("(?s).*\"count\":([0-9]+).*", "$1"));
    long confirmedRows = (long) confirmed.size() * FEED_ROWS;
    long sentRows = (long) sent.size() * FEED_ROWS;
    assertTrue(
        count >= confirmedRows && count <= sentRows,
        "%d rows were sent and %d confirmed: %s".formatted(sentRows, confirmedRows, reply));
    assertAllRun();
  }

  /**
   * The heap, less the shares of queries, since none runs, and half the reserve, for the collector.
   */
  private static long accountedBytes() {
    var account = new MemoryAccount(512);
    return (account.heapMib() << 20)
        - account.reserveBytes() / 2
        - Stream.of(
                HeapShare.PIECES,
                HeapShare.OPEN_QUERIES,
                HeapShare.WAITING_SEARCHES,
                HeapShare.REMEMBERED_TOTALS)
            .mapToLong(share -> share.of(account.memoryBytes()))
            .sum();
  }

  private void beginLoad() {
    var random = new Random(1);
    String largest = fleet(LARGEST_ROWS, random);
    List<String> fleets = Stream.generate(() -> fleet(FEED_ROWS, random)).limit(8).toList();
    for (int each = 0; each < NODES; each++) {
      int node = each;
      repeat(100, at -> tryOnce(node, write("large" + at / 4, largest, second.incrementAndGet())));
    }
    repeat(
        100,
        at -> {
          var batch = new Batch(at % fleets.size(), System.currentTimeMillis() / 1000);
          sent.add(batch);
          if (!tryOnce(at, write("feed", fleets.get(batch.fleet()), batch.second())).isPassing()) {
            confirmed.add(batch);
          }
        });
    repeat(1_000, this::leaveAnExportUnread);
    Ask bad =
        Ask.of(
            "a bad row",
            400,
            "POST /v1/datasets/tagged0/readings",
            CSV,
            HEADER + "car,2026-01-05T08:00:00Z,95,13.4,1\n");
    Ask list = Ask.of("the datasets", 200, "GET /v1/datasets");
    for (int client = 0; client < 100; client++) {
      Ask ask = client % 10 == 0 ? list : bad;
      repeat(10_000, at -> tryOnce(at, ask));
    }
  }

  /** A row for each sensor, with the longest ids. Its time lacks the seconds. */
  private static String fleet(int sensors, Random random) {
    return join(
        sensors,
        "",
        at ->
            "%016x%016x%016x%016x,@%03d,52.%05d,13.%05d,%d\n"
                .formatted(
                    random.nextLong(),
                    random.nextLong(),
                    random.nextLong(),
                    random.nextLong(),
                    at % 1000,
                    random.nextInt(100_000),
                    random.nextInt(100_000),
                    at % 200));
  }

  private static Ask write(String dataset, String fleet, long seconds) {
    return Ask.of(
        "a write to " + dataset,
        200,
        "POST /v1/datasets/" + dataset + "/readings",
        CSV,
        HEADER + fleet.replace("@", "" + seconds));
  }

  private void leaveAnExportUnread(int number) throws Exception {
    try {
      unread.add(
          Ask.of("an export", 200, "GET /v1/datasets/feed/readings")
              .open(cluster.url(number % NODES), "", 0));
    } catch (SocketException _) {
      // The node has turned it away.
    }
  }

  private void repeat(long pauseMillis, Step step) {
    running.add(
        clients.submit(() -> {
          int number = 0;
          do {
            step.run(number++);
          } while (!over.await(pauseMillis, TimeUnit.MILLISECONDS));
          return true;
        }));
  }

  private Ask.Reply tryOnce(int number, Ask ask) throws Exception {
    Ask.Reply reply = ask.send(cluster.url(number % NODES));
    assertTrue(reply.status() == ask.expected() || reply.isPassing(), ask + ": " + reply);
    return reply;
  }

  private Ask.Reply insist(Ask ask) throws Exception {
    var replies = new ArrayList<Ask.Reply>();
    Gridfold.await(
        ask.what(),
        () -> {
          assertAllRun();
          replies.add(tryOnce(0, ask));
          return !replies.getLast().isPassing();
        });
    return replies.getLast();
  }

  private void assertAllRun() throws Exception {
    for (int node = 0; node < NODES; node++) {
      String log = Files.readString(cluster.log(node));
      assertFalse(!cluster.process(node).isAlive() || log.contains("OutOf"), log);
    }
  }
}
