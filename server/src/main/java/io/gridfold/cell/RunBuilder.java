package io.gridfold.cell;

import io.gridfold.env.Work;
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
    Work.ROW_BUILT.count(space.draft.rowsLeft());
    return space.draft.rowsLeft() == 0 ? null : new RunBuilder(space, shape).build();
  }

  /** Builds the latest slab first, so that late rows are carried back to the slab of their time. */
  private Run build() {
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
      Usual usual = usualTimes();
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
    Run run = Run.finish(out, slabs, draft);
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
    int childRows = shape.childRows(until - from);
    Timeline own =
        childRows == shape.leafRows() && until - from > shape.pieceRows() ? timeline : null;
    var children = new Cells(shape.fanOut());
    splitter.divideInPlace(
        from, until, childRows, (first, end) -> addCell(first, end, children, own));
    Summary summary = Summary.of(children);
    Cells pieces = own == null ? new Cells(0) : own.write(summary, shape.pieceRows(), leaves);
    siblings.addParent(summary, out.offset(), children.size(), pieces.size());
    children.write(out);
    if (own != null) {
      pieces.write(out);
    }
  }
}
