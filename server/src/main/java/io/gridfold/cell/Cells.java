package io.gridfold.cell;

import io.gridfold.cell.codec.Image;
import io.gridfold.cell.codec.Pairs;
import io.gridfold.cell.codec.Prefetch;
import io.gridfold.reading.Box;
import io.gridfold.reading.Totals;
import io.gridfold.region.Extent;
import io.gridfold.walk.PlainBox;
import java.util.Arrays;

/**
 * A block of up to {@link #MAX} sibling cells: four levels of the k-d tree in one read. Each has
 * tight inclusive bounds, a summary, and the offset of its children or, for a leaf, of its rows.
 * Cells are named by their position in the block. One thread fills it at a time.
 */
final class Cells {
  static final int MAX = 16;

  private static final int LON = 0;
  private static final int LAT = 1;
  private static final int TIME_MIN = 2;
  private static final int TIME_MAX = 3;
  private static final int HASH = 4;
  private static final int COUNT_AND_SUM_HIGH = 5;
  private static final int SUM_LOW = 6;
  private static final int MIN = 7;
  private static final int MAX_VALUE = 8;
  private static final int LINK = 9;
  private static final int WORDS = 10;

  /** Marks a cell whose children divide it in time, and a leaf that is of an overview. */
  private static final int MARK = 0x80;

  private final long[] words;
  private int size;

  Cells(int capacity) {
    this(Image.buffer(capacity * WORDS));
  }

  private Cells(long[] words) {
    this.words = words;
  }

  /** The cells of a {@link #copy}, to be read only. */
  static Cells over(long[] words, int size) {
    var cells = new Cells(words);
    cells.size = size;
    return cells;
  }

  /** The cells' words, and room for so many more. */
  long[] copy(int moreWords) {
    return Arrays.copyOf(words, size * WORDS + moreWords);
  }

  int size() {
    return size;
  }

  Cells read(Image image, int offset, int cells) {
    image.read(offset, cells * WORDS, words);
    size = cells;
    return this;
  }

  /** See {@link Image#mend}. */
  static boolean mend(Image image, int offset, int cells) {
    return image.mend(offset, cells * WORDS);
  }

  /** Becomes the children of a cell. */
  Cells readChildren(Image image, Cells parents, int parent) {
    return read(image, parents.offset(parent), parents.children(parent));
  }

  void wantChildren(Image image, int cell, Prefetch blocks) {
    blocks.add(image, offset(cell), offset(cell) + children(cell) * WORDS + 1);
  }

  void clear() {
    size = 0;
  }

  /** Appends a copy of a cell. */
  void add(Cells others, int cell) {
    System.arraycopy(others.words, cell * WORDS, words, size++ * WORDS, WORDS);
  }

  void write(Image.Writer out) {
    out.block(words, size * WORDS);
  }

  void addLeaf(Summary summary, int offset, int valueBits) {
    add(summary, offset, valueBits);
  }

  /** A leaf whose sensors are {@link SensorCodes}. */
  void addOldLeaf(Summary summary, int offset, int valueBits, int sensorWords) {
    add(summary, offset, sensorWords << 16 | valueBits);
  }

  void addOverviewLeaf(Summary summary, int offset, int valueBits) {
    add(summary, offset, MARK | valueBits);
  }

  /** A period, whose overview's block must follow that of its slices, or a group of slices. */
  void addDividedInTime(Summary summary, int offset, int slices, int overviewCells) {
    add(summary, offset, slices << 8 | MARK | overviewCells);
  }

  void addParent(Summary summary, int offset, int children) {
    add(summary, offset, children << 8);
  }

  private void add(Summary summary, int offset, int kind) {
    int at = size * WORDS;
    words[at + LON] = Pairs.of(summary.lonMin, summary.lonMax);
    words[at + LAT] = Pairs.of(summary.latMin, summary.latMax);
    words[at + TIME_MIN] = summary.timeMin;
    words[at + TIME_MAX] = summary.timeMax;
    words[at + HASH] = Pairs.of(summary.hashMin, summary.hashMax);
    words[at + COUNT_AND_SUM_HIGH] = Pairs.of(summary.count, (int) summary.sumHigh);
    words[at + SUM_LOW] = summary.sumLow;
    words[at + MIN] = summary.min;
    words[at + MAX_VALUE] = summary.max;
    words[at + LINK] = Pairs.of(offset, kind);
    size++;
  }

