package io.gridfold.cell;

import io.gridfold.env.Turn;
import io.gridfold.reading.Box;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Merges parts into a run. Rows are divided in time into slabs, and each slab in place into a tree
 * of full leaves. Stragglers, far earlier or later than the rest, get slabs of their own, so that
 * they do not stretch every cell's time range. If the shape asks for it, each parent of leaves gets
 * a {@link Timeline}. One thread uses it.
 */
public final class RunBuilder {
  private static final int TIME_SAMPLE = 256;

  /** A search keeps a bit for each in an int. */
  private static final int MAX_SLABS = 32;

  private record Usual(long fromMillis, long untilMillis) {}

  private final UnpackedRows draft;
  private final RunShape shape;
  private final Splitter splitter;
  private final Image.Writer out;
  private final LeafWriter leaves;
  private final @Nullable Timeline timeline;
  private boolean anyTimeline;

  private RunBuilder(Workspace space, RunShape shape) {
    this.shape = shape;
    draft = space.draft;
    splitter = space.splitter;
    out = space.out;
    int rows = draft.rowsLeft();
    Sensors sensors = draft.sensors();
    int sensorWords = sensors.offset(sensors.size()) / 8 + sensors.size() / 4;
    out.begin(rows + rows / 2 + sensorWords + 64);
    leaves = new LeafWriter(draft, out, Math.min(shape.pieceRows(), rows));
    int parentRows = Math.min(shape.fanOut() * shape.leafRows(), rows);
    timeline = shape.timelines() ? new Timeline(parentRows) : null;
  }

  /** The parts' rows that lie in a box, or null if there are none. */
  public static @Nullable Run merge(
      List<? extends Part> parts, Box kept, RunShape shape, Workspace space) {
    space.draft.begin(parts, kept);
    return space.draft.rowsLeft() == 0 ? null : new RunBuilder(space, shape).build(null);
  }

  /**
   * The same, as one slab for a period of time, with no timelines. Rows before and after the period
   * get slabs of their own, so a window that ends with it crosses no cell.
   */
  public static @Nullable Run mergePeriod(
      List<Run> runs, Box kept, Box period, int leafRows, Workspace space) {
    space.draft.begin(runs, kept);
    return space.draft.rowsLeft() == 0
        ? null
        : new RunBuilder(space, new RunShape(leafRows, Integer.MAX_VALUE, false))
            .build(new Usual(period.fromMillis(), period.untilMillis()));
  }

  /** Builds the latest slab first, so that late rows are carried back to the slab of their time. */
  private Run build(@Nullable Usual period) {
    var slabs = new Cells(MAX_SLABS);
    var filter = new Filter(draft.rowsLeft());
    int count =
        Math.clamp(Math.round((double) draft.rowsLeft() / shape.slabRows()), 1, MAX_SLABS - 2);
    for (int left = count, carried = 0; left > 0; left--) {
      int rows = draft.rowsLeft() / left;
      // Neighbouring slabs overlap a little in time.
      draft.fill(rows + rows / 16);
      filter.add(draft, carried);
      splitter.begin();
      Usual usual = period != null ? period : usualTimes();
      int until = draft.size();
      if (left == count) {
        until = splitter.splitAtTime(0, until, usual.untilMillis);
        addSlab(until, draft.size(), slabs);
      }
      int from = splitter.splitAtTime(0, until, usual.fromMillis);
      if (left == 1) {
        addSlab(from, until, slabs);
        addSlab(0, from, slabs);
      } else {
        carried = Math.max(from, until - rows);
        splitter.splitInTime(from, carried, until);
        addSlab(carried, until, slabs);
        draft.keep(splitter.rows(), carried);
      }
    }
    Run run = Run.finish(out, slabs, draft.sensors(), anyTimeline);
    run.setFilter(filter);
    return run;
  }

  /** The times of the unpacked rows but the stragglers, of which a few rows have none. */
  private Usual usualTimes() {
    if (draft.size() <= shape.fanOut() * shape.leafRows()) {
      return new Usual(0, Box.FOREVER);
    }
    long[] times = new long[TIME_SAMPLE];
    Arrays.setAll(times, i -> draft.time((int) ((long) i * draft.size() / TIME_SAMPLE)));
    Arrays.sort(times);
    int first = TIME_SAMPLE / 32;
    int last = TIME_SAMPLE - 1 - first;
    long early = times[first];
    long late = times[last];
    // A backfill beside the live feed leaves a gap, and all that lies before it is set apart.
    for (int i = first; i < last; i++) {
      if (times[i + 1] - times[i] > (late - early) / 2) {
        early = times[i + 1 + (last - i) / 32];
        break;
      }
    }
    long margin = (late - early) / 10;
    return new Usual(early - margin, late + margin + 1);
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
    Turn.giveWay();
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
