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
  final long rows;
  final long bytes;

  private final List<Segment> all;
  private final long[] fromMillis;
  private final long[] untilMillis;

  Segments(List<Segment> segments) {
    all = List.copyOf(segments);
    rows = all.stream().mapToLong(one -> one.run().rows()).sum();
    bytes = all.stream().mapToLong(one -> one.file().bytes()).sum();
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

  /** Leaves out the first segments, for as long as they end by a time. */
  List<Segment> reaching(long timeMillis) {
    int first = 0;
    while (first < untilMillis.length && untilMillis[first] <= timeMillis) {
      first++;
    }
    return all.subList(first, all.size());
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
