package io.gridfold.sim.world;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;

/**
 * One machine's cores, shared as the kernel's fair scheduler shares them in the long run: each
 * runnable thread gets a part by the weight of its priority, and one core at most. The world owns
 * it.
 */
final class Cores {
  /** Each step of niceness divides a thread's weight by this. */
  private static final double NICE_STEP = 1.25;

  private record Burst(double endsAtProgress, Runnable then) {}

  /** The runnable threads of one priority, which all advance at one rate. */
  private static final class Level {
    final int nice;
    final double weight;
    final PriorityQueue<Burst> bursts =
        new PriorityQueue<>(Comparator.comparingDouble(Burst::endsAtProgress));

    /** The CPU time that a thread would have had if it had always been among them. */
    double progress;

    double rate;

    Level(int nice) {
      this.nice = nice;
      weight = StrictMath.pow(NICE_STEP, -nice);
    }
  }

  private final World world;
  private final int count;

  /** The highest priority first. */
  private final List<Level> levels = new ArrayList<>();

  private long advancedAtNanos;
  private long alarmAtNanos = Long.MAX_VALUE;
  private double usedNanos;

  Cores(World world, int count) {
    this.world = world;
    this.count = count;
  }

  /** Makes a thread runnable until it has had so much CPU time. */
  void compute(int nice, long nanos, Runnable then) {
    advance();
    Level level = level(nice);
    level.bursts.add(new Burst(level.progress + (double) nanos, then));
    share();
  }

  /** About how much of a core one more thread would get now. */
  double rateFor(int nice) {
    Level own = level(nice);
    double weights = weights() + own.weight;
    double left = count;
    for (Level level : levels) {
      if (level.nice < nice && left * level.weight >= weights) {
        left -= level.bursts.size();
        weights -= level.weight * level.bursts.size();
      }
    }
    return Math.min(1, left * own.weight / weights);
  }

  long usedNanos() {
    return (long) usedNanos;
  }

  private Level level(int nice) {
    int at = 0;
    while (at < levels.size() && levels.get(at).nice < nice) {
      at++;
    }
    if (at == levels.size() || levels.get(at).nice != nice) {
      levels.add(at, new Level(nice));
    }
    return levels.get(at);
  }

  private double weights() {
    double weights = 0;
    for (Level level : levels) {
      weights += level.weight * level.bursts.size();
    }
    return weights;
  }

  private void advance() {
    double nanos = (double) (world.nowNanos() - advancedAtNanos);
    advancedAtNanos = world.nowNanos();
    for (Level level : levels) {
      level.progress += level.rate * nanos;
      usedNanos += level.rate * nanos * level.bursts.size();
    }
  }

  /** Sets the rates, and an alarm for the first burst to end. One that rings early does no harm. */
  private void share() {
    double weights = weights();
    double left = count;
    long firstEndNanos = Long.MAX_VALUE;
    for (Level level : levels) {
      level.rate = 0;
      if (level.bursts.peek() instanceof Burst first) {
        level.rate = Math.min(1, left * level.weight / weights);
        left -= level.rate * level.bursts.size();
        weights -= level.weight * level.bursts.size();
        double nanos = Math.max(0, first.endsAtProgress - level.progress) / level.rate;
        firstEndNanos = Math.min(firstEndNanos, world.nowNanos() + 1 + (long) nanos);
      }
    }
    if (firstEndNanos < alarmAtNanos) {
      alarmAtNanos = firstEndNanos;
      world.after(firstEndNanos - world.nowNanos(), this::onAlarm);
    }
  }

  private void onAlarm() {
    if (world.nowNanos() != alarmAtNanos) {
      return;
    }
    advance();
    var ended = new ArrayList<Runnable>(2);
    for (Level level : levels) {
      while (level.bursts.peek() instanceof Burst first && first.endsAtProgress <= level.progress) {
        ended.add(level.bursts.remove().then);
      }
    }
    // The threads go on before the next alarm is set, since most begin another burst.
    ended.forEach(Runnable::run);
    alarmAtNanos = Long.MAX_VALUE;
    share();
  }
}
