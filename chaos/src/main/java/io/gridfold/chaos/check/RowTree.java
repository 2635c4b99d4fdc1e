package io.gridfold.chaos.check;

import io.gridfold.chaos.fleet.Box;
import io.gridfold.chaos.fleet.Row;
import io.gridfold.chaos.fleet.Tags;
import io.gridfold.chaos.history.Tally;
import java.util.Arrays;

/**
 * Rows in nested halves of the map, so that a scan can pass over what lies wholly outside or inside
 * a probe. It only saves time: a test holds it to the plain scan. Owned by one thread.
 */
final class RowTree {
  private static final int LEAF_ROWS = 64;

  // A row is a run of longs at these offsets.
  private static final int LON = 0;
  private static final int LAT = 1;
  private static final int TIME = 2;
  private static final int CUT = 3;
  private static final int VALUE = 4;
  private static final int FINGERPRINT = 5;
  private static final int TAGS = 6;
  private static final int SENSOR = 7;
  private static final int WIDTH = 8;

  /** Collects rows, each with the cut from which it counts. */
  static final class Builder {
    private long[] rows = new long[WIDTH];
    private int end;

    void add(Row row, long cut) {
      if (end == rows.length) {
        rows = Arrays.copyOf(rows, 2 * end);
      }
      rows[end + LON] = row.lonE7();
      rows[end + LAT] = row.latE7();
      rows[end + TIME] = row.timeMs();
      rows[end + CUT] = cut;
      rows[end + VALUE] = row.valueE6();
      rows[end + FINGERPRINT] = row.fingerprint();
      rows[end + TAGS] = row.tags().code();
      rows[end + SENSOR] = row.sensor();
      end += WIDTH;
    }

    RowTree build() {
      return new RowTree(rows, end);
    }
  }

  private record Node(
      Box box,
      long firstMs,
      long lastMs,
      long firstCut,
      long lastCut,
      Tally all,
      Node[] halves,
      int from,
      int to) {}

  private final long[] rows;
  private final Node root;
  private Box lastBox = Box.WORLD;
  private Tally inLastBox;

  private RowTree(long[] rows, int end) {
    this.rows = rows;
    root = build(rows, 0, end);
    inLastBox = root.all;
  }

  /** Adds to {@code sum} the rows in {@code probe} that count at {@code cut}. */
  void tally(Probe probe, long cut, Tally sum) {
    if (probe.narrowing() != null || !isWithinSpan(root, probe, cut)) {
      tally(root, probe, cut, sum);
      return;
    }
    // Only the box matters now, and a run of probes often shares it.
    if (!probe.box().equals(lastBox)) {
      lastBox = probe.box();
      inLastBox = new Tally();
      tally(root, probe, cut, inLastBox);
    }
    sum.add(inLastBox);
  }

  private static boolean isWithinSpan(Node node, Probe probe, long cut) {
    return node.lastCut <= cut && node.firstMs >= probe.fromMs() && node.lastMs < probe.toMs();
  }

  private void tally(Node node, Probe probe, long cut, Tally sum) {
    if (node.firstCut > cut
        || node.lastMs < probe.fromMs()
        || node.firstMs >= probe.toMs()
        || !probe.box().meets(node.box)) {
      return;
    }
    if (probe.narrowing() == null
        && isWithinSpan(node, probe, cut)
        && probe.box().covers(node.box)) {
      sum.add(node.all);
    } else if (node.halves.length > 0) {
      tally(node.halves[0], probe, cut, sum);
      tally(node.halves[1], probe, cut, sum);
    } else {
      for (int at = node.from; at < node.to; at += WIDTH) {
        if (rows[at + CUT] <= cut
            && probe.contains(
                rows[at + SENSOR],
                (int) rows[at + LON],
                (int) rows[at + LAT],
                rows[at + TIME],
                rows[at + VALUE],
                Tags.ofCode((int) rows[at + TAGS]))) {
          sum.add(rows[at + VALUE], rows[at + FINGERPRINT]);
        }
      }
    }
  }

  private static Node build(long[] rows, int from, int to) {
    long[] low = new long[CUT + 1];
    long[] high = new long[CUT + 1];
    Arrays.fill(low, Long.MAX_VALUE);
    Arrays.fill(high, Long.MIN_VALUE);
    Tally all = new Tally();
    for (int at = from; at < to; at += WIDTH) {
      for (int field = 0; field <= CUT; field++) {
        low[field] = Math.min(low[field], rows[at + field]);
        high[field] = Math.max(high[field], rows[at + field]);
      }
      all.add(rows[at + VALUE], rows[at + FINGERPRINT]);
    }
    int widest = high[LON] - low[LON] > high[LAT] - low[LAT] ? LON : LAT;
    // A heap of rows on one point is halved by time.
    int field = low[widest] == high[widest] ? TIME : widest;
    Node[] halves = {};
    if (all.count() > LEAF_ROWS && low[field] < high[field]) {
      int middle = partition(rows, from, to, field, (low[field] + high[field]) >> 1);
      halves = new Node[] {build(rows, from, middle), build(rows, middle, to)};
    }
    var box = new Box((int) low[LON], (int) low[LAT], (int) high[LON], (int) high[LAT]);
    return new Node(box, low[TIME], high[TIME], low[CUT], high[CUT], all, halves, from, to);
  }

  /** Moves the rows up to {@code pivot} to the front, and says where they end. */
  private static int partition(long[] rows, int from, int to, int field, long pivot) {
    int front = from;
    for (int at = from; at < to; at += WIDTH) {
      if (rows[at + field] <= pivot) {
        for (int i = 0; i < WIDTH; i++) {
          long moved = rows[front + i];
          rows[front + i] = rows[at + i];
          rows[at + i] = moved;
        }
        front += WIDTH;
      }
    }
    return front;
  }
}
