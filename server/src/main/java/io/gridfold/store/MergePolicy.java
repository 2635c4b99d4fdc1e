package io.gridfold.store;

import io.gridfold.cell.Part;
import io.gridfold.cell.Run;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Chooses what to merge. Only neighbours merge, so runs stay short in time, and only when the
 * result is several times the largest of them, so a row is rewritten a logarithmic number of times.
 */
record MergePolicy(StoreSettings settings) {
  private static final int MERGE_SEGMENTS = 4;

  /** Runs in memory that are worth merging, or none. */
  List<Run> runsToMerge(List<Run> runs) {
    return choose(runs, settings.mergeRuns(), false);
  }

  /** Segments that are worth merging, or none. */
  List<Run> segmentsToMerge(List<Segment> segments) {
    List<Run> runs =
        segments.stream()
            .filter(segment -> !segment.file().byPlace())
            .map(Segment::run)
            .sorted(Comparator.comparingLong(Run::typicalMillis))
            .toList();
    return choose(runs, MERGE_SEGMENTS, true);
  }

  /** Full tails come only from bulk loads. Their runs are better left to the next checkpoint. */
  private int mostRowsInMemory() {
    return Math.min(settings.segmentRows() / 3, 8 * settings.tailRows());
  }

  private List<Run> choose(List<Run> runs, int count, boolean sealed) {
    for (int from = 0; from < runs.size(); from++) {
      long rows = runs.get(from).rows();
      long weight = runs.get(from).weight();
      long largest = rows;
      int best = from;
      for (int until = from + 2; until <= runs.size(); until++) {
        Run last = runs.get(until - 1);
        rows += last.rows();
        weight += last.weight();
        largest = Math.max(largest, last.rows());
        if (weight > settings.segmentRows() || (!sealed && rows > mostRowsInMemory())) {
          break;
        }
        boolean full =
            until < runs.size() && weight + runs.get(until).weight() > settings.segmentRows();
        boolean small = rows <= 8L * settings.leafRows();
        if ((until - from >= count && largest * (count - 1) <= rows)
            || (sealed && (small || (full && 3 * largest <= 2 * rows)))) {
          best = until;
        }
      }
      if (best > from) {
        return runs.subList(from, best);
      }
    }
    return List.of();
  }

  /** The first few of some tails: so few that folding them need never wait for memory. */
  List<Part> tailsToFold(List<? extends Part> tails) {
    return groups(tails, settings.segmentRows() / 16).getFirst();
  }

  /** Divides parts, in order, into groups that each make one segment. */
  List<List<Part>> groupsToSeal(List<? extends Part> parts) {
    return groups(parts, settings.segmentRows());
  }

  private static List<List<Part>> groups(List<? extends Part> parts, int mostWeight) {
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
