package io.gridfold.store;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/** Traffic whose time moves on, as a hot index expects, with one habit that makes that awkward. */
final class LiveFeed {
  enum Habit {
    NONE,
    ALL_LATE,
    VALUES_DRIFT,
    HUGE_VALUES,
    CROWD_MOVES,
    WHOLE_WORLD,
    CLOCK_JUMPS,
    RATE_JUMPS,
    BACKFILLS,
    /** After one calm phase, rows are late by anything up to a phase. */
    SENT_AGAIN,
    /** After two calm phases, three rows in four are a backlog, in order and two phases late. */
    RESUMES
  }

  static final long START_MILLIS = 1_800_000_000_000L;

  private static final long MAX_VALUE = 999_999_999_999_999_999L;

  private final Habit habit;
  private final Random random;
  private final int phaseRows;
  private final List<Reading> sent = new ArrayList<>();
  private double nowMillis = START_MILLIS;

  /** A row comes each millisecond, and the habit takes a new turn after so many. */
  LiveFeed(Habit habit, int phaseRows, Random random) {
    this.habit = habit;
    this.phaseRows = phaseRows;
    this.random = random;
  }

  long nowMillis() {
    return (long) nowMillis;
  }

  List<Reading> next(int count) {
    int from = sent.size();
    for (int i = 0; i < count; i++) {
      boolean again = from > 0 && random.nextInt(100) == 0;
      sent.add(again ? sent.get(random.nextInt(from)) : fresh(sent.size() / phaseRows));
    }
    return List.copyOf(sent.subList(from, sent.size()));
  }

  private Reading fresh(int phase) {
    nowMillis += habit == Habit.RATE_JUMPS ? Math.pow(20, phase % 3 - 1) : 1;
    if (habit == Habit.CLOCK_JUMPS && sent.size() % phaseRows == 0) {
      nowMillis += phase % 3 == 2 ? -5 * phaseRows : 70_000;
    }
    boolean parked = random.nextInt(10) == 0;
    boolean gathered = habit == Habit.CROWD_MOVES && phase % 2 == 1 && random.nextInt(4) > 0;
    int spread = gathered ? 300 : 100_000;
    int centre = gathered ? 40_000 * phase : 0;
    return new Reading(
        "car" + random.nextInt(500),
        nowMillis() - lateness(phase),
        habit == Habit.WHOLE_WORLD
            ? random.nextInt(-9, 10) * 100_000_000
            : parked ? 525_000_007 : (int) random.nextGaussian(525_000_000 + centre, spread),
        habit == Habit.WHOLE_WORLD
            ? (int) Math.clamp(random.nextGaussian(0, 1e9), -1.8e9, 1.8e9)
            : parked ? -7 : (int) random.nextGaussian(centre, spread),
        value(phase));
  }

  private long lateness(int phase) {
    if (habit == Habit.BACKFILLS && phase % 4 == 2 && random.nextBoolean()) {
      return random.nextInt(2 * phaseRows);
    }
    if (habit == Habit.SENT_AGAIN && phase > 0) {
      return random.nextInt(phaseRows);
    }
    if (habit == Habit.RESUMES && phase > 1 && random.nextInt(4) > 0) {
      return 2L * phaseRows + random.nextInt(3);
    }
    return switch (random.nextInt(400)) {
      case 0 -> random.nextInt(-phaseRows, 4 * phaseRows);
      case 1, 2, 3, 4, 5, 6 -> random.nextInt(phaseRows / 4);
      default -> random.nextInt(habit == Habit.ALL_LATE ? phaseRows / 16 : 3);
    };
  }

  private long value(int phase) {
    return switch (habit) {
      case VALUES_DRIFT ->
          (sent.size() - 3L * phaseRows + random.nextInt(50)) * (long) Math.pow(10, 6 - phase % 7);
      case HUGE_VALUES ->
          random.nextInt(phase % 2 == 0 ? phaseRows : 2) > 0
              ? random.nextInt()
              : random.nextBoolean() ? MAX_VALUE : -MAX_VALUE + random.nextInt(9);
      default -> random.nextInt(1500) * 100_000L;
    };
  }
}
