package io.gridfold.admission;

import static io.gridfold.env.Tuning.MILLIS;
import static io.gridfold.env.Tuning.SECONDS;

import io.gridfold.env.CoreLoad;
import io.gridfold.env.FadingMean;

/** Works out a node's {@link WriteBudget} from what it measures. Owned by the main loop. */
public final class BudgetMeter {
  /** A line of this length counts like threads that are never idle. */
  private static final double LINE_NANOS = 200.0 * MILLIS;

  /** Queries that fill the threads less than this have room. */
  private static final double ROOMY = 0.7;

  private static final long USUAL_NANOS = 10 * SECONDS;

  /** A feed keeps a little more than its usual rate, so that it can catch up. */
  private static final double USUAL_MARGIN = 1.25;

  // The shares of the cores that it keeps for applying and folding, with no usual rate and with
  // any. Those two are a quarter to two fifths of a row's cost.
  private static final double LEAST_SHARE = 0.125;
  private static final double MOST_SHARE = 0.4;

  private record Counts(long atNanos, long busyNanos, long refusedOverBegun, long feedBytes) {}

  private final QueryGate gate;
  private final CoreLoad load;
  private final FadingMean busyShare = new FadingMean(100.0 * MILLIS);

  /** In bytes a nanosecond. It stands still until queries have had room for a while. */
  private final FadingMean usualRate = new FadingMean(USUAL_NANOS);

  /** In queries a nanosecond. */
  private final FadingMean refusedOverBegun = new FadingMean(500.0 * MILLIS);

  private Counts last;
  private long crowdedAtNanos;

  public BudgetMeter(QueryGate gate, CoreLoad load, long nowNanos) {
    this.gate = gate;
    this.load = load;
    last = new Counts(nowNanos, 0, 0, 0);
    crowdedAtNanos = nowNanos - USUAL_NANOS;
  }

  /**
   * Measures the time since the last call.
   *
   * @param fill as in the budget
   * @param lag likewise
   * @param unfolded the rows that wait for folding, as a part of those at which it lags
   */
  public WriteBudget measure(
      double fill, double lag, double unfolded, double cores, long nowNanos) {
    var now = new Counts(nowNanos, gate.busyNanos(), load.refusedOverBegun(), load.feedBytes());
    double nanos = (double) Math.max(1, nowNanos - last.atNanos);
    busyShare.add((double) (now.busyNanos - last.busyNanos) / nanos, nanos);
    refusedOverBegun.add((double) (now.refusedOverBegun - last.refusedOverBegun) / nanos, nanos);

    // Rows that wait for folding are work put off, and make every search dearer until it is done.
    double searching =
        (busyShare.get() + (double) gate.waitNanos() / LINE_NANOS)
            * (1 + 3 * Math.min(1, unfolded * unfolded));
    if (searching > ROOMY) {
      crowdedAtNanos = nowNanos;
    } else if (nowNanos - crowdedAtNanos > USUAL_NANOS) {
      // A long gap is an outage, whose backlog will need the rate from before it.
      usualRate.add((double) (now.feedBytes - last.feedBytes) / nanos, Math.min(nanos, SECONDS));
    }
    last = now;

    double share = load.feedCores() / cores;
    double overUsual =
        load.feedRate() / Math.max(Double.MIN_NORMAL, USUAL_MARGIN * usualRate.get());
    return new WriteBudget(
        fill,
        searching,
        Math.clamp(overUsual, share / MOST_SHARE, share / LEAST_SHARE),
        lag,
        refusedOverBegun.get() > 0);
  }
}
