package io.gridfold.cli.limits;

import static io.gridfold.cli.limits.Extremes.CSV;
import static io.gridfold.cli.limits.Extremes.DAYS;
import static io.gridfold.cli.limits.Extremes.HEADER;
import static io.gridfold.cli.limits.Extremes.TILED;
import static io.gridfold.cli.limits.Extremes.join;
import static io.gridfold.cli.limits.Extremes.row;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.cli.fixture.Gridfold;
import io.gridfold.cli.fixture.TestCluster;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Takes the smallest nodes to each stated limit: one request at a time, all at once, and from
 * clients that give up. Nothing here rests on speed, since a request may always be put off.
 */
class LimitsIT {
  private static final int NODES = 3;
  private static final int DATASETS = 1000;

  /** A little more than a node of 512m takes, of which half may be watches. */
  private static final int CONNECTIONS = 3000;

  /** Loaded classes, each thread's buffers, the Raft log, and the table of remembered totals. */
  private static final long KEPT_BYTES = 16 << 20;

  /** Each holds a part of some share of the heap for as long as it lives. */
  private static final List<String> HOLDERS =
      List.of(
          "http.exchange.Exchange",
          "http.query.Watch",
          "query.QueryGateway$Admitted",
          "query.Scatter",
          "tile.read.Aggregator$Job",
          "tile.read.Pinned");

  private final long now = System.currentTimeMillis();
  @AutoClose private TestCluster cluster;

  private interface Step {
    void run(int number) throws Exception;
  }

  @Test
  void noNodeExitsAndEachGivesEverythingBack(@TempDir Path dir) throws Exception {
    // What is held softly goes before memory runs out, so it is not live.
    var options = Map.of("GRIDFOLD_JAVA_OPTS", "-XX:SoftRefLRUPolicyMSPerMB=0");
    cluster = TestCluster.start(dir, NODES, options);
    var before = new ArrayList<LiveHeap>();
    for (int node = 0; node < NODES; node++) {
      before.add(LiveHeap.of(cluster.process(node)));
    }
    makeDatasetsAndTiles();
    var asks = new ArrayList<>(Extremes.writes(now));
    asks.addAll(Extremes.queries());
    for (int at = 0; at < asks.size(); at++) {
      insist(at, asks.get(at));
    }
    for (Ask ask : Extremes.longSearches()) {
      tryOnce(0, ask);
      asks.add(ask);
    }
    inParallel(NODES * asks.size(), NODES * asks.size(), at -> tryOnce(at, asks.get(at / NODES)));
    inParallel(NODES * asks.size(), 12, at -> giveUp(at, asks.get(at / NODES)));
    fillTheConnections(asks);

    assertEquals(DAYS * 1025, count());
    inParallel(DATASETS, 16, this::delete);
    for (int node = 0; node < NODES; node++) {
      awaitEverythingBack(node, before.get(node));
    }
  }

  private static String path(int dataset) {
    return switch (dataset) {
      case 0 -> TILED;
      case 1 -> "/v1/datasets/bulk";
      default -> "/v1/datasets/d%063d".formatted(dataset);
    };
  }

  /** Lengthening a retention gives the uncovered times a tile of their own. */
  private void makeDatasetsAndTiles() throws Exception {
    insist(0, Ask.of("a dataset", 200, "PUT " + TILED + "?retention=1d"));
    for (int day = 0; day < DAYS; day++) {
      String retention = "{\"retention\":\"" + (day + 1) + "d\"}";
      insist(0, Ask.of("a tile", 200, "PUT " + TILED + "/retention", Extremes.JSON, retention));
    }
    inParallel(
        DAYS,
        4,
        day -> {
          String rows = join(1024, "", at -> row("s" + at, Extremes.dayOf(now, day), at));
          insist(day, Ask.of("a day", 200, "POST " + TILED + "/readings", CSV, HEADER + rows));
        });
    insist(0, Extremes.lateRows(now));
    inParallel(
        DATASETS - 1,
        16,
        at -> {
          String rows = HEADER + row("a", now, at);
          insist(at, Ask.of("a first row", 200, "POST " + path(at + 1) + "/readings", CSV, rows));
        });
    insist(0, Ask.of("a dataset too many", 400, "PUT " + path(DATASETS)));
    Gridfold.await(
        "the tiles",
        () ->
            cluster
                .get(0, "/v1/status")
                .body()
                .matches("(?s).*\"tile_count\":1[1-9][0-9]{2}\\D.*"));
  }

  /** Each deletion outdates the admin cut that the others have named. */
  private void delete(int dataset) throws Exception {
    var seen = new AtomicReference<>("0");
    Gridfold.await(
        "a deletion",
        () -> {
          Ask.Reply reply;
          do {
            String header = "Gridfold-Admin-Cut: " + seen.get() + "\r\n";
            reply =
                tryOnce(
                    dataset,
                    Ask.of("a deletion", 200, "DELETE " + path(dataset), header, new byte[0]));
            cluster
                .get(dataset % NODES, "/healthz")
                .headers()
                .firstValue("Gridfold-Admin-Cut")
                .ifPresent(seen::set);
          } while (reply.status() == 409);
          return !reply.isPassing();
        });
  }

