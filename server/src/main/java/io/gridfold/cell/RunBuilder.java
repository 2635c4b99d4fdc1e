package io.gridfold.cell;

import io.gridfold.cell.codec.Image;
import io.gridfold.env.Work;
import io.gridfold.reading.Box;
import io.gridfold.reading.Rows;
import java.lang.foreign.MemorySegment;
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

  private record Usual(long fromMillis, long untilMillis) {}

  private final UnpackedRows draft;
  private final RunShape shape;
  private final Splitter splitter;
  private final Image.Writer out;
  private final LeafWriter leaves;

  private RunBuilder(Workspace space, RunShape shape) {
    this.shape = shape;
    draft = space.draft;
    splitter = space.splitter;
    out = space.out;
    int rows = draft.size();
    Sensors sensors = draft.sensors();
    int sensorWords = sensors.offset(sensors.size()) / 8 + sensors.size() / 4;
    out.begin(rows + rows / 2 + sensorWords + 64);
    leaves = new LeafWriter(draft, out, Math.min(shape.leafRows(), rows));
  }

  /** The parts' rows that lie in a box, or null if there are none. */
  public static @Nullable Run merge(
      List<? extends RunSource> parts, Box kept, RunShape shape, Workspace space) {
    space.draft.begin(parts, kept);
    Work.ROW_BUILT.count(space.draft.size());
    return space.draft.size() == 0 ? null : new RunBuilder(space, shape).build();
  }

  /** The places, times and values of some rows from one on. The run outlives the workspace. */
  static Run nameless(Rows rows, int from, RunShape shape, Workspace space) {
    space.draft.beginNameless(rows, from);
    Work.ROW_BUILT.count(space.draft.size());
    long[] words = new RunBuilder(space, shape).build().bytes().toArray(Image.WORD);
    return Run.open("a tail's cells", MemorySegment.ofArray(words));
  }

  private Run build() {
    var slabs = new Cells(MAX_SLABS);
    splitter.begin();
    Usual usual = usualTimes();
    int until = splitter.splitAtTime(0, draft.size(), usual.untilMillis);
    int from = splitter.splitAtTime(0, until, usual.fromMillis);
    addSlabs(0, from, Math.min(shape.slabs(from, 0), MAX_SLABS / 2), slabs);
    int count = shape.slabs(until - from, splitter.spanMillis(from, until));
    addSlabs(from, until, Math.min(count, MAX_SLABS - 1 - slabs.size()), slabs);
    addSlabs(until, draft.size(), 1, slabs);
    return Run.finish(out, slabs, draft, leaves.zones);
  }

  /** The times of the rows but the stragglers, of which a few rows have none. */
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

  private void addSlabs(int from, int until, int count, Cells slabs) {
    if (from < until) {
      int slabRows = Math.ceilDiv(until - from, count * shape.leafRows()) * shape.leafRows();
      splitter.divideInTime(
          from,
          until,
          slabRows,
          (first, end) -> {
            splitter.turnToPlace(first, end);
            addCell(first, end, slabs);
          });
    }
  }

  private void addCell(int from, int until, Cells siblings) {
    if (until - from <= shape.leafRows()) {
      leaves.write(splitter.rows(), from, until, siblings);
      return;
    }
    var children = new Cells(shape.fanOut());
    splitter.divideInPlace(
        from, until, shape.childRows(until - from), (first, end) -> addCell(first, end, children));
    siblings.addParent(Summary.of(children), out.offset(), children.size());
    children.write(out);
  }
}
