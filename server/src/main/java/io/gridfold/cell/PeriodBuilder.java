package io.gridfold.cell;

import io.gridfold.reading.Box;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Builds a run of old rows that serves short windows and long ones. No one tree can, so its
 * <b>period</b>, which is a slab for an hour or a day, holds the rows twice. Its children are
 * <b>slices</b> of time, each a tree in place. Beside them is its <b>overview</b>: one tree for the
 * whole period, with places and values alone. Rows before and after the period get plain slabs, so
 * a window that ends with it crosses no cell. See journal/old-hours.md. One thread uses it.
 */
public final class PeriodBuilder {
  private interface LeafKind {
    void write(int from, int until, Cells siblings);
  }

  private final UnpackedRows draft;
  private final Splitter splitter;
  private final Image.Writer out;
  private final LeafWriter leaves;
  private final RunShape shape;
  private final LeafKind whole;

  private PeriodBuilder(Workspace space, int leafRows) {
    draft = space.draft;
    splitter = space.splitter;
    out = space.out;
    shape = new RunShape(leafRows, Integer.MAX_VALUE, false);
    int rows = draft.rowsLeft();
    out.begin(rows + rows / 2 + 64);
    leaves = new LeafWriter(draft, out, Math.min(leafRows, rows));
    var codes = new SensorCodes(draft.sensors().size());
    whole =
        (from, until, siblings) -> leaves.writeOld(splitter.rows(), from, until, siblings, codes);
  }

  /** The runs' rows that lie in a box, or null if there are none. It has no filter. */
  public static @Nullable Run merge(
      List<Run> runs, Box kept, Box period, int slices, int leafRows, Workspace space) {
    space.draft.begin(runs, kept);
    return space.draft.rowsLeft() == 0
        ? null
        : new PeriodBuilder(space, leafRows).build(period, Math.min(slices, Cells.MAX_ROOTS));
  }

  /** The same for what stays of a run that has a period, with slices as thin as before. */
  public static @Nullable Run trim(Run run, Box kept, int leafRows, Workspace space) {
    Cells slabs = run.slabs();
    Box period = Box.ALL.during(slabs.timeMin(slabs.period()), slabs.timeMax(slabs.period()) + 1);
    int rows = run.rowsIn(period.during(kept.fromMillis(), kept.untilMillis()).intersect(period));
    long slices = Math.ceilDiv((long) run.slices() * rows, slabs.count(slabs.period()));
    return merge(List.of(run), kept, period, (int) Math.max(1, slices), leafRows, space);
  }

  private Run build(Box period, int slices) {
    draft.fill(draft.rowsLeft());
    splitter.begin();
    int until = splitter.splitAtTime(0, draft.size(), period.untilMillis());
    int from = splitter.splitAtTime(0, until, period.fromMillis());
    var slabs = new Cells(3);
    addTree(until, draft.size(), slabs);
    addPeriod(from, until, slices, slabs);
    addTree(0, from, slabs);
    return Run.finish(out, slabs, draft.sensors(), false);
  }

  private void addPeriod(int from, int until, int sliceCount, Cells slabs) {
    if (until - from <= shape.leafRows() || sliceCount == 1) {
      addTree(from, until, slabs);
      return;
    }
    var slices = new Cells(sliceCount);
    int sliceLeaves = Math.ceilDiv(until - from, sliceCount * shape.leafRows());
    splitter.divideInTime(
        from, until, sliceLeaves * shape.leafRows(), (first, end) -> addTree(first, end, slices));
    Summary summary = Summary.of(slices);
    Cells overview =
        children(
            from,
            until,
            (first, end, siblings) ->
                leaves.writeOverview(splitter.rows(), first, end, siblings, summary.timeMin));
    slabs.addPeriod(summary, out.offset(), slices.size(), overview.size());
    slices.write(out);
    overview.write(out);
  }

  private void addTree(int from, int until, Cells siblings) {
    if (from < until) {
      splitter.turnToPlace(from, until);
      addCell(from, until, siblings, whole);
    }
  }

  private void addCell(int from, int until, Cells siblings, LeafKind kind) {
    if (until - from <= shape.leafRows()) {
      kind.write(from, until, siblings);
    } else {
      Cells children = children(from, until, kind);
      siblings.addParent(Summary.of(children), out.offset(), children.size(), 0);
      children.write(out);
    }
  }

  /** Writes the trees below a cell, and returns their top cells. */
  private Cells children(int from, int until, LeafKind kind) {
    var children = new Cells(shape.fanOut());
    splitter.divideInPlace(
        from,
        until,
        shape.childRows(until - from),
        (first, end) -> addCell(first, end, children, kind));
    return children;
  }
}
