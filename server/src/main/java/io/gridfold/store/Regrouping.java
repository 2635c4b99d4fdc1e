package io.gridfold.store;

import io.gridfold.cell.PeriodBuilder;
import io.gridfold.cell.PlaceSample;
import io.gridfold.cell.Run;
import io.gridfold.reading.Box;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites the segments of one old hour, which divide it in time, as about as many that divide it
 * by place. They are then the top of one tree for the whole hour, and their outlines are its
 * coarsest cells. A long window meets the edge of its box once an hour, and not once in each
 * segment. A short one reads slices that are as thin as the old segments; see {@link
 * PeriodBuilder}. A slow feed is regrouped by days.
 *
 * <p>It writes one segment at each step, and none counts until one manifest swaps them all for the
 * old. The store's disk job owns it.
 */
final class Regrouping {
  private static final int LEAST_SEGMENTS = 4;
  private static final int HOURS_A_DAY = 24;
  private static final int POINTS_A_SEGMENT = 1_024;

  /** Segments are planned this full, since the sample is rough. */
  private static final double FILL = 0.9;

  /** The old segments and the new take room together, and must not fill the disk. */
  private static final long SPARE_BYTES = 1 << 30;

  private final NodeStores node;
  private final Folder folder;
  private final Sealer sealer;
  private @Nullable Work work;

  /** Set when too many rows share a point and an instant. */
  private boolean hopeless;

  private record Work(
      List<Run> sources, Box period, ArrayDeque<PlaceSample> left, List<Segment> written) {}

  Regrouping(NodeStores node, Folder folder, Sealer sealer) {
    this.node = node;
    this.folder = folder;
    this.sealer = sealer;
  }

  /** While it is, nothing else may merge or trim the store's segments. */
  boolean isUnderWay() {
    return work != null;
  }

  /** Begins if some period is due, and no other store of the node is regrouping. */
  boolean begin(List<Segment> segments, Box kept) {
    List<Segment> old =
        segments.stream()
            .filter(segment -> !segment.file().byPlace() && node.isOld(segment.run()))
            .filter(segment -> node.policy.mayRewrite(segment.run()))
            .toList();
    if (hopeless || !node.mayRegroup || old.size() < LEAST_SEGMENTS) {
      return false;
    }
    long hourMillis = Math.max(1, node.settings.recentMillis());
    return begin(old, segments, kept, hourMillis)
        || begin(old, segments, kept, HOURS_A_DAY * hourMillis);
  }

  private boolean begin(List<Segment> old, List<Segment> all, Box kept, long periodMillis) {
    TreeMap<Long, List<Segment>> byPeriod =
        old.stream()
            .sorted(Comparator.comparingLong(segment -> segment.run().typicalMillis()))
            .collect(
                Collectors.groupingBy(
                    segment -> segment.run().typicalMillis() / periodMillis,
                    TreeMap::new,
                    Collectors.toList()));
    for (var group : byPeriod.entrySet()) {
      long fromMillis = group.getKey() * periodMillis;
      Box period = Box.ALL.during(fromMillis, fromMillis + periodMillis);
      List<Segment> sources = group.getValue();
      if (sources.size() >= LEAST_SEGMENTS && isOver(period, all, kept)) {
        return begin(
            sources.subList(0, Math.min(sources.size(), PeriodBuilder.MOST_SLICES)), period, kept);
      }
    }
    return false;
  }

  /** Whether the tile has gone on past the period or ends in it, and all of the period is old. */
  private boolean isOver(Box period, List<Segment> all, Box kept) {
    boolean passed = kept.untilMillis() <= period.untilMillis();
    for (Segment segment : all) {
      if (segment.run().typicalMillis() >= period.untilMillis()) {
        passed = true;
      } else if (!node.isOld(segment.run())) {
        return false;
      }
    }
    return passed;
  }

  private boolean begin(List<Segment> sources, Box period, Box kept) {
    long bytes = sources.stream().mapToLong(segment -> segment.file().bytes()).sum();
    if (node.regrouping.get()
        || folder.freeBytes() < 2 * bytes + SPARE_BYTES
        || node.regrouping.getAndSet(true)) {
      return false;
    }
    List<Run> runs = sources.stream().map(Segment::run).toList();
    var begun = new Work(runs, period, new ArrayDeque<>(), new ArrayList<>());
    work = begun;
    begun.left.add(
        PlaceSample.of(runs, kept, Math.ceilDiv(node.settings.segmentRows(), POINTS_A_SEGMENT)));
    return true;
  }

  /** Takes the next step, unless the node has no memory for it now. The job is then woken later. */
  boolean step(Job job) {
    if (!(work instanceof Work now)) {
      return false;
    }
    if (!(now.left.peek() instanceof PlaceSample next)) {
      sealer.swap(now.sources, List.of(), now.written);
      node.regroupings.accept(1);
      end();
      return true;
    }
    double weight =
        now.sources.stream()
            .mapToDouble(
                run -> (double) run.rowsIn(next.box()) * (double) run.weight() / run.rows())
            .sum();
    if (weight <= node.settings.segmentRows()) {
      return node.withRoomFor(now.sources, job, () -> write(now, now.left.remove().box()));
    }
    int pieces = (int) Math.ceil(weight / (FILL * node.settings.segmentRows()));
    List<PlaceSample> parts = now.left.remove().divide(Math.floor(pieces / 2.0) / pieces);
    parts.reversed().forEach(now.left::push);
    if (parts.isEmpty()) {
      hopeless = true;
      end();
    }
    return true;
  }

  private void write(Work now, Box box) {
    List<Run> sources = now.sources.stream().filter(run -> run.bounds().overlaps(box)).toList();
    node.workspaces.lend(space -> {
      if (PeriodBuilder.merge(
              sources, box, now.period, now.sources.size(), node.settings.leafRows(), space)
          instanceof Run run) {
        now.written.add(folder.writeAside(run, true));
      }
      return now;
    });
  }

  /** Deletes what it has written, unless a manifest names that now. */
  void end() {
    if (work != null) {
      work = null;
      node.regrouping.set(false);
      folder.dropAside();
    }
  }
}
