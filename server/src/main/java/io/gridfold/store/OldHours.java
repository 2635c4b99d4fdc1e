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

  /**
   * Some times, and sources of their rows. Those may have other rows too.
   *
   * @param whole whether no other source has any, so that it has the same rows on each replica
   */
  record Period(Box times, List<RunSource.Stored> sources, boolean whole) {}

  private final NodeStores node;
  private final HotVersion hot;
  private final long hourMillis;

  /** In order of time. */
  private final List<RunSource.Stored> sources = new ArrayList<>();

  private final long latestMillis;
  private final Map<Long, Period> hours;

  OldHours(NodeStores node, Version version) {
    this.node = node;
    hourMillis = node.hourMillis();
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

  /** The times of the periods that may be regrouped now. */
  Stream<Box> due(Box kept) {
    return Stream.concat(
            hours.values().stream(), busyPeriods(HOURS_A_DAY * hourMillis).values().stream())
        .filter(period -> isOver(period, kept))
        .map(Period::times);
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
                        Box.ALL.during(number * millis, (number + 1) * millis),
                        new ArrayList<>(),
                        false))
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

  /**
   * Whether the tile has gone on past the period or ends in it, and all of the period is old. So
   * must be each slab that reaches into it.
   */
  private boolean isOver(Period period, Box kept) {
    long untilMillis = period.times.untilMillis();
    return (kept.untilMillis() <= untilMillis || latestMillis >= untilMillis)
        && period.sources.stream().allMatch(this::isOld)
        && sources.stream()
            .allMatch(source ->
                !(source instanceof SlabSource slab && slab.bounds().overlaps(period.times))
                    || (isOld(slab) && slab.at().isAllInFiles()));
  }

  /** Of a period's own sources. */
  long weightOf(Box period) {
    return RunSource.weight(ownSources(period));
  }

  private List<RunSource.Stored> ownSources(Box period) {
    return sources.stream().filter(one -> belongs(one, period)).toList();
  }

  /** A period that is due, or if that has too many slices, the first of equal parts. */
  Period firstPart(Box period) {
    List<RunSource.Stored> own = ownSources(period);
    long most = (long) PeriodBuilder.MOST_SLICES * node.settings.segmentRows();
    int count = Math.ceilDiv(own.size(), (int) Math.ceilDiv(RunSource.weight(own), most));
    boolean parts =
        count < own.size() && own.get(count).typicalMillis() > own.getFirst().typicalMillis();
    return part(
        period,
        parts ? period.during(period.fromMillis(), own.get(count).typicalMillis()) : period);
  }

  /**
   * Some times within a period that is due, with every source that has rows in them. The sources of
   * other periods are left out if they outweigh its own, as when every file has a few misdated
   * rows.
   */
  Period part(Box period, Box times) {
    List<RunSource.Stored> all =
        sources.stream()
            .filter(one -> one.bounds().overlaps(times))
            .filter(one -> belongs(one, period) || one.rowsIn(times) > 0)
            .toList();
    List<RunSource.Stored> own = all.stream().filter(one -> belongs(one, period)).toList();
    boolean whole = RunSource.weight(all) <= 2 * RunSource.weight(own);
    return new Period(times, whole ? all : own, whole);
  }

  private static boolean belongs(RunSource.Stored source, Box period) {
    return fits(source, MergePolicy.span(period))
        && source.typicalMillis() >= period.fromMillis()
        && source.typicalMillis() < period.untilMillis();
  }
}
