package io.gridfold.query;

import io.gridfold.admission.Asker;
import io.gridfold.admission.FairShares;
import io.gridfold.admission.TileWindows;
import io.gridfold.api.Refusal;
import io.gridfold.api.Refusal.Reason;
import io.gridfold.api.Service;
import io.gridfold.env.Backoff;
import io.gridfold.env.HeapShare;
import io.gridfold.env.NodeId;
import io.gridfold.env.Pacer;
import io.gridfold.env.Tuning;
import io.gridfold.ledger.Context;
import io.gridfold.ledger.Refusals;
import io.gridfold.ledger.map.TileHold;
import io.gridfold.peer.Peers;
import io.gridfold.reading.Box;
import io.gridfold.reading.Buckets;
import io.gridfold.tile.TileMessage.Read;
import io.gridfold.tile.TileMessage.Results;
import io.gridfold.tile.TileMessage.Share;
import io.gridfold.tile.read.Aggregator;
import io.gridfold.tile.replica.Tiles;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Takes clients' reads: admits or refuses each, gets it a fresh cut, scatters it, and starts it
 * again at a newer cut if it gets stuck, until its time is up. Owned by the main loop.
 */
public final class QueryGateway {
  private static final int MAX_READS = 4_096;
  private static final int HEAP_BYTES_A_SHARE = 500;

  /** So many shares are planned and sent within about a tenth of a second. */
  private static final int MOST_SHARES = 100_000;

  private static final long RESTART_NANOS = 10 * Tuning.MILLIS;
  private static final Backoff SWEEP = new Backoff(Peers.PROBE_AFTER_NANOS / 3, 50 * Tuning.MILLIS);

  private static final class Admitted {
    final Question question;
    final long deadlineNanos;
    final boolean large;
    final long bucketBytes;
    long chargedBytes;
    @Nullable Scatter scatter;
    TileWindows.@Nullable Window window;
    int restarts;

    /** The longest line that a replica has reported. */
    long waitNanos;

    /** Whether the try before this one met only replicas that were busy. */
    boolean wasOnlyBusy;

    Admitted(Question question, long deadlineNanos, boolean large) {
      this.question = question;
      this.large = large;
      this.deadlineNanos = deadlineNanos;
      long buckets = 0;
      for (Buckets part : question.parts()) {
        // A piece comes packed, in about 8 bytes a cell, and its request holds a lease besides.
        buckets += part.asked() == null ? part.count() : part.count() / 16;
      }
      bucketBytes = 8_192 + 128 * buckets;
    }
  }

  private final Context context;
  private final Aggregator aggregator;
  private final ReplicaChooser chooser;

  private final Set<Admitted> reads = new LinkedHashSet<>();
  private final Map<Long, Admitted> byScatter = new HashMap<>();
  private final TileWindows windows = new TileWindows();
  private final FairShares<Admitted> memory = new FairShares<>();
  private final long roomBytes;
  private final Pacer sweeper;
  final LongConsumer restartsCounter;
  private volatile @Nullable TileMap map;
  private long admittedAtNanos;

  public QueryGateway(Context context, Tiles tiles, Aggregator aggregator) {
    this.context = context;
    this.aggregator = aggregator;
    chooser = new ReplicaChooser(context, tiles, aggregator);
    roomBytes = context.tuning().bytesFor(HeapShare.OPEN_QUERIES);
    sweeper =
        new Pacer(
            context.loop(),
            () -> SWEEP.nanosAfter(context.nowNanos() - admittedAtNanos),
            this::sweep);
    context.peers().onDisconnected(this::sweep);
    restartsCounter =
        context.counter(
            "gridfold_query_restarts_total", "Reads that started again at a newer cut.");
  }

  static Refusal tooManyQueries() {
    return new Refusal(Reason.OVERLOADED, Service.TOO_MANY_QUERIES);
  }

  public void onResults(NodeId from, Results results) {
    Admitted read = byScatter.get(results.read());
    if (read != null && read.scatter != null) {
      read.waitNanos = Math.max(read.waitNanos, results.waitNanos());
      read.scatter.onResults(from, results);
      check(read);
    }
  }

