package io.gridfold.store;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/** Readings of one character, with repeats and with near-repeats that differ in one field. */
final class Feed {
  enum Kind {
    TRAFFIC,
    ONE_POINT,
    ONE_POINT_AND_INSTANT,
    ONLY_SENSORS_DIFFER,
    FEW_OF_EVERYTHING,
    EXTREMES,

    /** Nearly all on time, so that most rows go to slabs. */
    LIVE
  }

  private static final long NOW = 1_800_000_000_000L;
  private static final long MAX_VALUE = 999_999_999_999_999_999L;

  private final Kind kind;
  private final Random random;
  private final LiveFeed live;
  private final List<Reading> sent = new ArrayList<>();

  Feed(Kind kind, Random random) {
    this.kind = kind;
    this.random = random;
    live = new LiveFeed(LiveFeed.Habit.NONE, 300, random);
  }

  /** One seed in two gets a feed whose rows are mostly in slabs. */
  static Kind traffic(long seed) {
    return seed % 2 == 0 ? Kind.LIVE : Kind.TRAFFIC;
  }

  List<Reading> next(int count) {
    if (kind == Kind.LIVE) {
      return live.next(count);
    }
    int from = sent.size();
    for (int i = 0; i < count; i++) {
      sent.add(sent.isEmpty() || random.nextInt(3) > 0 ? fresh() : again());
    }
    return List.copyOf(sent.subList(from, sent.size()));
  }

  private Reading again() {
    Reading old = sent.get(random.nextInt(sent.size()));
    int field = kind == Kind.TRAFFIC ? random.nextInt(12) : -1;
    return new Reading(
        field == 0 ? sensor() : old.sensor(),
        old.time() + (field == 1 ? 1 : 0),
        old.lat() + (field == 2 ? 1 : 0),
        old.lon() + (field == 3 ? 1 : 0),
        old.value() + (field == 4 ? 1 : 0));
  }

  private Reading fresh() {
    long speed = random.nextInt(1500) * 100_000L;
    return switch (kind) {
      case TRAFFIC, LIVE ->
          new Reading(
              sensor(),
              random.nextInt(200) == 0
                  ? random.nextLong(NOW)
                  : NOW + sent.size() - random.nextInt(50),
              (int) random.nextGaussian(525_000_000, 500_000),
              (int) random.nextGaussian(0, 900_000),
              speed);
      case ONE_POINT -> new Reading(sensor(), NOW + random.nextInt(9) * 1000L, 7, -7, speed);
      case ONE_POINT_AND_INSTANT -> new Reading(sensor(), NOW, 7, -7, -speed);
      case ONLY_SENSORS_DIFFER -> new Reading(Long.toString(random.nextLong(), 36), NOW, 7, -7, 5);
      case FEW_OF_EVERYTHING ->
          new Reading(
              "s" + random.nextInt(4),
              random.nextInt(5),
              random.nextInt(-2, 3),
              random.nextInt(-2, 3),
              random.nextInt(-2, 3));
      case EXTREMES ->
          new Reading(
              "é".repeat(random.nextInt(1, 33)),
              extreme(0, 1L << 62),
              (int) extreme(-900_000_000, 900_000_000),
              (int) extreme(-1_800_000_000, 1_800_000_000),
              random.nextBoolean() ? MAX_VALUE : extreme(-MAX_VALUE, MAX_VALUE));
    };
  }

  private String sensor() {
    return "WVWZZZ" + random.nextInt(1 + sent.size() / 4);
  }

  private long extreme(long least, long most) {
    return random.nextBoolean()
        ? random.nextLong(least, most)
        : random.nextBoolean() ? least : most;
  }
}
