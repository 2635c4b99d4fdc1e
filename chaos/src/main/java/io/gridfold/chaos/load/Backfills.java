package io.gridfold.chaos.load;

import io.gridfold.chaos.fleet.Box;
import io.gridfold.chaos.fleet.Fleet;
import io.gridfold.chaos.history.Query;
import io.gridfold.chaos.history.Query.Kind;
import java.util.SplittableRandom;
import java.util.concurrent.locks.ReentrantLock;

/**
 * The clients of a dataset whose retention is shortened, lengthened and lifted while old readings
 * are written to it, and written again. Its retentions are whole days, so its horizon stands still
 * between two changes, and the checker knows exactly what each dropped. Any thread may call it.
 */
final class Backfills {
  static final String DATASET = "chaos-backfilled";
  private static final int DAY_SECONDS = 86_400;
  private static final int MOST_DAYS = 3;

  private final Writers writers;
  private final Readers readers;
  private final Operator operator;
  private final ReentrantLock changing = new ReentrantLock();
  private volatile int wantedDays = 1;

  Backfills(Writers writers, Readers readers, Operator operator) {
    this.writers = writers;
    this.readers = readers;
    this.operator = operator;
  }

  /** Some batches lie across a horizon, and most on one side of it. */
  void write(SplittableRandom random) {
    long ageMs =
        random.nextInt(10) == 0
            ? random.nextLong(1, MOST_DAYS + 1) * DAY_SECONDS * 1_000L
                + random.nextInt(-2_000, 2_000)
            : random.nextLong((MOST_DAYS + 1L) * DAY_SECONDS * 1_000L);
    writers.backfill(DATASET, ageMs, random);
  }

  void read(Target node, SplittableRandom random) {
    switch (random.nextInt(4)) {
      case 0 -> readers.ask(node, Query.of(Kind.AGGREGATE, DATASET, Box.WORLD, 0, Query.OPEN));
      case 1 -> readers.export(node, Query.of(Kind.EXPORT, DATASET, Box.WORLD, 0, Query.OPEN));
      default -> readers.export(node, Query.of(Kind.EXPORT, DATASET, Fleet.BEACONS, 0, Query.OPEN));
    }
  }

  /** One change at a time, between two listings. One that fails is the next to be sent. */
  void changeRetention(Target node, SplittableRandom random) {
    if (!changing.tryLock()) {
      return;
    }
    try {
      if (readers.list(node) && operator.retain(node, DATASET, wantedDays * DAY_SECONDS)) {
        wantedDays = random.nextInt(MOST_DAYS + 1);
        readers.list(node);
      }
    } finally {
      changing.unlock();
    }
  }
}
