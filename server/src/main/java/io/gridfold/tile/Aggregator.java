package io.gridfold.tile;

import io.gridfold.env.DamagedFileException;
import io.gridfold.env.NodeId;
import io.gridfold.env.Tuning;
import io.gridfold.ledger.Context;
import io.gridfold.reading.Buckets;
import io.gridfold.reading.Totals;
import io.gridfold.tile.TileMessage.Outcome;
import io.gridfold.tile.TileMessage.Read;
import io.gridfold.tile.TileMessage.Result;
import io.gridfold.tile.TileMessage.Results;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongConsumer;

/**
 * Computes totals off the main loop. A read that is large, or turns out to be, goes on in the heavy
 * pool one tile at a time, where it takes turns with other large ones and delays no small one.
 */
final class Aggregator {
  private static final int SMALL_BUCKETS = 256;
  private static final long SMALL_NANOS = 8 * Tuning.MILLIS;

  private final Context context;
  private final LongConsumer timer;

  /**
   * The large reads that are running, by id. Ids are random enough that nodes do not share them.
   */
  private final Map<Long, AtomicBoolean> cancelled = new ConcurrentHashMap<>();

  Aggregator(Context context) {
    this.context = context;
    timer =
        context
            .env()
            .meters()
            .timer("gridfold_tile_query_seconds", "Time to compute one tile's share of a query.");
  }

  void start(NodeId from, Read read, List<Pinned> shares) {
    var job = new Job(from, read, shares.iterator(), context.nowNanos() + Tuning.REQUEST_NANOS);
    if (read.parts().getFirst().count() > SMALL_BUCKETS) {
      job.goOnAsLarge();
    } else {
      context.env().foreground().execute(job::runSmall);
    }
  }

  void cancel(long read) {
    AtomicBoolean flag = cancelled.get(read);
    if (flag != null) {
      flag.set(true);
    }
  }

  private final class Job {
    private final NodeId from;
    private final Read read;
    private final Iterator<Pinned> shares;
    private final long deadlineNanos;

    Job(NodeId from, Read read, Iterator<Pinned> shares, long deadlineNanos) {
      this.from = from;
      this.read = read;
      this.shares = shares;
      this.deadlineNanos = deadlineNanos;
    }

    void runSmall() {
      long startedAtNanos = context.nowNanos();
      if (startedAtNanos - deadlineNanos > 0) {
        return;
      }
      var results = new ArrayList<Result>();
      do {
        results.add(compute(shares.next()));
      } while (shares.hasNext() && context.nowNanos() - startedAtNanos < SMALL_NANOS);
      context.peers().send(from, new Results(read.read(), results));
      if (shares.hasNext()) {
        goOnAsLarge();
      }
    }

    void goOnAsLarge() {
      AtomicBoolean flag = cancelled.computeIfAbsent(read.read(), _ -> new AtomicBoolean());
      context.env().heavy().execute(() -> runLarge(flag));
    }

    private void runLarge(AtomicBoolean flag) {
      if (flag.get() || !shares.hasNext() || context.nowNanos() - deadlineNanos > 0) {
        cancelled.remove(read.read());
        return;
      }
      context.peers().send(from, new Results(read.read(), List.of(compute(shares.next()))));
      context.env().heavy().execute(() -> runLarge(flag));
    }

    private Result compute(Pinned pinned) {
      long startedAtNanos = context.nowNanos();
      Buckets buckets = read.parts().get(pinned.share().part());
      var totals = new Totals(buckets.count());
      try {
        pinned.version().aggregate(pinned.share().clip(), buckets, totals);
      } catch (DamagedFileException damage) {
        context.loop().execute(() -> pinned.onDamage().accept(damage));
        return Result.of(pinned.share(), Outcome.ABSENT);
      }
      long nanos = context.nowNanos() - startedAtNanos;
      pinned.queryNanos().addAndGet(nanos);
      timer.accept(nanos);
      return new Result(pinned.share().number(), Outcome.DONE, totals.pack());
    }
  }
}