  private long count() throws Exception {
    String reply = insist(0, Ask.of("a count", 200, "GET " + TILED + "/aggregate")).start();
    return Long.parseLong(reply.replaceAll("(?s).*\"count\":([0-9]+).*", "$1"));
  }

  private String url(int number) {
    return cluster.url(number % NODES);
  }

  private Ask.Reply tryOnce(int number, Ask ask) throws IOException {
    assertAllRun();
    Ask.Reply reply = ask.send(url(number));
    // An attempt that was left in doubt may have deleted the dataset, or another came first.
    boolean overtaken =
        (reply.status() == 404 || reply.status() == 409) && ask.head().startsWith("DELETE");
    assertTrue(
        reply.status() == ask.expected() || reply.isPassing() || overtaken, ask + ": " + reply);
    return reply;
  }

  private Ask.Reply insist(int number, Ask ask) throws Exception {
    var reply = new AtomicReference<Ask.Reply>();
    Gridfold.await(
        ask.what(),
        () -> {
          reply.set(tryOnce(number, ask));
          return !reply.get().isPassing();
        });
    return reply.get();
  }

  /** Within the body, just after it, or once the reply has begun. */
  private void giveUp(int number, Ask ask) throws Exception {
    for (int stage = 0; stage < 3; stage++) {
      try (Socket socket = ask.open(url(number), "", ask.body().length / (stage == 0 ? 2 : 1))) {
        if (stage == 2) {
          Ask.statusOn(socket);
        } else {
          Thread.sleep(100);
        }
        socket.setSoLinger(true, 0);
      } catch (SocketException _) {
        // The node gave up first.
      }
    }
  }

  /** With watches that nobody reads and heads that are as long as can be, beside every request. */
  private void fillTheConnections(List<Ask> asks) throws Exception {
    List<Ask> kinds =
        List.of(
            Ask.of("a quick watch", 200, "GET " + path(1) + "/watch?window=1m&step=10ms"),
            Extremes.longestHead("watch?window=1h&"),
            Ask.of("a watch", 200, "GET " + path(2) + "/watch?window=1h"),
            Ask.of("a script", 200, "GET /page/leaflet.js"),
            Ask.of("an export", 200, "GET " + path(1) + "/readings"),
            Extremes.longestHead("aggregate?from=now-1h&"));
    var crowd = new ArrayList<Socket>();
    try {
      for (int at = 0; at < CONNECTIONS; at++) {
        try {
          crowd.add(kinds.get(at % kinds.size()).open(url(0), "", 0));
        } catch (SocketException _) {
          // It was closed to make room.
        }
      }
      inParallel(asks.size(), 8, at -> tryOnce(0, asks.get(at)));
    } finally {
      for (Socket socket : crowd) {
        socket.close();
      }
    }
  }

  private void awaitEverythingBack(int node, LiveHeap before) throws Exception {
    var holders = new ArrayList<Class<?>>();
    for (String name : HOLDERS) {
      holders.add(Class.forName("io.gridfold." + name));
    }
    Gridfold.await(
        "node " + node + " to give everything back",
        () -> {
          assertAllRun();
          List<String> held =
              cluster
                  .get(node, "/metrics")
                  .body()
                  .lines()
                  .filter(line ->
                      line.matches(
                          "gridfold_(http_memory_bytes|http_watches|unsealed_bytes|buffer_bytes) .*"))
                  .filter(line -> !line.endsWith(" 0.0"))
                  .toList();
          // A full collection stops the node for a moment.
          Thread.sleep(1000);
          LiveHeap heap = LiveHeap.of(cluster.process(node));
          var left = holders.stream().filter(type -> heap.instances(type) > 0).toList();
          if (!held.isEmpty() || !left.isEmpty() || heap.bytes() > before.bytes() + KEPT_BYTES) {
            throw new IOException(
                held + " " + left + " began with " + before.bytes() + "\n" + heap);
          }
          return true;
        });
    String log = Files.readString(cluster.log(node));
    assertFalse(log.contains("OutOf") || log.contains(" ERROR "), log);
  }

  private void assertAllRun() throws IOException {
    for (int node = 0; node < NODES; node++) {
      if (!cluster.process(node).isAlive()) {
        throw new AssertionError("a node has exited:\n" + Files.readString(cluster.log(node)));
      }
    }
  }

  private static void inParallel(int count, int threads, Step step) throws Exception {
    var pool = Executors.newFixedThreadPool(threads);
    try {
      var running = new ArrayList<Future<?>>();
      for (int at = 0; at < count; at++) {
        int number = at;
        running.add(
            pool.submit(() -> {
              step.run(number);
              return true;
            }));
      }
      for (Future<?> one : running) {
        one.get();
      }
    } finally {
      pool.shutdownNow();
    }
  }
}
