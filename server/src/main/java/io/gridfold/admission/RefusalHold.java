package io.gridfold.admission;

import static io.gridfold.env.Tuning.MILLIS;
import static io.gridfold.env.Tuning.SECONDS;

import io.gridfold.env.TokenBucket;

/**
 * Says how long after its arrival a write gets its refusal. A client that retries at once sends the
 * whole body each time, until refusing it takes the cores or the network. So the more are refused,
 * the longer each is held, within clients' usual time-outs. Any thread may call.
 */
public final class RefusalHold {
  /** A node that is starting holds none for longer, since another node can take the write. */
  public static final long LEAST_NANOS = 500 * MILLIS;

  private static final long MOST_MORE_NANOS = SECONDS;

  /** So many a second get the least hold. They take about 20 MB in requests of a thousand rows. */
  private static final int USUAL_REFUSALS = 250;

  private final TokenBucket refusals;

  public RefusalHold(long nowNanos) {
    refusals = new TokenBucket(USUAL_REFUSALS, USUAL_REFUSALS, nowNanos);
  }

  /** Counts a refusal, and gives its hold. */
  public long nextNanos(long nowNanos) {
    long debtNanos = refusals.take(1, MOST_MORE_NANOS, nowNanos);
    return LEAST_NANOS + Math.clamp(debtNanos, 0, MOST_MORE_NANOS);
  }
}
