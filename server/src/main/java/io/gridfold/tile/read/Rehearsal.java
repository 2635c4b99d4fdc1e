package io.gridfold.tile.read;

import io.gridfold.env.NodeId;
import io.gridfold.env.Tuning;
import io.gridfold.env.Turn;
import io.gridfold.ledger.Context;
import io.gridfold.peer.Peers;
import io.gridfold.reading.Buckets;
import io.gridfold.tile.TileMessage.AskSearches;
import io.gridfold.tile.TileMessage.Search;
import io.gridfold.tile.TileMessage.Searches;
import io.gridfold.tile.follow.Follower;
import io.gridfold.tile.follow.KeptVersion;
import io.gridfold.tile.replica.Replica;
import io.gridfold.tile.replica.Tiles;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds out when a node that has caught up could take over from a peer. It repeats the searches
 * that its peers are doing, and throws the results away. That compiles the code which they need,
 * reads their files into the page cache, and has the slabs loaded for their windows. It is over
 * once half of them would fit in a third of the cores, so it waits for the index only under a load
 * that needs one, and not at all where no peer serves. Owned by the main loop.
 */
public final class Rehearsal {
  private static final Logger LOG = LoggerFactory.getLogger(Rehearsal.class);

  /** When one of a tile's other two replicas stops, this node gets half of their searches. */
  private static final double SHARE_OF_SEARCHES = 0.5;

  /** The feed, the network and the compiler need the rest. */
  private static final double SHARE_OF_CORES = 1.0 / 3;

  /** One round may have missed the dear searches. */
  private static final int GOOD_ROUNDS = 2;

  /** A machine that is too slow for the load must still become ready. */
  public static final long LONGEST_NANOS = 120 * Tuning.SECONDS;

  /** Searches that a round has not done by then are dropped, and it has failed. */
  private static final long ROUND_NANOS = 5 * SearchSamples.SPAN_NANOS;

  /** A search, and the time over which its peer gathered it. */
  private record Trial(Pinned pinned, List<Buckets> parts, long spanNanos) {}

  private final Context context;
  private final Tiles tiles;
  private final Aggregator aggregator;
  private final int cores;
  private @Nullable Runnable onPassed;
  private boolean over;
  private long beganAtNanos;
  private int goodRounds;

  public Rehearsal(Context context, Tiles tiles, Aggregator aggregator) {
    this.context = context;
    this.tiles = tiles;
    this.aggregator = aggregator;
    cores = context.env().queryLoops().count();
  }

  /**
   * Begins it, unless it has begun, and says whether it is over. The task runs if there were
   * searches, and the node has kept up with them.
   */
  public boolean goOn(Runnable passed) {
    if (onPassed == null) {
      onPassed = passed;
      beganAtNanos = context.nowNanos();
      new Round().ask();
    }
    return over;
  }

  private void onRound(double coresNeeded) {
    long nanos = context.nowNanos() - beganAtNanos;
    goodRounds = coresNeeded <= SHARE_OF_CORES * cores ? goodRounds + 1 : 0;
    if (goodRounds == GOOD_ROUNDS) {
      over = true;
      LOG.info(
          "After {} s of rehearsal, this node keeps up with its peers' queries.",
          nanos / Tuning.SECONDS);
      Objects.requireNonNull(onPassed).run();
    } else if (nanos > LONGEST_NANOS) {
      over = true;
      LOG.warn(
          "This node is ready, but still too slow for its peers' queries. If one of them stops,"
              + " some may be refused.");
    } else {
      new Round().ask();
    }
  }

  private final class Round {
    private final List<Searches> samples = new ArrayList<>();
    private int awaited;
    private double coresNeeded;

    void ask() {
      List<NodeId> peers =
          tiles.all().stream()
              .flatMap(replica -> replica.tile.replicas().stream())
              .distinct()
              .filter(node -> !node.equals(context.self()) && context.map().isUp(node))
              .toList();
      awaited = peers.size();
      over = peers.isEmpty();
      for (NodeId peer : peers) {
        context
            .peers()
            .call(
                peer,
                AskSearches::new,
                Searches.class,
                ROUND_NANOS,
                Peers.GiveUp.AT_TIMEOUT,
                sample -> {
                  if (sample != null) {
                    samples.add(sample);
                  }
                  if (--awaited == 0) {
                    search();
                  }
                });
      }
    }

    private void search() {
      var trials = new ConcurrentLinkedQueue<Trial>();
      samples.forEach(sample -> sample.searches().forEach(one -> add(one, sample, trials)));
      if (trials.isEmpty()) {
        over = true;
        return;
      }
      long endNanos = context.nowNanos() + ROUND_NANOS;
      awaited = Math.ceilDiv(cores, 2);
      for (int thread = awaited; thread > 0; thread--) {
        context.loop().offload(context.env().heavy(), () -> run(trials, endNanos), this::onRun);
      }
    }

    private void add(Search search, Searches sample, Queue<Trial> trials) {
      if (tiles.replica(search.share().tile()) instanceof Replica replica
          && replica.follower instanceof Follower follower) {
        var pinned =
            new Pinned(
                search.share(),
                new KeptVersion(follower.store.current()),
                new AtomicLong(),
                follower.onDamage);
        trials.add(new Trial(pinned, search.parts(), sample.spanNanos()));
      }
    }

    /** Returns the cores that this thread's searches would take, waits included. */
    private double run(Queue<Trial> trials, long endNanos) {
      double needed = 0;
      while (trials.poll() instanceof Trial trial) {
        long startNanos = context.nowNanos();
        if (startNanos - endNanos > 0
            || !Turn.runUntil(
                () -> context.nowNanos() - endNanos > 0,
                () -> aggregator.compute(trial.pinned, trial.parts))) {
          return Double.POSITIVE_INFINITY;
        }
        needed +=
            SHARE_OF_SEARCHES
                * (double) (context.nowNanos() - startNanos)
                / (double) trial.spanNanos;
      }
      return needed;
    }

    private void onRun(double needed) {
      coresNeeded += needed;
      if (--awaited == 0) {
        onRound(coresNeeded);
      }
    }
  }
}
