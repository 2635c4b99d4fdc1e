package io.gridfold.hot;

import io.gridfold.env.Turn;

/** Writes one bin's rows to a slab, a cell at a time. The thread that makes it uses it. */
final class BinWriter {
  private static final int LEAVES = Slab.CELL_LEAVES;

  private final Slab slab;
  private final Blocks blocks;
  private final int bin;
  private final int mostBins;
  private final Columns rows;
  private final BuildScratch scratch;
  private final Bins bins;
  private final Stripes stripes;
  private final ValueCode code;

  /** For each leaf of the cell, its rows in earlier bins, and its best numbers in this one. */
  private final int[] ranks = new int[LEAVES];

  private final long[][] best = new long[Tally.SIDES][LEAVES];

  /** This bin's totals in the leaves so far. */
  private long sum;

  private long highHalves;

  /** The rows hold numbers in place of values, and are in order of cell. */
  BinWriter(Slab slab, Blocks blocks, int bin, int mostBins, Columns rows, BuildScratch scratch) {
    this.slab = slab;
    this.blocks = blocks;
    this.bin = bin;
    this.mostBins = mostBins;
    this.rows = rows;
    this.scratch = scratch;
    bins = slab.bins;
    stripes = slab.stripes;
    code = slab.code;
  }

  void write(int[] cellRows) {
    bins.allocate(bin, rows.size, blocks);
    slab.extremes.allocate(bin, blocks);
    findOffsets();
    long zero = bins.leafEntry(0, 0);
    Table.put(bins.leafEntry(bin + 1, 0), zero, code, 0, 0, 0);
    for (int step = 0; step <= Bins.STEPS; step++) {
      Table.put(bins.cellEntry(bin, step, 0), zero, code, 0, 0, 0);
    }
    RowSort sort = scratch.sort;
    int lowBits = slab.binBits / 2;
    for (int cell = 0, from = 0; cell < slab.cells; from += cellRows[cell++]) {
      sort.byKey(scratch.offsets, from, from + cellRows[cell], 0, lowBits);
      sort.again(scratch.offsets, cellRows[cell], lowBits, slab.binBits - lowBits);
      writeByTime(cell, from, cellRows[cell]);
      int[] ends = sort.again(rows.nodes, cellRows[cell], 0, Slab.CELL_BITS);
      makeRoom(cell, ends);
      writeByLeaf(cell, from, ends);
      Turn.giveWay();
    }
  }

  private void findOffsets() {
    if (scratch.offsets.length < rows.size) {
      scratch.offsets = new int[rows.size + rows.size / 4];
    }
    long fromMillis = slab.fromMillis + ((long) bin << slab.binBits);
    int[] offsets = scratch.offsets;
    for (int row = 0; row < rows.size; row++) {
      offsets[row] = (int) (rows.times[row] - fromMillis);
    }
  }

  private void writeByTime(int cell, int first, int count) {
    int[] order = scratch.sort.order;
    int[] offsets = scratch.offsets;
    long words = bins.words(bin) + (long) Integer.BYTES * first;
    long lons = slab.splits.frame(cell, 0);
    long lats = slab.splits.frame(cell, 1);
    long numbers = bins.numbers(bin) + (long) code.bytes() * first;
    long before = bins.leafEntry(bin, LEAVES * cell);
    long after = bins.leafEntry(bin, LEAVES * (cell + 1));
    int earlier = Table.count(after) - Table.count(before);
    long cellSum = Table.sum(after) - Table.sum(before);
    long cellHighHalves = Table.highHalves(after, code) - Table.highHalves(before, code);
    for (int step = 0, i = 0; step <= Bins.STEPS; step++) {
      Memory.putInt(bins.startAt(bin, step, cell), first + i);
      long entry = bins.cellEntry(bin, step, cell);
      Table.put(entry + bins.entryBytes, entry, code, earlier + i, cellSum, cellHighHalves);
      for (int end = (step + 1) << bins.stepBits; i < count && offsets[order[i]] < end; i++) {
        int row = order[i];
        long number = rows.values[row];
        int lon = Frame.strip(lons, rows.lons[row]);
        int lat = Frame.strip(lats, rows.lats[row]);
        Memory.putInt(
            words + (long) Integer.BYTES * i, Word.of(offsets[row], lon, lat, rows.nodes[row]));
        Memory.putLong(numbers + (long) code.bytes() * i, number);
        cellSum += number;
        cellHighHalves += number >> 32;
      }
    }
  }

