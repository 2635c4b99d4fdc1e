package io.gridfold.store;

import io.gridfold.cell.Part;
import io.gridfold.cell.Run;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;

/**
 * Chooses what to merge. Only neighbours merge, so runs stay short in time, and only when the
 * result is several times the largest of them, so a row is rewritten a logarithmic number of times.
 */
record MergePolicy(StoreSettings settings) {
  private static final int MERGE_SEGMENTS = 4;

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

  /** Segments that are worth merging, or none. */
  List<Run> segmentsToMerge(List<Segment> segments, Predicate<Run> isOld) {
    List<Run> runs =
        segments.stream()
            .filter(segment -> !segment.file().byPlace())
            .map(Segment::run)
            .sorted(Comparator.comparingLong(Run::typicalMillis))
            .toList();
    return choose(runs, run -> waits(run, isOld));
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
