package io.gridfold.cell;

import java.lang.foreign.MemorySegment;

/**
 * Reads a leaf's rows, which are in order of time and then hash. Each column is a block of {@link
 * Planes}, counted from the cell's minimum and only as wide as its bounds need, and is fetched on
 * first use. Values count in steps of their common divisor, which follows their planes. One thread
 * uses it at a time.
 */
final class Leaf {
  static final int LON = 0;
  static final int VALUE = 1;
  static final int LAT = 2;
  static final int TIME = 3;
  static final int SENSOR = 4;
  static final int COLUMNS = 5;

  private final long[][] planes = new long[COLUMNS][0];
  private final long[][] numbers = new long[COLUMNS][0];
  private final long[] bases = new long[COLUMNS];
  private final int[] bits = new int[COLUMNS];
  private final int[] offsets = new int[COLUMNS + 1];
  private Image image = new Image("nothing", MemorySegment.NULL);
  private int rows;
  private int strips;
  private int fetched;

  void open(Run run, Cells cells, int cell) {
    image = run.image();
    rows = cells.count(cell);
    strips = Planes.strips(rows);
    fetched = 0;
    offsets[0] = cells.offset(cell);
    place(LON, cells.lonMin(cell), Planes.bits((long) cells.lonMax(cell) - cells.lonMin(cell)));
    place(VALUE, cells.min(cell), cells.valueBits(cell));
    place(LAT, cells.latMin(cell), Planes.bits((long) cells.latMax(cell) - cells.latMin(cell)));
    place(TIME, cells.timeMin(cell), Planes.bits(cells.timeMax(cell) - cells.timeMin(cell)));
    place(SENSOR, 0, run.sensors().codeBits());
  }

  private void place(int column, long base, int width) {
    bases[column] = base;
    bits[column] = width;
    offsets[column + 1] = offsets[column] + width * strips + (column == VALUE ? 2 : 1);
  }

  void want(int column, Prefetch blocks) {
    blocks.add(offsets[column], offsets[column + 1]);
  }

  int rows() {
    return rows;
  }

  int strips() {
    return strips;
  }

  int bits(int column) {
    return bits[column];
  }

  long base(int column) {
    return bases[column];
  }

  long valueStep() {
    return planes(VALUE)[bits[VALUE] * strips];
  }

  long[] planes(int column) {
    if ((fetched & 1 << column) == 0) {
      int words = offsets[column + 1] - offsets[column] - 1;
      if (planes[column].length <= words + Planes.PADDING) {
        planes[column] = Image.buffer(words);
      }
      image.read(offsets[column], words, planes[column]);
      fetched |= 1 << column;
    }
    return planes[column];
  }

  /** Moves the rows below an edge, which lies within the cell's bounds, to another mask. */
  void takeBelow(int column, long edge, long[] from, long[] to) {
    Planes.takeBelow(planes(column), strips, bits[column], edge - bases[column], from, to);
  }

  /** Keeps the rows with this field, which lies within the cell's bounds. */
  void keepEqual(int column, long field, long[] mask) {
    long step = column == VALUE ? valueStep() : 1;
    long distance = field - bases[column];
    if (distance % step == 0) {
      Planes.keepEqual(planes(column), strips, bits[column], distance / step, mask);
    } else {
      Planes.first(0, strips, mask);
    }
  }

  int sensorCode(int row) {
    return (int) Planes.get(planes(SENSOR), strips, bits[SENSOR], row);
  }

  /** Every row's field, valid until this column is next decoded. */
  long[] decode(int column) {
    if (numbers[column].length < 64 * strips) {
      numbers[column] = new long[64 * strips];
    }
    long[] fields = numbers[column];
    Planes.unpack(planes(column), strips, bits[column], fields);
    long step = column == VALUE ? valueStep() : 1;
    long base = bases[column];
    for (int row = 0; row < rows; row++) {
      fields[row] = base + step * fields[row];
    }
    return fields;
  }
}
