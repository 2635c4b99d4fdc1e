package io.gridfold.cell;

import io.gridfold.reading.Box;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Merges parts into a run. Rows are divided in time into slabs, and each slab in place into a tree
 * of full leaves. Stragglers, far earlier or later than the rest, get slabs of their own, so that
 * they do not stretch every cell's time range. One thread uses it.
 */
public final class RunBuilder {
  private static final int TIME_SAMPLE = 256;

  /** A search keeps a bit for each in an int. */
  private static final int MAX_SLABS = 32;

  private final Draft draft;
  private final Shape shape;
  private final Splitter splitter;
  private final Image.Writer out;
  private final LeafWriter leaves;
  private final @Nullable Timeline timeline;
  private boolean anyTimeline;

  private RunBuilder(Draft draft, Shape shape) {
    this.draft = draft;
    this.shape = shape;
    splitter = new Splitter(draft);
    Sensors sensors = draft.sensors();
    int sensorWords = sensors.offset(sensors.size()) / 8 + sensors.size() / 4;
    out =
        new Image.Writer(
            draft.size()
                + draft.size() / 2
                + sensorWords
                + 64
                + (shape.timelines() ? draft.size() / 8 : 0));
    leaves = new LeafWriter(draft, out, Math.min(shape.pieceRows(), draft.size()));
    int parentRows = Math.min(shape.fanOut() * shape.leafRows(), draft.size());
    timeline = shape.timelines() ? new Timeline(parentRows) : null;
  }

  /**
   * The parts' rows that lie in a box, or null if there are none.
   *
   * @param lasting whether the run is for a file, and so worth listing each sensor only once
   */
  public static @Nullable Run merge(
      List<? extends Part> parts, Box kept, Shape shape, boolean lasting) {
    var draft = new Draft(parts, kept, new Sensors(lasting));
    return draft.size() == 0 ? null : new RunBuilder(draft, shape).build();
  }

  private Run build() {
    var slabs = new Cells(MAX_SLABS);
    int from = 0;
    int until = draft.size();
    if (until > shape.fanOut() * shape.leafRows()) {
      long[] times = new long[TIME_SAMPLE];
      Arrays.setAll(times, i -> draft.time((int) ((long) i * draft.size() / TIME_SAMPLE)));
      Arrays.sort(times);
      long early = times[TIME_SAMPLE / 32];
      long late = times[TIME_SAMPLE - 1 - TIME_SAMPLE / 32];
      long margin = (late - early) / 10;
      from = splitter.splitAtTime(0, until, early - margin);
      until = splitter.splitAtTime(from, until, late + margin + 1);
    }
    addSlab(0, from, slabs);
    long count = Math.round((double) (until - from) / shape.slabRows());
    addSlabs(from, until, Math.clamp(count, 1, MAX_SLABS - 2), slabs);
    addSlab(until, draft.size(), slabs);
    Run run = Run.finish(out, slabs, draft.sensors(), anyTimeline);
    run.setFilter(Filter.of(draft));
    return run;
  }

  private void addSlabs(int from, int until, int count, Cells slabs) {
    if (count == 1) {
      addSlab(from, until, slabs);
    } else {
      int middle = from + (until - from) / count * (count / 2);
      splitter.splitInTime(from, middle, until);
      addSlabs(from, middle, count / 2, slabs);
      addSlabs(middle, until, count - count / 2, slabs);
    }
  }

  private void addSlab(int from, int until, Cells slabs) {
    if (from < until) {
      splitter.turnToPlace(from, until);
      addCell(from, until, slabs, null);
    }
  }

  private void addCell(int from, int until, Cells siblings, @Nullable Timeline ofParent) {
    if (until - from <= shape.leafRows()) {
      leaves.write(splitter.rows(), from, until, siblings, ofParent);
      return;
    }
    int childRows = shape.leafRows();
    while ((long) childRows * shape.fanOut() < until - from) {
      childRows *= shape.fanOut();
    }
    Timeline own =
        childRows == shape.leafRows() && until - from > shape.pieceRows() ? timeline : null;
    var children = new Cells(shape.fanOut());
    addCells(from, until, childRows, children, own);
    Summary summary = Summary.of(children);
    Cells pieces = own == null ? new Cells(0) : own.write(summary, shape.pieceRows(), leaves);
    siblings.addParent(summary, out.offset(), children.size(), pieces.size());
    children.write(out);
    if (own != null) {
      pieces.write(out);
      anyTimeline = true;
    }
  }

  /** Splits a range at its median, to the nearest whole cell, until each piece is one cell. */
  private void addCells(
      int from, int until, int cellRows, Cells siblings, @Nullable Timeline ofParent) {
    int cells = Math.ceilDiv(until - from, cellRows);
    if (cells == 1) {
      addCell(from, until, siblings, ofParent);
    } else {
      int middle = from + cells / 2 * cellRows;
      splitter.splitInPlace(from, middle, until);
      addCells(from, middle, cellRows, siblings, ofParent);
      addCells(middle, until, cellRows, siblings, ofParent);
    }
  }
}
