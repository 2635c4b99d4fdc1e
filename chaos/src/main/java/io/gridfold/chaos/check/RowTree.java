package io.gridfold.chaos.check;

import io.gridfold.chaos.fleet.Box;
import io.gridfold.chaos.fleet.Row;
import io.gridfold.chaos.history.Tally;
import java.util.ArrayList;
import java.util.List;

/**
 * Rows in nested halves of the map, so that a scan can pass over what lies wholly outside or inside
 * a probe. It only saves time: a test holds it to the plain scan. Owned by one thread.
 */
final class RowTree {
  private static final int LEAF_ROWS = 96;
  private static final int FIELDS = 5;

  /** A row, and the cut from which it counts. */
  record Entry(Row row, long cut) {}

  private record Node(
      Box box,
      long firstMs,
      long lastMs,
      long firstCut,
      long lastCut,
      Tally all,
      Node[] halves,
      long[] leaf) {}

  private final Node root;
  private Box lastBox = Box.WORLD;
  private Tally inLastBox;

  RowTree(List<Entry> entries) {
    root = build(entries);
    inLastBox = root.all;
  }

  /** Adds to {@code sum} the rows in {@code probe} that count at {@code cut}. */
  void tally(Probe probe, long cut, Tally sum) {
    if (!isWithinSpan(root, probe, cut)) {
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

  private static void tally(Node node, Probe probe, long cut, Tally sum) {
    if (node.firstCut > cut
        || node.lastMs < probe.fromMs()
        || node.firstMs >= probe.toMs()
        || !probe.box().meets(node.box)) {
      return;
    }
    if (isWithinSpan(node, probe, cut) && probe.box().covers(node.box)) {
      sum.add(node.all);
      return;
    }
    for (Node half : node.halves) {
      tally(half, probe, cut, sum);
    }
    long[] leaf = node.leaf;
    for (int i = 0; i < leaf.length; i += FIELDS) {
      if (probe.contains((int) (leaf[i] >> 32), (int) leaf[i], leaf[i + 1]) && leaf[i + 2] <= cut) {
        sum.add(leaf[i + 3], leaf[i + 4]);
      }
    }
  }

  private static Node build(List<Entry> entries) {
    int west = Integer.MAX_VALUE;
    int south = Integer.MAX_VALUE;
    int east = Integer.MIN_VALUE;
    int north = Integer.MIN_VALUE;
    long firstMs = Long.MAX_VALUE;
    long lastMs = Long.MIN_VALUE;
    long firstCut = Long.MAX_VALUE;
    long lastCut = Long.MIN_VALUE;
    for (Entry entry : entries) {
      Row row = entry.row;
      west = Math.min(west, row.lonE7());
      east = Math.max(east, row.lonE7());
      south = Math.min(south, row.latE7());
      north = Math.max(north, row.latE7());
      firstMs = Math.min(firstMs, row.timeMs());
      lastMs = Math.max(lastMs, row.timeMs());
      firstCut = Math.min(firstCut, entry.cut);
      lastCut = Math.max(lastCut, entry.cut);
    }
    Box box = new Box(west, south, east, north);
    boolean onePoint = west == east && south == north;
    Tally all = new Tally();
    if (entries.size() <= LEAF_ROWS) {
      entries.forEach(entry -> all.add(entry.row));
      return new Node(box, firstMs, lastMs, firstCut, lastCut, all, new Node[0], pack(entries));
    }
    boolean wide = (long) east - west > (long) north - south;
    long middle = wide ? ((long) west + east) >> 1 : ((long) south + north) >> 1;
    List<Entry> low = new ArrayList<>();
    List<Entry> high = new ArrayList<>();
    for (Entry entry : entries) {
      boolean isLow =
          onePoint
              ? low.size() < entries.size() / 2
              : (wide ? entry.row.lonE7() : entry.row.latE7()) <= middle;
      (isLow ? low : high).add(entry);
    }
    Node[] halves = {build(low), build(high)};
    all.add(halves[0].all);
    all.add(halves[1].all);
    return new Node(box, firstMs, lastMs, firstCut, lastCut, all, halves, new long[0]);
  }

  private static long[] pack(List<Entry> entries) {
    long[] leaf = new long[entries.size() * FIELDS];
    int at = 0;
    for (Entry entry : entries) {
      Row row = entry.row;
      leaf[at++] = (long) row.lonE7() << 32 | Integer.toUnsignedLong(row.latE7());
      leaf[at++] = row.timeMs();
      leaf[at++] = entry.cut;
      leaf[at++] = row.valueE6();
      leaf[at++] = row.fingerprint();
    }
    return leaf;
  }
}