  /** A block that is copied gets room for a third more bins, so a row is copied a few times. */
  private void makeRoom(int cell, int[] ends) {
    boolean full = false;
    int cellRows = ends[LEAVES - 1];
    for (int i = 0, from = 0; i < LEAVES; from = ends[i++]) {
      int leaf = LEAVES * cell + i;
      ranks[i] = bins.rank(bin, leaf);
      cellRows += ranks[i];
      int needed = ranks[i] + ends[i] - from + Stripes.SPARE_ROWS;
      full |= ends[i] > from && needed > stripes.room(leaf);
    }
    if (!full) {
      return;
    }
    int ahead = Math.min(mostBins - bin - 1, Math.max(Extremes.GROUP_BINS, bin / 3));
    int[] rooms = new int[LEAVES];
    for (int i = 0, from = 0; i < LEAVES; from = ends[i++]) {
      long held = (long) ranks[i] + ends[i] - from;
      long pace = Math.max(held / (bin + 1), ends[i] - from) + cellRows / (2L * LEAVES * (bin + 1));
      rooms[i] = (int) (held + Math.min(ahead * pace, 8 * held + (long) ahead * Long.BYTES));
    }
    stripes.move(cell, new int[LEAVES], ranks, rooms, blocks);
  }

  private void writeByLeaf(int cell, int first, int[] ends) {
    // A store that misses the cache holds up the next, so the lines are loaded first.
    for (int i = 0, from = 0; i < LEAVES; from = ends[i++]) {
      if (ends[i] > from) {
        want(LEAVES * cell + i, ranks[i], ranks[i] + ends[i] - from);
      }
    }
    scratch.lines.fetch();
    for (int i = 0, from = 0; i < LEAVES; from = ends[i++]) {
      int leaf = LEAVES * cell + i;
      append(leaf, from, ends[i]);
      Table.put(
          bins.leafEntry(bin + 1, leaf + 1),
          bins.leafEntry(bin, leaf + 1),
          code,
          first + ends[i],
          sum,
          highHalves);
    }
    for (int side = 0; side < Tally.SIDES; side++) {
      slab.extremes.put(cell, side, bin, best[side]);
    }
  }

  private void want(int leaf, long from, long until) {
    want(stripes.lons(leaf), Stripes.bytes(stripes.lonOrigin(leaf)), from, until);
    want(stripes.numbers(leaf), code.bytes(), from, until);
    want(stripes.lats(leaf), Stripes.bytes(stripes.latOrigin(leaf)), from, until);
  }

  private void want(long column, int bytes, long from, long until) {
    scratch.lines.want(column + bytes * from, column + bytes * until + Long.BYTES);
  }

  /** Each number is written wider than it is, and the next one overwrites the rest. */
  private void append(int leaf, int from, int until) {
    int[] order = scratch.sort.order;
    int lonOrigin = stripes.lonOrigin(leaf);
    int latOrigin = stripes.latOrigin(leaf);
    long rank = ranks[leaf % LEAVES];
    long lons = stripes.lons(leaf) + Stripes.bytes(lonOrigin) * rank;
    long numbers = stripes.numbers(leaf) + code.bytes() * rank;
    long lats = stripes.lats(leaf) + Stripes.bytes(latOrigin) * rank;
    int west = Integer.MAX_VALUE;
    int east = Integer.MIN_VALUE;
    int south = Integer.MAX_VALUE;
    int north = Integer.MIN_VALUE;
    long min = Long.MAX_VALUE;
    long max = Long.MIN_VALUE;
    for (int i = from; i < until; i++) {
      int lon = rows.lons[order[i]];
      int lat = rows.lats[order[i]];
      long number = rows.values[order[i]];
      Memory.putInt(lons, lon - lonOrigin);
      Memory.putLong(numbers, number);
      Memory.putInt(lats, lat - latOrigin);
      lons += Stripes.bytes(lonOrigin);
      numbers += code.bytes();
      lats += Stripes.bytes(latOrigin);
      west = Math.min(west, lon);
      east = Math.max(east, lon);
      south = Math.min(south, lat);
      north = Math.max(north, lat);
      min = Math.min(min, number);
      max = Math.max(max, number);
      sum += number;
      highHalves += number >> 32;
    }
    best[Tally.GREATEST][leaf % LEAVES] = max;
    best[Tally.LEAST][leaf % LEAVES] = ~min;
    slab.leafBounds.cover(leaf, west, east, south, north);
    slab.cellBounds.cover(leaf / LEAVES, west, east, south, north);
  }
}
