package io.gridfold.hot.stored;

import static io.gridfold.hot.slab.Slab.CELL_BITS;
import static io.gridfold.hot.slab.Slab.CELL_LEAVES;

import io.gridfold.env.DamagedFileException;
import io.gridfold.env.Turn;
import io.gridfold.hot.search.MetCells;
import io.gridfold.hot.slab.Bins;
import io.gridfold.hot.slab.Bounds;
import io.gridfold.hot.slab.Slab;
import io.gridfold.hot.slab.Stripes;
import io.gridfold.kernel.Kernels;
import io.gridfold.kernel.Packed;
import io.gridfold.reading.Box;
import io.gridfold.reading.Rows;
import io.gridfold.reading.SensorSet;
import io.gridfold.walk.RowChunk;
import io.gridfold.walk.Walk;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Unpacks the whole rows that a {@link SlabVersion} has in a box, a batch at a time. A leaf holds
 * no times, so a batch is a stretch of one cell's rows by time, which says how many rows of each
 * leaf come next and when they are. Between batches it keeps only ranks, which mean the same in
 * memory and in every file. One thread uses it at a time.
 */
public final class SlabScan {
  /** A kernel may write so many numbers past its rows. */
  private static final int SPARE_ROWS = 16;

  /** The batch, in arrays that the next one overwrites. */
  public final int[] lons;

  public final int[] lats;
  public final long[] times;
  public final long[] values;
  public final char[] tags;

  /** Codes for {@link SlabAccess#readId}. */
  public final int[] sensors;

  final SlabVersion version;
  final Consumer<DamagedFileException> onDamage;
  private final Box box;
  private final int firstBin;
  private final int endBin;
  private final Bounds.Masks masks = new Bounds.Masks();
  private final int[] ends = new int[CELL_LEAVES];

  /** The stretch by time: each row's time, followed by its leaf. */
  private final long[] numbers;

  private int[] unpacked = {};
  private final boolean isAllInTime;
  private final int binsAtOnce;
  private int size;
  private boolean withSensors = true;
  private boolean sweeping;

  /** Null for every sensor. */
  private @Nullable ChosenCodes chosen;

  /** The leaves of the cell in hand that are to be read, as a mask. */
  private long leaves;

  /** Those whose rows are all wanted. */
  private long inside;

  /**
   * The cells that the box meets, as {@link Bounds#find} lists them, or -1 before they are known.
   */
  private int cells = -1;

  private int[] met = {};

  /** Where the next stretch begins: which of those cells, a bin, and the cell's row in that. */
  private int cell;

  private int bin;
  private int row;

  /** Each leaf's rank there. It is empty if they must be read from the bin's table. */
  private int[] ranks = {};

  /**
   * If {@code onDamage} returns, it leaves out the leaf or the batch that a damaged page spoils.
   */
  SlabScan(
      SlabVersion version,
      Box box,
      int binsAtOnce,
      int batchRows,
      Consumer<DamagedFileException> onDamage) {
    this.version = version;
    this.box = box;
    this.binsAtOnce = binsAtOnce;
    this.onDamage = onDamage;
    firstBin = version.binAt(box.fromMillis());
    endBin = version.binFrom(box.untilMillis());
    isAllInTime =
        box.fromMillis() <= version.millis(firstBin) && version.millis(endBin) <= box.untilMillis();
    bin = firstBin;
    if (!box.overlaps(version.bounds()) || version.rows() == 0) {
      cells = 0;
    }
    int room = cells == 0 ? 0 : Math.min(batchRows, version.rows());
    lons = new int[room];
    lats = new int[room];
    times = new long[room];
    values = new long[room];
    tags = new char[room];
    sensors = new int[room];
    numbers = new long[room];
  }

  /** Leaves out the rows of other sensors, unless these are null. Call it before any batch. */
  public SlabScan of(@Nullable SensorSet some) {
    chosen = some == null ? null : new ChosenCodes(some);
    return this;
  }

  /** Has the disk fetch large pieces however small the box is, since its neighbours follow. */
  public SlabScan sweep() {
    sweeping = true;
    return this;
  }

  /** Leaves {@link #sensors} as it is, so that bins in memory need no file. */
  SlabScan withoutSensors() {
    withSensors = false;
    return this;
  }

