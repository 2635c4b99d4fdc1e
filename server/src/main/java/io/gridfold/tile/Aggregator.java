package io.gridfold.tile;

import io.gridfold.env.DamagedFileException;
import io.gridfold.env.NodeId;
import io.gridfold.env.Tuning;
import io.gridfold.ledger.Context;
import io.gridfold.ledger.NodeInfo;
import io.gridfold.reading.Buckets;
import io.gridfold.reading.Totals;
import io.gridfold.tile.TileMessage.Outcome;
import io.gridfold.tile.TileMessage.Read;
import io.gridfold.tile.TileMessage.Result;
import io.gridfold.tile.TileMessage.Results;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongConsumer;

/**
 * Computes totals off the main loop. A read that is large, or turns out to be, goes on in the heavy
 * pool one tile at a time, where it takes turns with other large ones and delays no small one.
 */
final class Aggregator {

  private static final long TURN_NANOS = 5 * Tuning.MILLIS;
  private static final long SMALL_NANOS = 100 * Tuning.MILLIS;

  /** A process's first reads are slow, which says nothing of how hot their tiles are. */
  private static final int COLD_READS = 10_000;

  final QueryQueue queue;
  private final Context context;
  private final Tiles tiles;

  private final LongConsumer timer;
  private final LongConsumer turnedAwayCounter;

  /**
   * The jobs that may be cancelled, by read. Ids are random enough that nodes do not share them.
   */
  private final Map<Long, Job> jobs = new ConcurrentHashMap<>();

  private long reads;

  Aggregator(Context context, Tiles tiles) {
    this.context = context;
    this.tiles = tiles;
    queue = new QueryQueue(context.env());
    timer =
        context.timer(
            "gridfold_tile_query_seconds", "Time to compute one tile's share of a query.");
    turnedAwayCounter =
        context.counter(
            "gridfold_queries_turned_away_total", "Queries that waited too long for a core.");
  }

  /** Called on the main loop. */
  void start(NodeId from, Read read, List<Pinned> shares) {
    var job = new Job(from, read, shares, context.nowNanos() + Tuning.REQUEST_NANOS);
    jobs.put(read.read(), job);
    if (Read.isLarge(read.parts())) {
      context.env().heavy().execute(job::runLarge);
    } else {
      // Queries get slower the longer merging is starved, so a strained node leaves it the cores.
      int cores = context.map().node(context.self()) instanceof NodeInfo self ? self.cores() : 1;
      queue.setWidth(tiles.checkpointer().fill() >= 1 ? Math.ceilDiv(cores, 2) : cores);
      queue.add(job);
    }
  }

  void cancel(long read) {
    if (jobs.remove(read) instanceof Job job) {
      job.cancelled = true;
    }
  }

  private final class Job implements QueryQueue.Query {
    private final NodeId from;
    private final Read read;
    private final List<Pinned> shares;
    private final long deadlineNanos;
    private final boolean cold = ++reads < COLD_READS && context.map().isLarge();
    private int next;
    private long spentNanos;
    private volatile boolean cancelled;

    Job(NodeId from, Read read, List<Pinned> shares, long deadlineNanos) {
      this.from = from;
      this.read = read;
      this.shares = shares;
      this.deadlineNanos = deadlineNanos;
    }

    @Override
    public void run() {
      long startedAtNanos = context.nowNanos();
      var results = new ArrayList<Result>(shares.size());
      while (hasMore() && context.nowNanos() - startedAtNanos < TURN_NANOS) {
        results.add(compute(shares.get(next++)));
      }
      spentNanos += context.nowNanos() - startedAtNanos;
      reply(results);
    }

    @Override
    public void turnAway() {
      turnedAwayCounter.accept(1);
      cancelled = true;
      reply(
          shares.stream()
              .skip(next)
              .map(left -> Result.of(left.share(), Outcome.OVERLOADED))
              .toList());
    }

    void runLarge() {
      reply(hasMore() ? List.of(compute(shares.get(next++))) : List.of());
    }

    private boolean hasMore() {
      return next < shares.size() && !cancelled && context.nowNanos() - deadlineNanos < 0;
    }

    private void reply(List<Result> results) {
      if (!results.isEmpty()) {
        context.send(from, new Results(read.read(), results, queue.longestWaitNanos()));
      }
      if (!hasMore()) {
        jobs.remove(read.read(), this);
      } else if (spentNanos < SMALL_NANOS && !Read.isLarge(read.parts())) {
        queue.resume(this);
      } else {
        context.env().heavy().execute(this::runLarge);
      }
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
      pinned.queryNanos().addAndGet(cold ? 0 : nanos);
      timer.accept(nanos);
      return new Result(pinned.share().number(), Outcome.DONE, totals.pack());
    }
  }
}
