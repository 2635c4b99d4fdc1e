package io.gridfold.hot;

import io.gridfold.reading.Box;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Slabs in order of time, and a head with the rows that come after them. Each slab's bins, splits
 * and value code are chosen for the rows that it begins with. One thread uses it at a time.
 */
final class Layer {
  final List<SlabWriter> slabs = new ArrayList<>();
  final RecentRows recent;

  private final HotShape shape;
  private final HotMemory memory;
  private Head head;
  private @Nullable SlabWriter open;
  private long closedUntilMillis;

  /** A new slab's first bin is known to end no earlier than this. */
  private long beginAtMillis;

  Layer(HotShape shape, HotMemory memory, int lateOneIn) {
    this.shape = shape;
    this.memory = memory;
    recent = new RecentRows(shape, lateOneIn);
    head = new Head(shape, Splits.NONE);
  }

  long closedUntilMillis() {
    return closedUntilMillis;
  }

  Head head() {
    return head;
  }

  long bytes() {
    return head.bytes() + recent.bytes() + slabs.stream().mapToLong(SlabWriter::bytes).sum();
  }

  void addViews(List<Slab.View> views) {
    slabs.forEach(slab -> views.add(slab.view(!slab.equals(open))));
  }

  /** Takes the rows whose bins are open, and leaves the others. */
  void take(Points rows, BuildScratch scratch) {
    recent.noteTimes(rows);
    Points onTime = scratch.second.choose(rows, closedUntilMillis, Box.FOREVER);
    rows.choose(rows, 0, closedUntilMillis);
    recent.notePlaces(onTime);
    head.splits.route(onTime);
    head.add(onTime);
  }

  /** Takes a step toward closing the bins that end by a time, and says whether there was one. */
  boolean close(long settledMillis, BuildScratch scratch) {
    SlabWriter slab = open;
    if (head.rows() == 0) {
      return false;
    }
    if (slab == null) {
      return beginSlab(settledMillis, scratch);
    }
    long untilMillis = slab.nextUntilMillis();
    if (untilMillis > settledMillis) {
      return false;
    }
    if (head.view().firstMillis() >= untilMillis) {
      slab.addEmpty();
    } else {
      Points all = head.read(scratch.first);
      if (!slab.add(scratch.second.chooseByLeaf(all, untilMillis, head.splits.leaves()))) {
        open = null;
        return true;
      }
      head = new Head(shape, head.splits);
      head.add(all.choose(all, untilMillis, Box.FOREVER));
      slab.usedAt = memory.tick();
    }
    closedUntilMillis = untilMillis;
    open = slab.isFull() ? null : slab;
    return true;
  }

  void dropBefore(long millis) {
    slabs.removeIf(slab -> slab.untilMillis() <= millis);
    if (open != null && !slabs.contains(open)) {
      open = null;
    }
  }

  /** Its bins are the shortest that hold enough rows. Its first is closed at once, so it fits. */
  private boolean beginSlab(long settledMillis, BuildScratch scratch) {
    long fromMillis = head.view().firstMillis();
    if (settledMillis < Math.max(beginAtMillis, fromMillis + 1)) {
      return false;
    }
    Points all = head.read(scratch.first);
    int[] rowsByBits = new int[Long.SIZE + 1];
    for (int row = 0; row < all.size; row++) {
      rowsByBits[Long.SIZE - Long.numberOfLeadingZeros(all.times[row] - fromMillis)]++;
    }
    int binBits = 0;
    int rows = rowsByBits[0];
    while (10L * rows < 7L * shape.binRows()
        && binBits < HotShape.MOST_BIN_BITS
        && fromMillis + (1L << binBits) <= settledMillis) {
      rows += rowsByBits[++binBits];
    }
    beginAtMillis = fromMillis + (1L << binBits);
    if (beginAtMillis > settledMillis) {
      return false;
    }
    Splits splits = recent.draw(shape.depth(rows));
    memory.onSplits(splits.leaves() - 1);
    ValueCode code = codeFor(scratch.second.choose(all, fromMillis, beginAtMillis));
    open = new SlabWriter(new Slab(shape, fromMillis, binBits, splits, code), rows);
    slabs.add(open);
    splits.route(all);
    head = new Head(shape, splits);
    head.add(all);
    return close(settledMillis, scratch);
  }

  /** It covers the last slab's values too, and keeps its step if that slab had to end early. */
  private ValueCode codeFor(Points rows) {
    SlabWriter last = slabs.isEmpty() ? null : slabs.getLast();
    return ValueCode.covering(
        rows.values,
        rows.size,
        last == null ? Long.MAX_VALUE : last.minE6,
        last == null ? Long.MIN_VALUE : last.maxE6,
        last == null || last.isFull() ? ValueCode.WIDEST_STEP_E6 : last.slab.code.stepE6());
  }
}