  /** Makes a period's overview its children. */
  void turnToOverview(int cell) {
    int offset = offset(cell) + children(cell) * WORDS + 1;
    words[cell * WORDS + LINK] = Pairs.of(offset, overviewCells(cell) << 8);
  }

  int lonMin(int cell) {
    return Pairs.high(words[cell * WORDS + LON]);
  }

  int lonMax(int cell) {
    return Pairs.low(words[cell * WORDS + LON]);
  }

  int latMin(int cell) {
    return Pairs.high(words[cell * WORDS + LAT]);
  }

  int latMax(int cell) {
    return Pairs.low(words[cell * WORDS + LAT]);
  }

  long timeMin(int cell) {
    return words[cell * WORDS + TIME_MIN];
  }

  long timeMax(int cell) {
    return words[cell * WORDS + TIME_MAX];
  }

  int hashMin(int cell) {
    return Pairs.high(words[cell * WORDS + HASH]);
  }

  int hashMax(int cell) {
    return Pairs.low(words[cell * WORDS + HASH]);
  }

  int count(int cell) {
    return Pairs.high(words[cell * WORDS + COUNT_AND_SUM_HIGH]);
  }

  long sumHigh(int cell) {
    return Pairs.low(words[cell * WORDS + COUNT_AND_SUM_HIGH]);
  }

  long sumLow(int cell) {
    return words[cell * WORDS + SUM_LOW];
  }

  long min(int cell) {
    return words[cell * WORDS + MIN];
  }

  long max(int cell) {
    return words[cell * WORDS + MAX_VALUE];
  }

  int offset(int cell) {
    return Pairs.high(words[cell * WORDS + LINK]);
  }

  /** None for a leaf. */
  int children(int cell) {
    return Pairs.low(words[cell * WORDS + LINK]) >>> 8 & 0xFF;
  }

  /** Whether its children are slices of time, or groups of those. */
  boolean isDividedInTime(int cell) {
    return children(cell) > 0 && isMarked(cell);
  }

  /** Whether it also has an overview. */
  boolean isPeriod(int cell) {
    return isDividedInTime(cell) && overviewCells(cell) > 0;
  }

  /** The slab that is a period, or -1. A run has one at most. */
  int period() {
    int cell = size - 1;
    while (cell >= 0 && !isPeriod(cell)) {
      cell--;
    }
    return cell;
  }

  boolean isOfOverview(int leaf) {
    return isMarked(leaf);
  }

  private boolean isMarked(int cell) {
    return (words[cell * WORDS + LINK] & MARK) != 0;
  }

  /** The size of a leaf's {@link SensorCodes}, or 0 if its sensors are planes. */
  int sensorWords(int leaf) {
    return Pairs.low(words[leaf * WORDS + LINK]) >>> 16;
  }

  private int overviewCells(int cell) {
    return valueBits(cell);
  }

  int valueBits(int cell) {
    return Pairs.low(words[cell * WORDS + LINK]) & (MARK - 1);
  }

  /**
   * A mask of the cells that overlap a box, which is not empty. It works on the signs of
   * differences, since branches here would often be mispredicted.
   */
  int overlapping(Box box) {
    long west = box.lonFromE7();
    long east = box.lonUntilE7() - 1L;
    long south = box.latFromE7();
    long north = box.latUntilE7() - 1L;
    long first = Math.max(0, box.fromMillis());
    long last = Math.max(0, box.untilMillis()) - 1;
    int mask = 0;
    for (int cell = size - 1; cell >= 0; cell--) {
      long apart =
          (lonMax(cell) - west)
              | (east - lonMin(cell))
              | (latMax(cell) - south)
              | (north - latMin(cell))
              | (timeMax(cell) - first)
              | (last - timeMin(cell));
      mask = (mask << 1) | (int) (~apart >>> 63);
    }
    return mask;
  }

  /** The span of a box that holds all of a cell which overlaps it, or -1. */
  int spanAround(int cell, PlainBox box) {
    Extent place = box.place;
    long sticksOut =
        ((long) lonMin(cell) - place.west())
            | ((long) place.east() - lonMax(cell))
            | (latMin(cell) - (long) place.south())
            | ((long) place.north() - latMax(cell));
    if (sticksOut < 0) {
      return -1;
    }
    int span = box.times.interval(timeMin(cell));
    return span == box.times.interval(timeMax(cell)) ? span : -1;
  }

  void addTo(int cell, Totals totals, int bucket) {
    totals.add(bucket, count(cell), sumHigh(cell), sumLow(cell), min(cell), max(cell));
  }
}
