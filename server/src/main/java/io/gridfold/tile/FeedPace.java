package io.gridfold.tile;

import io.gridfold.env.Tuning;
import io.gridfold.ledger.Context;
import io.gridfold.ledger.NodeInfo;

/**
 * The rate at which a node can take rows and still answer its queries.
 *
 * <p>Adding rows is a small part of their cost, and comes before all other work. So it keeps up
 * long after folding, sealing and queries have ceased to, and credit that followed it alone would
 * starve them. Rows therefore also pass through a phantom queue, and their credit is held for as
 * long as they would wait there. Writers take that for lag and slow down, while no query waits for
 * it. The queue's rate falls while the node is strained, and rises without bound while it is not.
 *
 * <p>It stays above the rate that the feed has had without strain, so a flood of queries costs the
 * feed nothing. A node with no queries holds no credit. Owned by the main loop.
 */
final class FeedPace {
  /** The {@link Checkpointer#fill} that strains a node. */
  private static final double HIGH_FILL = 0.9;

  /** A longer wait is a stall, and says no more of the load. */
  private static final double MOST_STRAIN = 4;

  /** A node whose searches take less of its cores than this has no queries to speak of. */
  private static final double LEAST_SEARCH_SHARE = 0.001;

  // The time constants of the rate's change, and of the means.
  private static final double CHANGE_NANOS = 5.0 * Tuning.SECONDS;
  private static final double WAIT_NANOS = 300.0 * Tuning.MILLIS;
  private static final double RECENT_NANOS = 1.0 * Tuning.SECONDS;
  private static final double USUAL_NANOS = 10.0 * Tuning.SECONDS;

  private static final double OVER_USUAL = 1.5;
  private static final double OVER_RECENT = 1.25;
  private static final double LEAST_PAGES_A_SECOND = 16;
  private static final double UNBOUNDED_RATE = 100;

  private final Context context;

  // Rates are in bytes a nanosecond.
  private double rate = UNBOUNDED_RATE;
  private double queueRate = UNBOUNDED_RATE;
  private double recentRate;
  private double usualRate;

  private double searchShare;
  private double waitNanos;
  private double queuedBytes;
  private long drainedAtNanos;
  private long newBytes;
  private long tickedAtNanos;
  private long probedAtNanos;

  /** How long the last probe waited on the client loops, or -1 while it does. They write it. */
  private volatile long probeNanos;

  FeedPace(Context context) {
    this.context = context;
    drainedAtNanos = context.nowNanos();
    tickedAtNanos = drainedAtNanos;
  }

  void onAdding(long bytes) {
    newBytes += bytes;
    drain();
    queuedBytes += bytes;
  }

  /** How long after their commit rows earn their credit back, at the soonest. */
  long holdNanos() {
    drain();
    return (long) (queuedBytes / queueRate);
  }

  /** Whether they wait half as long as slows all writes. Late ones give way from then on. */
  boolean keepsQueriesWaiting() {
    return searchShare > LEAST_SEARCH_SHARE && waitNanos > mostWaitNanos() / 2;
  }

  private double mostWaitNanos() {
    return (double) context.tuning().behindNanos() / 4;
  }

  private void drain() {
    double left = queuedBytes - queueRate * (double) (context.nowNanos() - drainedAtNanos);
    queuedBytes = Math.clamp(left, 0, queueRate * 2 * (double) context.tuning().behindNanos());
    drainedAtNanos = context.nowNanos();
  }

  /**
   * Sets the rate.
   *
   * @param searchNanos the time that searches have taken since the last call
   * @param behindNanos how long a query would wait for a tile
   */
  void tick(long searchNanos, long behindNanos, double fill) {
    double nanos = (double) Math.max(1, context.nowNanos() - tickedAtNanos);
    tickedAtNanos = context.nowNanos();
    int cores = context.map().node(context.self()) instanceof NodeInfo self ? self.cores() : 1;
    searchShare =
        toward(
            searchShare, (double) searchNanos / nanos / Math.max(1, cores), nanos / RECENT_NANOS);
    boolean searching = searchShare > LEAST_SEARCH_SHARE;
    double newRate = (double) newBytes / nanos;
    newBytes = 0;
    double strain = strain(behindNanos + (searching && newRate > 0 ? probe() : 0), fill, nanos);
    recentRate = toward(recentRate, newRate, nanos / RECENT_NANOS);
    if (searching ? holdNanos() > context.tuning().behindNanos() / 2 : strain > 0.1) {
      // A feed that takes all that it is let has no usual rate.
      usualRate = toward(usualRate, 0, nanos / USUAL_NANOS);
    } else if (rate > 2 * recentRate) {
      usualRate = toward(usualRate, newRate, nanos / USUAL_NANOS);
    }
    double leastRate =
        Math.max(
            OVER_USUAL * usualRate,
            LEAST_PAGES_A_SECOND * context.tuning().pageBytes() / (double) Tuning.SECONDS);
    drain();
    // Queries pass over a replica that is a second behind, so it is left behind.
    if (!searching || behindNanos > Tuning.SECONDS) {
      rate = UNBOUNDED_RATE;
    } else {
      double most = strain > 1 ? OVER_RECENT * recentRate : UNBOUNDED_RATE;
      rate *= StrictMath.exp((1 - strain) * nanos / CHANGE_NANOS);
      rate = Math.max(leastRate, Math.min(rate, most));
    }
    // Without this part of the answer at once, the rate and the unsealed rows would swing.
    queueRate = Math.max(leastRate, rate / Math.sqrt(Math.max(1, strain)));
  }

  /** It is 1 where queries wait as long as they should at most, or unsealed rows pile up. */
  private double strain(long waitedNanos, double fill, double nanos) {
    double mostNanos = mostWaitNanos();
    waitNanos =
        toward(
            waitNanos, Math.min((double) waitedNanos, MOST_STRAIN * mostNanos), nanos / WAIT_NANOS);
    return Math.max(
        waitNanos / mostNanos,
        (fill - Checkpointer.EASY_FILL) / (HIGH_FILL - Checkpointer.EASY_FILL));
  }

  private static double toward(double mean, double sample, double times) {
    return sample + (mean - sample) * StrictMath.exp(-times);
  }

  /** Times an empty search, which waits behind the loops' sockets as well as their searches. */
  private long probe() {
    long tookNanos = probeNanos;
    if (tookNanos < 0) {
      return context.nowNanos() - probedAtNanos;
    }
    long sentAtNanos = context.nowNanos();
    probedAtNanos = sentAtNanos;
    probeNanos = -1;
    context
        .env()
        .queryLoops()
        .queue(() -> probeNanos = context.env().loop().nanoTime() - sentAtNanos);
    return tookNanos;
  }
}
