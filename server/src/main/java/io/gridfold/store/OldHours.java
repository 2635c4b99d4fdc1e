package io.gridfold.store;

import io.gridfold.cell.PeriodBuilder;
import io.gridfold.cell.RunSource;
import io.gridfold.hot.HotVersion;
import io.gridfold.hot.SlabSource;
import io.gridfold.reading.Box;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * What becomes of a version's segments and slabs once they are old. Those of a <b>busy</b> hour
 * wait for its {@link Regrouping}, and so are rewritten once. Those of other hours are compacted at
 * once, and regrouped by days. See journal/old-hours-once.md. Immutable.
 */
final class OldHours {
  /** A period is busy if its rows would fill more segments than this. */
  private static final int BUSY_SEGMENTS = 3;

  private static final int HOURS_A_DAY = 24;

  record Period(Box times, List<RunSource.Stored> sources) {}

  private final NodeStores node;
  private final HotVersion hot;
  private final long hourMillis;

  /** In order of time. */
  private final List<RunSource.Stored> sources = new ArrayList<>();

  private final long latestMillis;
  private final Map<Long, Period> hours;

  OldHours(NodeStores node, Version version) {
    this.node = node;
    hourMillis = Math.max(1, node.settings.recentMillis());
    hot = version.hot();
    hot.slabs().forEach(slab -> sources.add(new SlabSource(slab)));
    latestMillis =
        Stream.concat(sources.stream(), version.segments().stream().map(Segment::run))
            .mapToLong(source -> source.usualTimes().untilMillis() - 1)
            .max()
            .orElse(0);
    version.segments().stream()
        .filter(segment -> !segment.file().byPlace() && node.policy.mayRewrite(segment.run()))
        .forEach(segment -> sources.add(segment.run()));
    sources.sort(Comparator.comparingLong(RunSource.Stored::typicalMillis));
    hours = busyPeriods(hourMillis);
  }

  /** Whether it is old, and no regrouping is soon to take it. */
  boolean isForCompacting(RunSource.Stored source) {
    return isOld(source)
        && !(fits(source, hourMillis) && hours.containsKey(source.typicalMillis() / hourMillis));
  }

  /** Another dataset's times, or a misdated load, must not make the rows of a running feed old. */
  private boolean isOld(RunSource.Stored source) {
    return node.isOld(source)
        && (!hot.hasFront() || source.typicalMillis() < hot.headTimes().untilMillis() - hourMillis);
  }

  /** The periods that may be regrouped now. One with too many slices is taken in equal parts. */
  Stream<Period> due(Box kept) {
    return Stream.concat(
            hours.values().stream(), busyPeriods(HOURS_A_DAY * hourMillis).values().stream())
        .filter(period -> isOver(period, kept))
        .map(this::firstPart);
  }

  private Map<Long, Period> busyPeriods(long millis) {
    var periods = new TreeMap<Long, Period>();
    for (RunSource.Stored source : sources) {
      if (fits(source, millis)) {
        periods
            .computeIfAbsent(
                source.typicalMillis() / millis,
                number ->
                    new Period(
                        Box.ALL.during(number * millis, (number + 1) * millis), new ArrayList<>()))
            .sources
            .add(source);
      }
    }
    periods
        .values()
        .removeIf(period ->
            RunSource.weight(period.sources) <= (long) BUSY_SEGMENTS * node.settings.segmentRows());
    return periods;
  }

  /** Rows outside a period get no slices, so a source that is mostly such stays out of it. */
  private static boolean fits(RunSource.Stored source, long periodMillis) {
    return MergePolicy.span(source.usualTimes()) / 2 <= periodMillis;
  }

  /** Whether the tile has gone on past the period or ends in it, and all of the period is old. */
  private boolean isOver(Period period, Box kept) {
    long untilMillis = period.times.untilMillis();
    return (kept.untilMillis() <= untilMillis || latestMillis >= untilMillis)
        && period.sources.stream()
            .allMatch(source ->
                isOld(source) && !(source instanceof SlabSource slab && !slab.at().isAllInFiles()));
  }

  private Period firstPart(Period period) {
    long most = (long) PeriodBuilder.MOST_SLICES * node.settings.segmentRows();
    int parts = (int) Math.ceilDiv(RunSource.weight(period.sources), most);
    return new Period(
        period.times, period.sources.subList(0, Math.ceilDiv(period.sources.size(), parts)));
  }
}