  /**
   * The map by which to plan at a cut, or null if this node has none. Any tiling serves any cut,
   * since replicas refuse what they lack. The datasets must be the cut's.
   */
  @Nullable TileMap mapAt(long cut) {
    if (context.map().header().catalogCut() > cut || !context.view().isRegistered()) {
      return null;
    }
    TileMap known = map;
    if (known == null || !known.isOf(context.map())) {
      known = new TileMap(context.map());
      map = known;
    }
    return known;
  }

  /** Null unless no running node has some readings of one of the tiles. */
  @Nullable Refusal whyLost(List<Share> shares) {
    for (Share share : shares) {
      if (context.map().gaps().hold(share.tile()) instanceof TileHold hold
          && hold.lacksReadings()) {
        return new Refusal(Reason.UNAVAILABLE, Refusals.held(hold));
      }
    }
    return null;
  }

  /** By the map of the last query. Any thread may ask. */
  public Service.Homes homes(String dataset, Box box) {
    return new Service.Homes(
        context.self().name(),
        map instanceof TileMap known
            ? known.homes(dataset, box, chooser.warmth.isShortHere())
            : List.of());
  }

  /** Whether a small query should be passed on, for the line here. Any thread may ask. */
  boolean isBetterElsewhere(Asker asker, String dataset, List<Buckets> parts) {
    return chooser.isCrowdedHere(asker)
        && !parts.isEmpty()
        && map instanceof TileMap known
        && known.someTile(dataset, parts.getFirst().bounds()).stream()
            .anyMatch(chooser.roomElsewhere::isWorthAsking);
  }

  /** Whether even a small query should not be searched in this node's replica. */
  boolean leavesToOthers(int tile) {
    return chooser.leavesToOthers(tile);
  }

  /** Takes a read, and goes on with its plan if it has one. */
  void admit(Question question, long deadlineNanos, @Nullable Plan plan, boolean large) {
    var read = new Admitted(question, deadlineNanos, large);
    reads.add(read);
    if (!charge(read, read.bucketBytes)) {
      return;
    }
    admittedAtNanos = context.nowNanos();
    sweeper.later();
    if (plan == null) {
      begin(read);
    } else {
      scatter(read, plan);
    }
  }

  /** The most shares of one query. Any thread may ask. */
  int mostShares() {
    long mostBytes = 2 * context.tuning().bytesFor(HeapShare.OPEN_QUERIES);
    return Math.clamp(mostBytes / HEAP_BYTES_A_SHARE, MOST_SHARES / 10, MOST_SHARES);
  }

  /**
   * Sets what a read holds, and says whether it may go on. Tokens that hold more make room, but
   * keep one read each. One outsize read may pass the limit, while it keeps out its like.
   */
  private boolean charge(Admitted read, long bytes) {
    Asker asker = read.question.asker();
    long counted = Math.clamp(bytes, roomBytes / MAX_READS, roomBytes / 4 * 3);
    if (counted != read.chargedBytes) {
      read.chargedBytes = counted;
      memory.put(read, asker, counted);
    }
    while (memory.total() > roomBytes) {
      Admitted out = memory.spareBesides(asker) instanceof Admitted spare ? spare : read;
      onFull(out, out.large);
      refuse(
          out,
          Refusals.unlessCutOff(
              context, Reason.OVERLOADED, "this node has too many queries in hand"));
    }
    return reads.contains(read);
  }

  private void onFull(Admitted read, boolean large) {
    if (large) {
      aggregator.largeReads().of(read.question.asker()).onReplicaFull();
    } else {
      read.waitNanos = Long.MAX_VALUE;
      windows.onRefused(read.question.asker(), context.nowNanos());
    }
  }

