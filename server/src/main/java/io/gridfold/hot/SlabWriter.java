package io.gridfold.hot;

/** Adds bins to a {@link Slab}, for as long as it suits the feed. One thread uses it at a time. */
final class SlabWriter {
  /** A slab ends once a bin is this many times as full, or as crowded, as it was drawn for. */
  private static final int DRIFT = 4;

  /** It gets this many bins before it ends for that, so that a jumpy feed still fills its pages. */
  private static final int LEAST_BINS = 4;

  final Slab slab;

  /** The extremes of its values. */
  long minE6 = Long.MAX_VALUE;

  long maxE6 = Long.MIN_VALUE;

  /** When it was last added to, on the clock of {@link HotMemory}. */
  long usedAt;

  private final int usualRows;
  private int bins;
  private int binBlocks;
  private long bytes;

  SlabWriter(Slab slab, int usualRows) {
    this.slab = slab;
    this.usualRows = usualRows;
    bytes =
        slab.splits.bytes()
            + slab.bounds.bytes()
            + tableBytes()
            + (long) Long.BYTES * (slab.leafExtremes.length + slab.binExtremes.length);
  }

  Slab.View view(boolean whole) {
    return new Slab.View(slab, bins, whole);
  }

  long bytes() {
    return bytes + slab.pages.bytes() + slab.saved.bytes();
  }

  boolean isFull() {
    return bins == slab.mostBins;
  }

  long untilMillis() {
    return view(false).untilMillis();
  }

  long nextUntilMillis() {
    return untilMillis() + (1 << slab.binBits);
  }

  void addEmpty() {
    slab.tables[bins + 1] = slab.tables[bins];
    bins++;
  }

  /** Adds the next bin's rows, which are in order of leaf, unless they need a new slab. */
  boolean add(Points rows) {
    if (!slab.code.encode(rows.values, rows.numbers, rows.size)
        || (bins >= LEAST_BINS && hasDrifted(rows))) {
      return false;
    }
    slab.tables[bins + 1] = addUp(rows);
    bytes += tableBytes();
    writeByLeaf(rows);
    writeByBin(rows);
    bins++;
    return true;
  }

  private boolean hasDrifted(Points rows) {
    int[] partRows = new int[Bounds.parents(slab.splits.leaves())];
    for (int row = 0; row < rows.size; row++) {
      partRows[(int) rows.leaves[row] / Bounds.FAN_OUT]++;
    }
    return rows.size > DRIFT * (usualRows + Bounds.FAN_OUT)
        || (long) DRIFT * DRIFT * slab.tables[bins].rows() < (long) usualRows * bins
        || (rows.size > DRIFT * partRows.length
            && Splits.crowding(partRows) > DRIFT * slab.splits.crowding);
  }

  private Slab.Table addUp(Points rows) {
    Slab.Table before = slab.tables[bins];
    Slab.Table table = slab.newTable();
    int[] counts = table.counts();
    long[] sums = table.sums();
    long[] highHalves = table.highHalves();
    for (int row = 0; row < rows.size; row++) {
      int next = (int) rows.leaves[row] + 1;
      counts[next]++;
      sums[next] += rows.numbers[row];
      if (highHalves.length > 0) {
        highHalves[next] += rows.numbers[row] >> 32;
      }
    }
    for (int leaf = 1, count = 0; leaf < counts.length; leaf++) {
      count += counts[leaf];
      counts[leaf] = before.counts()[leaf] + count;
    }
    accumulate(sums, before.sums());
    accumulate(highHalves, before.highHalves());
    return table;
  }

  private static void accumulate(long[] ofLeaves, long[] before) {
    long sum = 0;
    for (int leaf = 0; leaf < ofLeaves.length; leaf++) {
      sum += ofLeaves[leaf];
      ofLeaves[leaf] = before[leaf] + sum;
    }
  }

  private void writeByLeaf(Points rows) {
    for (int from = 0; from < rows.size; ) {
      from = placeLeaf(rows, from);
    }
    slab.narrowLons.scatter(rows.positions, rows.lons, rows.size);
    slab.narrowLats.scatter(rows.positions, rows.lats, rows.size);
    slab.wideLons.scatter(rows.positions, rows.lons, rows.size);
    slab.wideLats.scatter(rows.positions, rows.lats, rows.size);
    slab.leafValues.scatter(rows.positions, rows.numbers, rows.size);
  }

  /**
   * Gives one leaf's rows their positions and coordinates, and returns where the next leaf's are.
   */
  private int placeLeaf(Points rows, int from) {
    int leaf = (int) rows.leaves[from];
    int firstRank = slab.tables[bins].rank(leaf);
    int until = from + slab.tables[bins + 1].rank(leaf) - firstRank;
    int kind = slab.splits.isWide(leaf) ? 1 : 0;
    int west = Integer.MAX_VALUE;
    int east = Integer.MIN_VALUE;
    int south = Integer.MAX_VALUE;
    int north = Integer.MIN_VALUE;
    long min = Long.MAX_VALUE;
    long max = Long.MIN_VALUE;
    for (int row = from; row < until; row++) {
      west = Math.min(west, (int) rows.lons[row]);
      east = Math.max(east, (int) rows.lons[row]);
      south = Math.min(south, (int) rows.lats[row]);
      north = Math.max(north, (int) rows.lats[row]);
      min = Math.min(min, rows.numbers[row]);
      max = Math.max(max, rows.numbers[row]);
      rows.lons[row] -= slab.splits.lonOrigin(leaf);
      rows.lats[row] -= slab.splits.latOrigin(leaf);
      rows.positions[row] = slab.pages.add(leaf, firstRank + row - from, kind);
    }
    slab.bounds.cover(leaf, west, east, south, north);
    int part = leaf / Bounds.FAN_OUT;
    widen(slab.leafExtremes, leaf, min, max);
    widen(slab.partExtremes, part, min, max);
    widen(slab.binExtremes, part * slab.mostBins + bins, min, max);
    minE6 = Math.min(minE6, slab.code.decode(min));
    maxE6 = Math.max(maxE6, slab.code.decode(max));
    return until;
  }

  private static void widen(long[] extremes, int pair, long min, long max) {
    extremes[2 * pair] = Math.min(extremes[2 * pair], min);
    extremes[2 * pair + 1] = Math.max(extremes[2 * pair + 1], max);
  }

  private void writeByBin(Points rows) {
    int first = slab.tables[bins].rows();
    for (; (long) binBlocks << slab.binTimes.blockBits < first + rows.size; binBlocks++) {
      bytes += slab.binTimes.allocate(binBlocks) + slab.binValues.allocate(binBlocks);
    }
    long fromMillis = untilMillis();
    for (int row = 0; row < rows.size; row++) {
      rows.positions[row] = first + row;
      rows.times[row] -= fromMillis;
    }
    slab.binTimes.scatter(rows.positions, rows.times, rows.size);
    slab.binValues.scatter(rows.positions, rows.numbers, rows.size);
  }

  private long tableBytes() {
    return (slab.code.isWide() ? 20L : 12L) * slab.splits.leaves();
  }
}