  /** The rows of the batch, which may be none. */
  public int size() {
    return size;
  }

  /** Moves to the next batch, and says whether there was one. */
  public boolean next() {
    size = 0;
    if (cell == cells) {
      return false;
    }
    try (var access = open()) {
      if (cells < 0 && chosen != null) {
        chosen.find(version, access, endBin);
      }
      if (cells < 0 && chosen != null && chosen.isEmpty()) {
        cells = 0;
      } else if (cells < 0) {
        Slab slab = access.view(endBin - 1).slab();
        met = new int[2 * MetCells.MOST];
        cells = slab.cellBounds.find(box.extent(), met, masks);
        sweeping |= 4 * cells > slab.cells && chosen == null;
      } else if (bin == firstBin && row == 0 && !findLeaves(access)) {
        cell++;
      } else {
        readBatch(access);
      }
    }
    return true;
  }

  public SlabAccess open() {
    var access = new SlabAccess(version);
    if (sweeping) {
      access.beginSweep();
    }
    return access;
  }

  /** Gives a walk all the rows, with every column that it knows. */
  void offer(Walk walk) {
    withSensors = walk.readsSensors();
    var names = new LeafSensors(version, firstBin, null);
    int[] listed = new int[RowChunk.MOST_ROWS];
    int[] noText = new int[times.length + 1];
    while (next()) {
      var rows = new Rows(size, times, lats, lons, values, noText, new byte[0], tags);
      for (int first = 0; first < size; first += listed.length) {
        for (int i = 0; i < listed.length; i++) {
          listed[i] = first + i;
        }
        walk.scan(rows, listed, Math.min(listed.length, size - first), at -> sensors[at], names);
        Turn.giveWay();
      }
    }
  }

  /** Begins a cell, and says whether to read it. Of chosen sensors, it looks at the codes first. */
  private boolean findLeaves(SlabAccess access) {
    int number = met[cell] >> 2;
    access
        .view(endBin - 1)
        .slab()
        .leafBounds
        .compare(number, box.extent(), Bounds.CROSSES_BOTH, masks);
    leaves = masks.met;
    inside = isAllInTime && chosen == null ? ~(masks.lon | masks.lat) : 0;
    for (long rest = leaves; rest != 0 && chosen != null; rest &= rest - 1) {
      int leaf = CELL_LEAVES * number + Long.numberOfTrailingZeros(rest);
      leaves ^= holds(access, chosen, leaf) ? 0 : Long.lowestOneBit(rest);
    }
    return leaves != 0;
  }

  private boolean holds(SlabAccess access, ChosenCodes wanted, int leaf) {
    if (!wanted.mayBeIn(leaf, endBin)) {
      return false;
    }
    int until = access.view(endBin - 1).slab().bins.rank(endBin, leaf);
    int from = access.view(firstBin).slab().bins.rank(firstBin, leaf);
    for (; from < until; from += sensors.length) {
      Turn.giveWay();
      int count = Math.min(sensors.length, until - from);
      access.readCodes(firstBin, leaf, from, from + count, sensors, 0);
      for (int i = 0; i < count; i++) {
        if (wanted.has(sensors[i])) {
          return true;
        }
      }
    }
    return false;
  }

  private void readBatch(SlabAccess access) {
    int number = met[cell] >> 2;
    int stretchBin = bin;
    Slab slab = access.view(bin).slab();
    try {
      ranks = ranks.length == 0 ? slab.bins.ranks(bin, number) : ranks;
      int untilBin = Math.min(Math.min(endBin, bin + binsAtOnce), access.view(bin).bins());
      int count = readStretch(slab, number, untilBin);

      sortByLeaf(count, slab.fromMillis);
      readLeaves(access, slab, number, stretchBin);
    } catch (DamagedFileException damage) {
      onDamage.accept(damage);
      moveTo(stretchBin + 1);
    }
    if (bin == endBin) {
      cell++;
      moveTo(firstBin);
    }
  }

  private void moveTo(int next) {
    bin = next;
    row = 0;
    ranks = new int[0];
  }

  private int readStretch(Slab slab, int number, int untilBin) {
    int count = 0;
    while (bin < untilBin && count < numbers.length) {
      int rows = slab.bins.start(bin, Bins.STEPS, number) - slab.bins.start(bin, 0, number);
      int some = Math.min(rows - row, numbers.length - count);
      slab.bins.readTimesAndLeaves(bin, number, row, some, numbers, count);
      count += some;
      row += some;
      if (row == rows) {
        bin++;
        row = 0;
      }
      Turn.giveWay();
    }
    return count;
  }

