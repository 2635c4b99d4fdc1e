package io.gridfold.reading;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A set of times, as periods that ascend and do not touch. Immutable. */
public record Periods(List<Period> list) {
  public static final Periods NONE = new Periods(List.of());
  public static final Periods ALL = of(0, Box.FOREVER);

  /** Its end is not included. */
  public record Period(long fromMillis, long untilMillis) {}

  /** Takes any periods, and joins those that touch. */
  public Periods {
    var joined = new ArrayList<Period>();
    for (Period next :
        list.stream().sorted(Comparator.comparingLong(Period::fromMillis)).toList()) {
      if (!joined.isEmpty() && next.fromMillis <= joined.getLast().untilMillis) {
        Period last = joined.removeLast();
        joined.add(new Period(last.fromMillis, Math.max(last.untilMillis, next.untilMillis)));
      } else if (next.fromMillis < next.untilMillis) {
        joined.add(next);
      }
    }
    list = List.copyOf(joined);
  }

  /** No reading lies before 1970. */
  public static Periods of(long fromMillis, long untilMillis) {
    return new Periods(List.of(new Period(Math.max(0, fromMillis), untilMillis)));
  }

  /** Reads {@link #text}, or throws {@link IllegalArgumentException}. */
  public static Periods parse(String text) {
    return text.isEmpty()
        ? NONE
        : new Periods(Stream.of(text.split(",", -1)).map(Periods::parseOne).toList());
  }

  private static Period parseOne(String text) {
    long[] ends = Stream.of(text.split("-", -1)).mapToLong(Long::parseLong).toArray();
    if (ends.length != 2 || ends[0] >= ends[1]) {
      throw new IllegalArgumentException("a period needs a start and a later end");
    }
    return new Period(ends[0], ends[1]);
  }

  /** Such as {@code 1000-2000,5000-6000}. */
  public String text() {
    return list.stream()
        .map(one -> one.fromMillis + "-" + one.untilMillis)
        .collect(Collectors.joining(","));
  }

  public boolean isEmpty() {
    return list.isEmpty();
  }

  public Periods plus(Periods other) {
    return new Periods(Stream.concat(list.stream(), other.list.stream()).toList());
  }

  public Periods minus(Periods other) {
    return others().plus(other).others();
  }

  public Periods within(Periods other) {
    return minus(other.others());
  }

  private Periods others() {
    return new Periods(IntStream.rangeClosed(0, list.size()).mapToObj(this::gapBefore).toList());
  }

  private Period gapBefore(int place) {
    long fromMillis = place == 0 ? 0 : list.get(place - 1).untilMillis;
    long untilMillis = place == list.size() ? Box.FOREVER : list.get(place).fromMillis;
    return new Period(fromMillis, untilMillis);
  }

  /**
   * With its shortest gaps closed until so many periods are left, but not the gap around a time.
   */
  public Periods joinedTo(int most, long sparedMillis) {
    return plus(
        new Periods(
            IntStream.range(1, list.size())
                .mapToObj(this::gapBefore)
                .filter(gap -> sparedMillis < gap.fromMillis || sparedMillis >= gap.untilMillis)
                .sorted(Comparator.comparingLong(gap -> gap.untilMillis - gap.fromMillis))
                .limit(Math.max(0, list.size() - most))
                .toList()));
  }
}
