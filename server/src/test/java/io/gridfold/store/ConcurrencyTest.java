package io.gridfold.store;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.reading.Box;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Phaser;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;

/** One writer, readers, checkpoints and background work, each on real threads. */
class ConcurrencyTest {
  private record Published(TileVersion version, int rows) {}

  @Test
  void versionsAndCheckpointsAreWholeWhileEverythingRuns() throws Exception {
    var feed = new Feed(Feed.Kind.TRAFFIC, new Random(1));
    var batches = new ArrayList<List<Reading>>();
    var distinct = new LinkedHashSet<Reading>();
    int[] rowsAtCut = new int[1501];
    for (int cut = 1; cut < rowsAtCut.length; cut++) {
      batches.add(feed.next(cut % 16));
      distinct.addAll(batches.getLast());
      rowsAtCut[cut] = distinct.size();
    }
    List<Reading> inOrder = List.copyOf(distinct);
    var failures = new ConcurrentLinkedQueue<Throwable>();
    var unfinished = new Phaser(1);
    try (var pool = Executors.newCachedThreadPool()) {
      Executor background =
          task -> {
            unfinished.register();
            var _ =
                CompletableFuture.runAsync(task, pool)
                    .whenComplete((_, e) -> note(e, failures))
                    .whenComplete((_, _) -> unfinished.arriveAndDeregister());
          };
      var settings = new StoreSettings(8, 16, 3, 256, 1024, 1000, 1 << 16, 1 << 24);
      var stores = new NodeStores(new MemoryDisk(), background, new Counters(), settings);
      TileStore store = stores.create("tile", failures::add);
      var newest = new AtomicReference<>(new Published(store.current(), 0));
      var writer =
          pool.submit(() -> {
            for (int cut = 1; cut < rowsAtCut.length; cut++) {
              TileVersion version = store.add(cut, List.of(Reading.rows(batches.get(cut - 1))));
              newest.set(new Published(version, rowsAtCut[cut]));
              LockSupport.parkNanos(200_000);
            }
          });
      Runnable reader =
          () -> {
            do {
              Published seen = newest.get();
              BruteForce.verify(
                  seen.version(), inOrder.subList(0, seen.rows()), Box.ALL, new Random(7));
            } while (!writer.isDone());
          };
      var readers = List.of(pool.submit(reader), pool.submit(reader));
      do {
        int addedBefore = newest.get().rows();
        Checkpoint checkpoint = store.checkpoint().get();
        int rows = rowsAtCut[(int) checkpoint.cut()];
        assertTrue(rows >= addedBefore);
        assertEquals(rows, store.size().sealedRows());
      } while (!writer.isDone());
      writer.get();
      for (var each : readers) {
        each.get();
      }
      BruteForce.verify(store.current(), inOrder, Box.ALL, new Random(2));
      store.close().get();
      // A job may queue itself once more after the store has closed.
      unfinished.arriveAndAwaitAdvance();
    }
    assertEquals(List.of(), List.copyOf(failures));
  }

  private static void note(Throwable failure, ConcurrentLinkedQueue<Throwable> failures) {
    if (failure != null) {
      failures.add(failure);
    }
  }
}