  private void sortByLeaf(int count, long slabMillis) {
    Arrays.fill(ends, 0);
    for (int i = 0; i < count; i++) {
      ends[(int) numbers[i] & (CELL_LEAVES - 1)]++;
    }
    for (int leaf = 0, start = 0; leaf < CELL_LEAVES; leaf++) {
      int rows = ends[leaf];
      ends[leaf] = start;
      start += rows;
    }
    for (int i = 0; i < count; i++) {
      int at = ends[(int) numbers[i] & (CELL_LEAVES - 1)]++;
      times[at] = slabMillis + (numbers[i] >> CELL_BITS);
    }
  }

  private void readLeaves(SlabAccess access, Slab slab, int number, int stretchBin) {
    for (int i = 0, from = 0; i < CELL_LEAVES; from = ends[i++]) {
      int rank = ranks[i];
      ranks[i] += ends[i] - from;
      if (rank < ranks[i] && (leaves >>> i & 1) != 0) {
        try {
          if (withSensors) {
            access.readCodes(stretchBin, CELL_LEAVES * number + i, rank, ranks[i], sensors, size);
          }
          readLeaf(slab, number, i, rank, ranks[i]);

          if ((inside >>> i & 1) != 0) {
            System.arraycopy(times, from, times, size, ends[i] - from);
            size += ends[i] - from;
          } else {
            keepInBox(from, ends[i]);
          }
        } catch (DamagedFileException damage) {
          onDamage.accept(damage);
        }
        Turn.giveWay();
      }
    }
  }

  private void readLeaf(Slab slab, int number, int leaf, int from, int until) {
    long[] columns = slab.stripes.directory(number);
    int at = size;
    int count = until - from;
    int skipped = from % Packed.ALIGNED_ROWS;
    System.arraycopy(
        unpack(slab, columns, leaf, Stripes.LONS, from, until), skipped, lons, at, count);
    if (slab.code.width() < Integer.SIZE) {
      int[] some = unpack(slab, columns, leaf, Stripes.NUMBERS, from, until);
      for (int i = 0; i < count; i++) {
        values[at + i] = slab.code.decode(some[skipped + i]);
      }
    } else {
      Stripes.read(slab.space, columns, leaf, Stripes.NUMBERS, from, until, values, at);
      for (int i = 0; i < count; i++) {
        values[at + i] = slab.code.decode(values[at + i]);
      }
    }
    System.arraycopy(
        unpack(slab, columns, leaf, Stripes.LATS, from, until), skipped, lats, at, count);
    if (Stripes.count(columns) > Stripes.TAGS) {
      int[] some = unpack(slab, columns, leaf, Stripes.TAGS, from, until);
      for (int i = 0; i < count; i++) {
        tags[at + i] = (char) some[skipped + i];
      }
    } else {
      Arrays.fill(tags, at, at + count, (char) 0);
    }
  }

  /** A column of up to 32 bits, from the multiple of eight at or before a rank. */
  private int[] unpack(Slab slab, long[] columns, int leaf, int column, int from, int until) {
    int first = from & -Packed.ALIGNED_ROWS;
    if (unpacked.length < until - first + SPARE_ROWS) {
      unpacked = new int[2 * (until - first) + SPARE_ROWS];
    }
    Kernels.packed()
        .unpack(
            slab.space.rows(Stripes.column(columns, leaf, column), first, until),
            until - first,
            Stripes.origin(columns, leaf, column),
            unpacked);
    return unpacked;
  }

  /** The leaf's other columns follow the batch's rows, and its times are in this range. */
  private void keepInBox(int from, int until) {
    int kept = size;
    for (int i = from, at = size; i < until; i++, at++) {
      if (box.contains(lons[at], lats[at], times[i])
          && (chosen == null || chosen.has(sensors[at]))) {
        lons[kept] = lons[at];
        lats[kept] = lats[at];
        values[kept] = values[at];
        tags[kept] = tags[at];
        sensors[kept] = sensors[at];
        times[kept++] = times[i];
      }
    }
    size = kept;
  }
}
