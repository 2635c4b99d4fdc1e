package io.gridfold.store;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.env.DamagedFileException;
import io.gridfold.reading.Box;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;

/** A store whose background work runs only when asked, beside the set that it should hold. */
final class Rig {
  final Random random;
  final MemoryDisk disk = new MemoryDisk();
  final Counters counters = new Counters();
  final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
  final List<DamagedFileException> damage = new ArrayList<>();
  final Set<Reading> held = new LinkedHashSet<>();
  final Feed feed;
  private final StoreSettings settings;
  Stores stores;
  TileStore store;
  long cut;
  long nowNanos;

  Rig(StoreSettings settings, Feed.Kind kind, long seed) {
    this.settings = settings;
    random = new Random(seed);
    feed = new Feed(kind, random);
    restart();
    store = stores.create("tile", damage::add);
  }

  /** Forgets all that was in memory. */
  void restart() {
    tasks.clear();
    stores = new NodeStores(disk, tasks::add, tasks::add, () -> nowNanos, counters, settings);
  }

  TileVersion add(int count) {
    return add(feed.next(count));
  }

  TileVersion add(List<Reading> readings) {
    int half = random.nextInt(readings.size() + 1);
    cut += random.nextInt(3);
    held.addAll(readings);
    return store.add(
        cut,
        half == 0
            ? List.of(Reading.rows(readings))
            : List.of(
                Reading.rows(readings.subList(0, half)),
                Reading.rows(readings.subList(half, readings.size()))));
  }

  void work(int steps) {
    for (int step = 0; step < steps && !tasks.isEmpty(); step++) {
      tasks.poll().run();
    }
  }

  void settle() {
    work(100_000);
    assertEquals(0, tasks.size(), "background work must come to an end");
  }

  Checkpoint checkpoint() {
    var future = store.checkpoint();
    settle();
    return future.resultNow();
  }

  /** Adds, folds, seals and compacts in random order. */
  void grow(int adds, int mostRows) {
    for (int i = 0; i < adds; i++) {
      add(random.nextInt(mostRows + 1));
      if (random.nextInt(4) == 0) {
        store.foldTail();
      }
      work(random.nextInt(3));
      if (random.nextInt(8) == 0) {
        checkpoint();
      }
    }
  }

  void verify() {
    assertEquals(held.size(), store.size().rows());
    BruteForce.verify(store.current(), held, Box.ALL, random);
  }

  /** Takes a scrub so many bytes further. */
  void scrub(Scrub scrub, long bytes) {
    var step = store.scrub(scrub, bytes);
    settle();
    assertTrue(step.isDone());
  }
}
