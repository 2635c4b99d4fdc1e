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
  private final long fixedBytes;

  SlabWriter(Slab slab, int usualRows) {
    this.slab = slab;
    this.usualRows = usualRows;
    fixedBytes =
        slab.splits.bytes()
            + slab.bounds.bytes()
            + slab.leafPages.bytes()
            + (long) Long.BYTES * (slab.leafExtremes.length + slab.binExtremes.length);
  }

  Slab.View view(boolean whole) {
    return new Slab.View(slab, bins, whole);
  }

  long bytes() {
    return fixedBytes + slab.memory.bytes() + slab.saved.bytes();
  }

  boolean isFull() {
    return bins == slab.mostBins || slab.memory.isCrowded();
  }

  long untilMillis() {
    return view(false).untilMillis();
  }

  long nextUntilMillis() {
    return untilMillis() + (1L << slab.binBits);
  }

  void addEmpty() {
    slab.tables[bins + 1] = slab.tables[bins];
    slab.binStarts[bins + 1] = slab.binStarts[bins];
    bins++;
  }

  /** Adds the next bin's rows, which are in order of leaf, unless they need a new slab. */
  boolean add(Points rows) {
    if (!slab.code.encode(rows.values, rows.numbers, rows.size)
        || (bins > 0 && rows.size > DRIFT * DRIFT * (usualRows + Bounds.FAN_OUT))
        || (bins >= LEAST_BINS && hasDrifted(rows))) {
      return false;
    }
    slab.tables[bins + 1] = slab.newTable();
    slab.binStarts[bins + 1] = slab.binStarts[bins] + rows.size;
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
        || (long) DRIFT * DRIFT * slab.binStarts[bins] < (long) usualRows * bins
        || (rows.size > DRIFT * partRows.length
            && Splits.crowding(partRows) > DRIFT * slab.splits.crowding);
  }

  private void writeByLeaf(Points rows) {
    Table before = slab.table(bins);
    Table after = slab.table(bins + 1);
    findPages(rows, before);
    long sum = 0;
    long highHalves = 0;
    for (int leaf = 0, row = 0; leaf < slab.splits.leaves(); leaf++) {
      int from = row;
      for (; row < rows.size && rows.leaves[row] == leaf; row++) {
        sum += rows.numbers[row];
        highHalves += rows.numbers[row] >> 32;
      }
      after.put(
          leaf + 1,
          before.count(leaf + 1) + row,
          before.sum(leaf + 1) + sum,
          before.highHalves(leaf + 1) + highHalves);
      if (row > from) {
        cover(leaf, rows, from, row);
      }
    }
    byte[][] chunks = slab.memory.chunks();
    for (int row = 0; row < rows.size; row++) {
      int leaf = (int) rows.leaves[row];
      int page = rows.pages[row];
      byte[] chunk = Memory.chunk(chunks, page);
      int at = Memory.offset(page);
      int inPage = rows.positions[row];
      Memory.put(
          chunk, at, inPage, slab.placeBytes(leaf), rows.lons[row] - slab.splits.lonOrigin(leaf));
      Memory.put(chunk, slab.values(leaf, at), inPage, slab.code.bytes(), rows.numbers[row]);
      Memory.put(
          chunk,
          slab.lats(leaf, at),
          inPage,
          slab.placeBytes(leaf),
          rows.lats[row] - slab.splits.latOrigin(leaf));
    }
  }

  /** Finds each row's page, and its number there. */
  private void findPages(Points rows, Table before) {
    for (int row = 0, rank = 0; row < rows.size; row++, rank++) {
      int leaf = (int) rows.leaves[row];
      rank = row > 0 && rows.leaves[row - 1] == leaf ? rank : before.rank(leaf);
      rows.pages[row] =
          slab.leafPages.add(leaf, rank, 2 * slab.placeBytes(leaf) + slab.code.bytes());
      rows.positions[row] = slab.leafPages.row(rank);
    }
  }

  private void cover(int leaf, Points rows, int from, int until) {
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
    }
    slab.bounds.cover(leaf, west, east, south, north);
    int part = leaf / Bounds.FAN_OUT;
    widen(slab.leafExtremes, leaf, min, max);
    widen(slab.partExtremes, part, min, max);
    widen(slab.binExtremes, part * slab.mostBins + bins, min, max);
    minE6 = Math.min(minE6, slab.code.decode(min));
    maxE6 = Math.max(maxE6, slab.code.decode(max));
  }

  private static void widen(long[] extremes, int pair, long min, long max) {
    extremes[2 * pair] = Math.min(extremes[2 * pair], min);
    extremes[2 * pair + 1] = Math.max(extremes[2 * pair + 1], max);
  }

  private void writeByBin(Points rows) {
    long fromMillis = untilMillis();
    int bytes = slab.code.bytes();
    int end = slab.binStarts[bins + 1];
    for (int rank = slab.binStarts[bins], row = 0, count; rank < end; rank += count) {
      count = slab.binPages.together(rank, end);
      int page = slab.binPages.add(0, rank, Short.BYTES + bytes);
      byte[] chunk = slab.memory.chunk(page);
      int at = Memory.offset(page);
      for (int inPage = slab.binPages.row(rank), last = row + count; row < last; row++, inPage++) {
        Memory.putShort(chunk, at + Short.BYTES * inPage, rows.times[row] - fromMillis);
        Memory.put(chunk, slab.binValues(at), inPage, bytes, rows.numbers[row]);
      }
    }
  }
}
