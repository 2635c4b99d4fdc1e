package io.gridfold.store;

import io.gridfold.cell.Part;
import io.gridfold.cell.Run;
import io.gridfold.cell.Tail;
import io.gridfold.reading.Box;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Chooses what to merge. Runs merge with those of the same times, and small ones with their
 * neighbours, so they stay short in time. They do so only when the result is several times the
 * largest of them, so a row is rewritten a logarithmic number of times.
 */
record MergePolicy(StoreSettings settings) {
  private static final int MERGE_SEGMENTS = 4;

  /** No more runs of the same times are merged at once. */
  private static final int MOST_OVERLAPPING = 16;

  /**
   * A segment that is most of a slab is no quicker to search for being merged, so it waits until it
   * is old, when it is rewritten anyway.
   */
  boolean waits(Run run, Predicate<Run> isOld) {
    return 2L * run.rows() >= settings.slabRows() && !isOld.test(run);
  }

  /** A segment copied from a larger node may be too big to unpack here. */
  boolean mayRewrite(Run run) {
    return run.weight() <= 3L * settings.segmentRows() / 2;
  }

  /** Neighbours that are worth merging into one segment, or none. */
  List<Run> segmentsToMerge(List<Segment> segments, Predicate<Run> isOld) {
    return choose(inOrder(segments, Run::typicalMillis), run -> waits(run, isOld));
  }

  private List<Run> inOrder(List<Segment> segments, ToLongFunction<Run> time) {
    return segments.stream()
        .filter(segment -> !segment.file().byPlace() && mayRewrite(segment.run()))
        .map(Segment::run)
        .sorted(Comparator.comparingLong(time))
        .toList();
  }

  /**
   * Groups of runs with about the same times and sizes, however full. Divided anew in time, they
   * are one deep. So in any order of arrival, an instant lies in only a few runs of each size and
   * span.
   */
  Stream<List<Run>> overlapping(List<Segment> segments, List<Tail> tails) {
    List<Run> runs = inOrder(segments, run -> run.usualTimes().fromMillis());
    return IntStream.range(0, runs.size())
        .mapToObj(first -> alikeInSize(alikeInTime(runs.subList(first, runs.size()))))
        .filter(group -> !group.isEmpty() && !isGrowing(group, tails));
  }

  /**
   * While a backlog still brings rows of a group's times, the cores are needed for those, and the
   * result would soon be merged again.
   */
  private static boolean isGrowing(List<Run> group, List<Tail> tails) {
    Box times = group.getLast().usualTimes();
    long millis = times.fromMillis() + span(times) / 2;
    return group.size() < MOST_OVERLAPPING
        && tails.stream()
            .anyMatch(tail -> tail.bounds().overlaps(Box.ALL.during(millis, millis + 1)));
  }

  /** Those that begin in the first half of the first one, and are from half to twice as long. */
  private static List<Run> alikeInTime(List<Run> runs) {
    Box first = runs.getFirst().usualTimes();
    return runs.stream()
        .takeWhile(run -> run.usualTimes().fromMillis() - first.fromMillis() <= span(first) / 2)
        .filter(run ->
            span(run.usualTimes()) > span(first) / 2 && span(run.usualTimes()) / 2 < span(first))
        .toList();
  }

  private static List<Run> alikeInSize(List<Run> runs) {
    List<Run> bySize = runs.stream().sorted(Comparator.comparingInt(Run::rows)).toList();
    for (int until = bySize.size(); until >= MERGE_SEGMENTS; until--) {
      List<Run> group = bySize.subList(Math.max(0, until - MOST_OVERLAPPING), until);
      if ((MERGE_SEGMENTS - 1L) * group.getLast().rows()
          <= group.stream().mapToLong(Run::rows).sum()) {
        return group;
      }
    }
    return List.of();
  }

  static long span(Box times) {
    return times.untilMillis() - times.fromMillis();
  }

  private List<Run> choose(List<Run> runs, Predicate<Run> waits) {
    for (int from = 0; from < runs.size(); from++) {
      long rows = runs.get(from).rows();
      long weight = runs.get(from).weight();
      long largest = rows;
      int best = from;
      for (int until = from + 2; until <= runs.size() && !waits.test(runs.get(from)); until++) {
        Run last = runs.get(until - 1);
        rows += last.rows();
        weight += last.weight();
        largest = Math.max(largest, last.rows());
        if (weight > settings.segmentRows() || waits.test(last)) {
          break;
        }
        boolean full =
            until < runs.size() && weight + runs.get(until).weight() > settings.segmentRows();
        boolean small = rows <= 8L * settings.leafRows();
        if ((until - from >= MERGE_SEGMENTS && largest * (MERGE_SEGMENTS - 1) <= rows)
            || small
            || (full && 3 * largest <= 2 * rows)) {
          best = until;
        }
      }
      if (best > from) {
        return runs.subList(from, best);
      }
    }
    return List.of();
  }

  /** Divides parts, in order, into groups that each make one segment. */
  List<List<Part>> groupsToSeal(List<? extends Part> parts) {
    int mostWeight = settings.segmentRows();
    var groups = new ArrayList<List<Part>>();
    long weight = mostWeight;
    for (Part part : parts) {
      if (weight + part.weight() > mostWeight) {
        groups.add(new ArrayList<>());
        weight = 0;
      }
      groups.getLast().add(part);
      weight += part.weight();
    }
    return groups;
  }
}
