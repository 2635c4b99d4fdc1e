package io.gridfold.env;

import static io.gridfold.env.Tuning.MILLIS;

import java.util.concurrent.Executor;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongSupplier;

/**
 * What a node measures of its cores: how long small queries wait for one, how much of them the feed
 * takes, and how far other work is behind. All work that gives way to queries goes by this one
 * wait. Any thread may call, and a race costs one sample.
 */
public final class CoreLoad {
  private static final long CROWDED_NANOS = 2 * MILLIS;

  /** A longer wait is a stall, and says no more of the load. */
  private static final long LONGEST_NANOS = 100 * MILLIS;

  /** A wait fades away in so many times its own length, which bridges the gap to the next. */
  private static final int FADING = 4;

  private static final long RATE_SPAN_NANOS = 250 * MILLIS;

  /** Folding comes in waves, which say nothing of the feed's size. */
  private static final long COST_SPAN_NANOS = 20 * RATE_SPAN_NANOS;

  /** How far folding and building are behind, from 0 to about 1, where writes must stop. */
  public record Backlogs(double folding, double building) {}

  private final LongSupplier clock;
  private final LongSupplier cpuClock;
  private final FadingMean byteRate = new FadingMean(RATE_SPAN_NANOS);
  private final FadingMean meanByteRate = new FadingMean(COST_SPAN_NANOS);
  private final FadingMean meanCores = new FadingMean(COST_SPAN_NANOS);
  private final LongAdder refused = new LongAdder();
  private long chargedAtNanos;
  private long feedBytes;
  private volatile long fadedAtNanos;
  private volatile Backlogs backlogs = new Backlogs(0, 0);

  /** The CPU clock is that of the calling thread. */
  public CoreLoad(LongSupplier clock, LongSupplier cpuClock) {
    this.clock = clock;
    this.cpuClock = cpuClock;
    fadedAtNanos = clock.getAsLong();
    chargedAtNanos = fadedAtNanos;
  }

  /** Notes that a step of a small query, which was ready to run at one time, began at another. */
  public void onBegin(long readyAtNanos, long nowNanos) {
    refused.decrement();
    long atNanos = nowNanos + FADING * Math.min(nowNanos - readyAtNanos, LONGEST_NANOS);
    if (atNanos - fadedAtNanos > 0) {
      fadedAtNanos = atNanos;
    }
  }

  /** The longest of the recent waits, as far as it has not faded. With no queries it is 0. */
  public long waitNanos() {
    return Math.max(0, fadedAtNanos - clock.getAsLong()) / FADING;
  }

  /** Whether queries wait long enough for work that can pause to do so. */
  public boolean isCrowded() {
    return waitNanos() > CROWDED_NANOS;
  }

  public void onQueryRefused() {
    refused.increment();
  }

  /** How many more queries have been refused than begun, ever. */
  public long refusedOverBegun() {
    return refused.sum();
  }

  public Backlogs backlogs() {
    return backlogs;
  }

  public void setBacklogs(Backlogs measured) {
    backlogs = measured;
  }

  /** Runs tasks on a pool, and counts their CPU time as the feed's. */
  public Executor asFeed(Executor pool) {
    return task ->
        pool.execute(() -> {
          long beforeNanos = cpuClock.getAsLong();
          task.run();
          chargeFeed(0, cpuClock.getAsLong() - beforeNanos);
        });
  }

  /** Counts bytes of rows that are being applied, and CPU time that rows have taken. */
  public synchronized void chargeFeed(long bytes, long cpuNanos) {
    double nanos = (double) Math.max(1, clock.getAsLong() - chargedAtNanos);
    chargedAtNanos += (long) nanos;
    feedBytes += bytes;
    byteRate.add((double) bytes / nanos, nanos);
    meanByteRate.add((double) bytes / nanos, nanos);
    meanCores.add((double) cpuNanos / nanos, nanos);
  }

  /** The bytes of all the rows that have been applied. */
  public synchronized long feedBytes() {
    return feedBytes;
  }

  /** The bytes a nanosecond at which rows now come. */
  public synchronized double feedRate() {
    chargeFeed(0, 0);
    return byteRate.get();
  }

  /** The cores that it takes to apply and fold rows as fast as they now come. */
  public synchronized double feedCores() {
    double rate = feedRate();
    return meanByteRate.get() > 0 ? meanCores.get() * rate / meanByteRate.get() : 0;
  }
}
