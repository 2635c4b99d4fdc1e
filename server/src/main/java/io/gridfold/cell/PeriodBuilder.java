package io.gridfold.cell;

import io.gridfold.cell.codec.Image;
import io.gridfold.env.Work;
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
  /** A period has so many slices at most, or so many groups of so many. */
  static final int FAN_OUT = 8;

  public static final int MOST_SLICES = FAN_OUT * FAN_OUT;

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
    shape = RunShape.thick(leafRows);
    int rows = draft.size();
    out.begin(rows + rows / 2 + 64);
    leaves = new LeafWriter(draft, out, Math.min(leafRows, rows));
    var codes = new SensorCodes(draft.sensors().size());
    whole =
        (from, until, siblings) -> leaves.writeOld(splitter.rows(), from, until, siblings, codes);
  }

  /** The sources' rows that lie in a box, or null if there are none. It has no filter. */
  public static @Nullable Run merge(
      List<? extends RunSource> sources,
      Box kept,
      Box period,
      int slices,
      int leafRows,
      Workspace space) {
    space.draft.begin(sources, kept);
    Work.ROW_BUILT.count(space.draft.size());
    return space.draft.size() == 0
        ? null
        : new PeriodBuilder(space, leafRows).build(period, Math.clamp(slices, 1, MOST_SLICES));
  }

  /** The same for some rows of a run that has a period, with slices as thin as before. */
  public static @Nullable Run trim(
      Run run, RunSource rows, Box kept, int leafRows, Workspace space) {
    Cells cells = run.slabs();
    int cell = cells.period();
    Box period = Box.ALL.during(cells.timeMin(cell), cells.timeMax(cell) + 1);
    for (; cells.isDividedInTime(cell); cell = 0) {
      cells = new Cells(FAN_OUT).readChildren(run.image(), cells, cell);
    }
    int slices = Math.ceilDiv(rows.rowsIn(kept.intersect(period)), cells.count(0));
    return merge(List.of(rows), kept, period, slices, leafRows, space);
  }

  private Run build(Box period, int slices) {
    splitter.begin();
    splitter.sortRoughlyInTime();
    int until = splitter.splitAtTime(0, draft.size(), period.untilMillis());
    int from = splitter.splitAtTime(0, until, period.fromMillis());
    var slabs = new Cells(3);
    addTree(until, draft.size(), slabs);
    addPeriod(from, until, slices, slabs);
    addTree(0, from, slabs);
    return Run.finish(out, slabs, draft, leaves.zones);
  }

  private void addPeriod(int from, int until, int sliceCount, Cells slabs) {
    if (until - from <= shape.leafRows() || sliceCount == 1) {
      addTree(from, until, slabs);
      return;
    }
    int sliceRows = Math.ceilDiv(until - from, sliceCount * shape.leafRows()) * shape.leafRows();
    Cells slices = slices(from, until, sliceRows);
    Summary summary = Summary.of(slices);
    Cells overview =
        children(
            from,
            until,
            (first, end, siblings) ->
                leaves.writeOverview(splitter.rows(), first, end, siblings, summary.timeMin));
    slabs.addDividedInTime(summary, out.offset(), slices.size(), overview.size());
    slices.write(out);
    overview.write(out);
  }

  /** Writes the slices of a range, and returns their cells or those of their groups. */
  private Cells slices(int from, int until, int sliceRows) {
    var cells = new Cells(FAN_OUT);
    if (until - from <= FAN_OUT * sliceRows) {
      splitter.divideInTime(from, until, sliceRows, (first, end) -> addTree(first, end, cells));
    } else {
      splitter.divideInTime(
          from,
          until,
          FAN_OUT * sliceRows,
          (first, end) -> {
            Cells group = slices(first, end, sliceRows);
            cells.addDividedInTime(Summary.of(group), out.offset(), group.size(), 0);
            group.write(out);
          });
    }
    return cells;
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
      siblings.addParent(Summary.of(children), out.offset(), children.size());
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
