package io.gridfold.intake;

import io.gridfold.env.Tuning;
import io.gridfold.reading.Rows;
import java.time.InstantSource;
import java.util.OptionalLong;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Slows writes of old readings while this node has queries to answer, so that a backfill takes only
 * the time that the main job leaves. The pace rises until the node is crowded, and then falls.
 * Owned by the main loop.
 */
public final class BackfillPace {
  /** How this node's small queries have fared lately. */
  public enum Queries {
    NONE,
    EASY,
    CROWDED
  }

  private static final long OLD_MILLIS = 5 * 60_000;
  private static final long ADJUST_NANOS = 100 * Tuning.MILLIS;
  private static final long MAX_WAIT_NANOS = Tuning.SECONDS;
  private static final double MIN_ROWS_PER_SECOND = 30_000;
  private static final double FIRST_ROWS_PER_SECOND = 200_000;
  private static final double RISE = 1.02;
  private static final double FALL = 0.7;

  private final LongSupplier nanoTime;
  private final InstantSource clock;
  private final Supplier<Queries> queries;
  private double rowsPerSecond = FIRST_ROWS_PER_SECOND;
  private long adjustedAtNanos;
  private long freeAtNanos;

  public BackfillPace(LongSupplier nanoTime, InstantSource clock, Supplier<Queries> queries) {
    this.nanoTime = nanoTime;
    this.clock = clock;
    this.queries = queries;
    adjustedAtNanos = nanoTime.getAsLong();
    freeAtNanos = adjustedAtNanos;
  }

  /** Takes a turn for the rows, and returns how long they must wait; empty if that is too long. */
  OptionalLong turnNanos(Rows rows) {
    Queries state = isOld(rows) ? queries.get() : Queries.NONE;
    if (state == Queries.NONE) {
      return OptionalLong.of(0);
    }
    long now = nanoTime.getAsLong();
    long waitNanos = Math.max(0, freeAtNanos - now);
    if (now - adjustedAtNanos >= ADJUST_NANOS) {
      adjustedAtNanos = now;
      double factor = state == Queries.CROWDED ? FALL : waitNanos > 0 ? RISE : 1;
      rowsPerSecond = Math.max(MIN_ROWS_PER_SECOND, rowsPerSecond * factor);
    }
    if (waitNanos > MAX_WAIT_NANOS) {
      return OptionalLong.empty();
    }
    freeAtNanos = now + waitNanos + (long) (rows.size() / rowsPerSecond * Tuning.SECONDS);
    return OptionalLong.of(waitNanos);
  }

  /** A live feed's stragglers do not make its request a backfill. */
  private boolean isOld(Rows rows) {
    long limitMillis = clock.millis() - OLD_MILLIS;
    int stride = Math.ceilDiv(rows.size(), 32);
    for (int row = 0; row < rows.size(); row += stride) {
      if (rows.timeMillis()[row] >= limitMillis) {
        return false;
      }
    }
    return true;
  }
}
