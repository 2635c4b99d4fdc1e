package io.gridfold.reading;

import java.time.DayOfWeek;
import java.time.Instant;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.format.TextStyle;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;
import java.util.Arrays;
import java.util.Locale;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Pools times by a clock, into the <b>slots</b> of a day, or of a week from Monday on. It lists the
 * zone's offsets, so that nodes with different tables of zones still agree.
 *
 * @param changesMillis the instants at which the clock's offset changes, in order
 * @param offsetsMillis the one before each of those, and then the last
 */
public record Fold(long stepMillis, int slots, long[] changesMillis, int[] offsetsMillis) {
  private static final long DAY_MILLIS = 86_400_000;

  /** 1970 began on a Thursday. */
  private static final long SINCE_MONDAY_MILLIS = 3 * DAY_MILLIS;

  /** The step divides a day. It serves only the times in the range. */
  public static Fold of(int days, long stepMillis, ZoneId zone, long fromMillis, long untilMillis) {
    ZoneRules rules = zone.getRules();
    Instant from = Instant.ofEpochMilli(fromMillis);
    LongStream.Builder changes = LongStream.builder();
    IntStream.Builder offsets =
        IntStream.builder().add(1000 * rules.getOffset(from).getTotalSeconds());
    for (ZoneOffsetTransition next = rules.nextTransition(from);
        next != null && next.getInstant().toEpochMilli() < untilMillis;
        next = rules.nextTransition(next.getInstant())) {
      changes.add(next.getInstant().toEpochMilli());
      offsets.add(1000 * next.getOffsetAfter().getTotalSeconds());
    }
    return new Fold(
        stepMillis,
        (int) (days * DAY_MILLIS / stepMillis),
        changes.build().toArray(),
        offsets.build().toArray());
  }

  public int slotAt(long millis) {
    return Math.floorMod(Math.floorDiv(onClock(millis), stepMillis), slots);
  }

  /** The next instant at which the slot may change. */
  public long endOfSlot(long millis) {
    long end = millis + stepMillis - Math.floorMod(onClock(millis), stepMillis);
    int changes = changesBy(millis);
    return changes < changesMillis.length ? Math.min(end, changesMillis[changes]) : end;
  }

  private long onClock(long millis) {
    return millis + offsetsMillis[changesBy(millis)] + SINCE_MONDAY_MILLIS;
  }

  private int changesBy(long millis) {
    return Math.abs(Arrays.binarySearch(changesMillis, millis) + 1);
  }

  /** Such as "Mon 08:00", or in a day "08:00". */
  public String name(int slot) {
    long millis = slot * stepMillis;
    String time = LocalTime.ofNanoOfDay(millis % DAY_MILLIS * 1_000_000).toString();
    return slots * stepMillis == DAY_MILLIS
        ? time
        : DayOfWeek.MONDAY.plus(millis / DAY_MILLIS).getDisplayName(TextStyle.SHORT, Locale.ENGLISH)
            + " "
            + time;
  }
}
