package io.gridfold.store;

import io.gridfold.cell.Part;
import io.gridfold.reading.Box;
import java.util.AbstractList;
import java.util.List;

/**
 * A version's segments, with their times side by side. A tile has over a hundred, and a search that
 * looked at each one's own bounds would wait for memory as often. Immutable.
 */
final class Segments extends AbstractList<Segment> {
  private final List<Segment> all;
  private final long[] fromMillis;
  private final long[] untilMillis;

  Segments(List<Segment> segments) {
    all = List.copyOf(segments);
    fromMillis = all.stream().mapToLong(one -> one.run().bounds().fromMillis()).toArray();
    untilMillis = all.stream().mapToLong(one -> one.run().bounds().untilMillis()).toArray();
  }

  /** Adds the runs whose times overlap a box's. */
  void addDuring(Box box, List<Part> parts) {
    for (int i = 0; i < fromMillis.length; i++) {
      if (fromMillis[i] < box.untilMillis() && untilMillis[i] > box.fromMillis()) {
        parts.add(all.get(i).run());
      }
    }
  }

  @Override
  public Segment get(int index) {
    return all.get(index);
  }

  @Override
  public int size() {
    return all.size();
  }
}