  /** A small query goes by the window of its newest tile, if that has one. */
  private boolean fitsWindow(Admitted read, List<Share> shares) {
    if (read.large || read.restarts > 0 || shares.isEmpty() || shares.size() > Read.SMALL_SHARES) {
      return true;
    }
    var window = windows.of(read.question.asker(), shares.getLast().tile(), context.nowNanos());
    if (window != null && !window.enter()) {
      return false;
    }
    read.window = window;
    return true;
  }

  private void begin(Admitted read) {
    context.freshness().fresh(cut -> plan(read, cut));
  }

  private void plan(Admitted read, long cut) {
    if (!reads.contains(read)) {
      return;
    }
    if (!(mapAt(cut) instanceof TileMap tiles)) {
      begin(read);
      return;
    }
    List<Share> shares;
    try {
      shares = read.question.plan(cut, tiles);
    } catch (RuntimeException thrown) {
      refuse(read, ReadFailures.refusal(context.loop(), thrown));
      return;
    }
    scatter(read, new Plan(cut, shares));
  }

  private void scatter(Admitted read, Plan plan) {
    List<Share> shares = plan.shares();
    if (whyLost(shares) instanceof Refusal refusal) {
      refuse(read, refusal);
      return;
    }
    if (!fitsWindow(read, shares)) {
      onFull(read, false);
      aggregator.onTurnedAway();
      refuse(read, tooManyQueries());
      return;
    }
    long shareBytes = (long) HEAP_BYTES_A_SHARE * Math.max(0, shares.size() - Read.SMALL_SHARES);
    if (charge(read, read.bucketBytes + shareBytes)) {
      var request = new Scatter.Request(read.question, read.deadlineNanos, read.large);
      var scatter = new Scatter(context, chooser, request, plan.cut(), shares);
      read.scatter = scatter;
      byScatter.put(scatter.id, read);
    }
    check(read);
  }

  private void refuse(Admitted read, Refusal refusal) {
    read.question.future().completeExceptionally(refusal);
    forget(read);
  }

  private void check(Admitted read) {
    Scatter scatter = read.scatter;
    if (read.question.future().isDone()) {
      forget(read);
    } else if (scatter != null && scatter.state() == Scatter.State.DONE) {
      read.question.finish(scatter.id);
      forget(read);
    } else if (scatter != null && scatter.state() == Scatter.State.REFUSED) {
      onFull(read, scatter.large);
      refuse(read, tooManyQueries());
    } else if (scatter != null && scatter.state() == Scatter.State.STUCK) {
      restartsCounter.accept(1);
      read.wasOnlyBusy = scatter.isOnlyBusy();
      endScatter(read);
      context.loop().schedule(Math.min(read.restarts++, 10) * RESTART_NANOS, () -> begin(read));
    }
  }

  private void forget(Admitted read) {
    reads.remove(read);
    memory.remove(read);
    if (read.window != null) {
      read.window.leave(read.waitNanos);
      read.window = null;
    }
    endScatter(read);
    if (reads.isEmpty()) {
      sweeper.callOff();
    }
  }

  private void endScatter(Admitted read) {
    if (read.scatter != null) {
      byScatter.remove(read.scatter.id);
      read.scatter.end();
      read.scatter = null;
    }
  }

  private Refusal whyLate(Admitted read) {
    if (read.scatter == null && read.restarts == 0) {
      return Refusals.noMajority();
    }
    boolean onlyBusy = read.scatter == null ? read.wasOnlyBusy : read.scatter.isOnlyBusy();
    return onlyBusy
        ? Refusals.unlessCutOff(
            context, Reason.OVERLOADED, "the cluster is too busy to answer this query in time")
        : Refusals.unlessCutOff(
            context, Reason.UNAVAILABLE, "no replica of some tile answered in time");
  }

  private void sweep() {
    for (Admitted read : List.copyOf(reads)) {
      if (context.nowNanos() - read.deadlineNanos <= 0) {
        if (read.scatter != null) {
          read.scatter.hedge();
        }
      } else if (read.scatter == null || !read.scatter.isFinishing()) {
        read.question.future().completeExceptionally(whyLate(read));
      }
      check(read);
      sweeper.later();
    }
  }
}
