package io.gridfold.store;

import io.gridfold.cell.Part;
import io.gridfold.cell.Partials;
import io.gridfold.cell.Run;
import io.gridfold.cell.Search;
import io.gridfold.cell.Tail;
import io.gridfold.env.DamagedFileException;
import io.gridfold.reading.Box;
import io.gridfold.reading.Buckets;
import io.gridfold.reading.Selection;
import io.gridfold.reading.Totals;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A tile's readings, as parts that share none. Rows move from the open tail to the closed ones, to
 * runs in memory, to segments.
 */
record Version(
    Partials partials,
    List<Segment> segments,
    List<Run> runs,
    List<Tail> closed,
    @Nullable Tail open)
    implements TileVersion {

  /** The parts, oldest first, without the open tail. */
  List<Part> settledParts() {
    var parts = new ArrayList<Part>(segments.size() + runs.size() + closed.size() + 1);
    segments.forEach(segment -> parts.add(segment.run()));
    parts.addAll(runs);
    parts.addAll(closed);
    return parts;
  }

  List<Part> parts() {
    List<Part> parts = settledParts();
    if (open != null) {
      parts.add(open);
    }
    return parts;
  }

  @Override
  public void aggregate(Box clip, Buckets buckets, Totals totals) {
    DamagedFileException.whileMapped(() -> {
      Search.aggregate(parts(), clip, buckets, totals, partials);
      return totals;
    });
  }

  @Override
  public Cursor scan(Box box, Selection selection) {
    return new PartsCursor(parts(), box, selection);
  }

  TileStore.Size size() {
    long sealedRows = 0;
    long sealedBytes = 0;
    long foldedRows = 0;
    long unfoldedRows = open == null ? 0 : open.rows();
    long memoryBytes = open == null ? 0 : open.memoryBytes();
    for (Segment segment : segments) {
      sealedRows += segment.run().rows();
      sealedBytes += segment.file().bytes();
    }
    for (Run run : runs) {
      foldedRows += run.rows();
      memoryBytes += run.bytes().byteSize();
    }
    for (Tail tail : closed) {
      unfoldedRows += tail.rows();
      memoryBytes += tail.memoryBytes();
    }
    long rows = sealedRows + foldedRows + unfoldedRows;
    return new TileStore.Size(rows, sealedRows, sealedBytes, memoryBytes, unfoldedRows);
  }

  Version withTails(List<Tail> newlyClosed, @Nullable Tail newOpen) {
    return new Version(partials, segments, runs, replaced(closed, List.of(), newlyClosed), newOpen);
  }

  /** The same readings, with these segments, and with some runs in place of parts in memory. */
  Version rearranged(List<Segment> newSegments, List<? extends Part> gone, List<Run> added) {
    return new Version(
        partials,
        newSegments,
        replaced(runs, gone, added),
        replaced(closed, gone, List.of()),
        open);
  }

  /** Puts the added items where the first of those that go was, or else last. */
  static <T> List<T> replaced(List<T> items, List<?> gone, List<T> added) {
    if (gone.isEmpty() && added.isEmpty()) {
      return items;
    }
    var result = new ArrayList<>(items);
    int at = gone.isEmpty() ? -1 : items.indexOf(gone.getFirst());
    result.addAll(at < 0 ? items.size() : at, added);
    result.removeAll(gone);
    return List.copyOf(result);
  }
}
