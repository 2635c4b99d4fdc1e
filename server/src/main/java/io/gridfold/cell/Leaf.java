package io.gridfold.cell;

import io.gridfold.cell.codec.Ascending;
import io.gridfold.cell.codec.Image;
import io.gridfold.cell.codec.Planes;
import io.gridfold.cell.codec.Prefetch;
import io.gridfold.kernel.Kernels;
import io.gridfold.kernel.TagSet;
import io.gridfold.region.Points;
import io.gridfold.walk.Column;
import io.gridfold.walk.Marks;
import java.util.Arrays;

/**
 * Reads a leaf's rows, which are in order of time and then hash. Each column is a block of {@link
 * Planes}, counted from the cell's minimum and only as wide as its bounds need, and is fetched on
 * first use. Values count in steps of their common divisor, which follows their planes. The planes
 * of time hold only its low bits, and its high ones follow as {@link Ascending}. An overview's leaf
 * has one instant and no sensors, and its wider coordinate is so ordered and stored instead. Tags
 * are there only if the run has any. So are {@link RowCuts}, after a block with their size, if it
 * has several. One thread uses it at a time.
 */
final class Leaf {
  static final int LON = 0;
  static final int LAT = 1;
  static final int VALUE = 2;
  static final int TIME = 3;
  static final int SENSOR = 4;
  static final int TAG = 5;
  static final int LAYER = 6;
  static final int COLUMNS = 7;

  private final long[][] planes = new long[COLUMNS][0];
  private final long[][] numbers = new long[COLUMNS][0];
  private final long[] bases = new long[COLUMNS];
  private final int[] bits = new int[COLUMNS];
  private final int[] offsets = new int[COLUMNS + 1];
  private final long[] lower = Marks.create();
  private final long[] notHigher = Marks.create();
  private Image image = Image.NONE;
  private int rows;
  private int strips;
  private int fetched;

  /** The column that ascends, and how far. */
  private int ordered;

  private long span;
  private boolean packedSensors;
  private boolean sensorsDecoded;
  private int layers;

  static int widerColumn(long width, long height) {
    return width >= height ? LON : LAT;
  }

  void open(Run run, Cells cells, int cell) {
    image = run.image();
    rows = cells.count(cell);
    strips = Planes.strips(rows);
    fetched = 0;
    offsets[0] = cells.offset(cell);
    long width = (long) cells.lonMax(cell) - cells.lonMin(cell);
    long height = (long) cells.latMax(cell) - cells.latMin(cell);
    ordered = cells.isOfOverview(cell) ? widerColumn(width, height) : TIME;
    placeRange(LON, cells.lonMin(cell), width);
    placeRange(LAT, cells.latMin(cell), height);
    place(VALUE, cells.min(cell), cells.valueBits(cell), 1);
    placeRange(TIME, cells.timeMin(cell), cells.timeMax(cell) - cells.timeMin(cell));
    place(SENSOR, 0, run.sensors().codeBits(), 0);
    packedSensors = cells.sensorWords(cell) > 0;
    sensorsDecoded = false;
    if (packedSensors) {
      offsets[TAG] = offsets[SENSOR] + cells.sensorWords(cell) + 1;
    }
    place(TAG, 0, run.tagBits(), 0);
    layers = run.layers();
  }

  private void placeRange(int column, long base, long range) {
    if (column == ordered) {
      span = range;
      place(column, base, Ascending.lowBits(range, rows), Ascending.words(range, rows));
    } else {
      place(column, base, Planes.bits(range), 0);
    }
  }

  /** Lets go of the run. */
  void close() {
    image = Image.NONE;
  }

  private void place(int column, long base, int width, int moreWords) {
    bases[column] = base;
    bits[column] = width;
    offsets[column + 1] = offsets[column] + width * strips + moreWords + 1;
  }

  /** Has the disk fetch all that tells its rows apart. */
  void announce() {
    image.announce(offsets[0], offsets[TAG]);
  }

  /** Names the values and a walk's set of other columns, as few runs of lines. */
  void want(int columns, Prefetch blocks) {
    boolean lon = Column.has(columns, Column.LON);
    boolean lat = Column.has(columns, Column.LAT);
    boolean time = Column.has(columns, Column.TIME);
    if (lon && !lat) {
      blocks.add(image, offsets[LON], offsets[LAT]);
    }
    blocks.add(image, offsets[!lat ? VALUE : lon ? LON : LAT], offsets[time ? SENSOR : TIME]);
    if (Column.has(columns, Column.TAGS) && bits[TAG] > 0) {
      blocks.add(image, offsets[TAG], offsets[LAYER]);
    }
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

  /** See {@link io.gridfold.walk.RowChunk#markBelow}. */
  void markBelow(int column, long limit, long[] mask) {
    if (column == ordered) {
      Marks.setFirst(rowsBefore(limit), rows, mask);
    } else {
      long distance = limit - bases[column];
      long number = column == VALUE ? Math.ceilDiv(distance, valueStep()) : distance;
      Kernels.planes().markBelow(planes(column), strips, bits[column], number, mask);
    }
  }

  /** Unmarks the rows whose tags are not in a set. Planes are quickest to compare with limits. */
  void keepTagged(TagSet passing, long[] mask) {
    keepTagged(TagSet.LOW_BITS, 0, passing.lowEdges, mask);
    keepTagged(Character.SIZE, TagSet.LOW_BITS, passing.highEdges, mask);
  }

  /** The rows from each even edge up to the next one fail. The edges count from a bit on. */
  private void keepTagged(int lowBits, int shift, int[] edges, long[] mask) {
    for (int at = 0; at < edges.length; at += 2) {
      markTagsBelow(lowBits, edges[at] << shift, lower);
      markTagsBelow(
          lowBits, at + 1 < edges.length ? edges[at + 1] << shift : 1 << lowBits, notHigher);
      for (int strip = 0; strip < strips; strip++) {
        mask[strip] &= lower[strip] | ~notHigher[strip];
      }
    }
  }

  private void markTagsBelow(int lowBits, int limit, long[] mask) {
    int held = Math.min(lowBits, bits[TAG]);
    if (limit == 0 || limit >= 1 << held) {
      Marks.setFirst(limit == 0 ? 0 : rows, rows, mask);
    } else {
      Kernels.planes().markBelow(planes(TAG), strips, held, limit, mask);
    }
  }

  void decode(Points points) {
    points.setRows(rows);
    decode(LON, points.lonsE7);
    decode(LAT, points.latsE7);
  }

  private void decode(int column, int[] coordinates) {
    if (column == ordered) {
      long[] fields = decode(column);
      for (int row = 0; row < rows; row++) {
        coordinates[row] = (int) fields[row];
      }
    } else {
      Kernels.planes()
          .unpack(planes(column), strips, bits[column], (int) bases[column], coordinates);
    }
  }

  /** How many rows are below a limit in the column that ascends. */
  int rowsBefore(long limit) {
    long distance = limit - bases[ordered];
    if (distance <= 0) {
      return 0;
    }
    return distance > span
        ? rows
        : Ascending.rank(planes(ordered), strips, bits[ordered], distance);
  }

  /** Keeps the rows with this coordinate or value, which lies within the cell's bounds. */
  void keepEqual(int column, long field, long[] mask) {
    long step = column == VALUE ? valueStep() : 1;
    long distance = field - bases[column];
    if (distance % step == 0) {
      long steps = distance / step;
      Kernels.planes().keepEqual(planes(column), strips, bits[column], steps, mask);
    } else {
      Marks.setFirst(0, rows, mask);
    }
  }

  int sensorCode(int row) {
    if (packedSensors) {
      return (int) (sensorsDecoded ? numbers[SENSOR] : decode(SENSOR))[row];
    }
    return (int) Planes.get(planes(SENSOR), strips, bits[SENSOR], row);
  }

  private long[] packedLayers() {
    if (planes[LAYER].length <= rows + Planes.PADDING) {
      planes[LAYER] = Image.buffer(rows);
    }
    long[] block = planes[LAYER];
    int offset = offsets[bits[TAG] == 0 ? TAG : LAYER];
    image.read(offset, 1, block);
    image.read(offset + 2, (int) block[0], block);
    return block;
  }

  private long[] roomFor(int column) {
    if (numbers[column].length < 64 * strips) {
      numbers[column] = new long[64 * strips];
    }
    return numbers[column];
  }

  /** The same as below for any column but sensors and layers, but only right for listed rows. */
  long[] decode(int column, int[] listed, int count) {
    // One row by itself costs as much as about eight of a whole column.
    if (8 * count > rows || bits[column] == 0) {
      return decode(column);
    }
    long[] fields = roomFor(column);
    long step = column == VALUE ? valueStep() : 1;
    for (int i = 0; i < count; i++) {
      long number =
          column == ordered
              ? Ascending.get(planes(column), strips, bits[column], listed[i])
              : Planes.get(planes(column), strips, bits[column], listed[i]);
      fields[listed[i]] = bases[column] + step * number;
    }
    return fields;
  }

  /** Every row's field, valid until this column is next decoded. */
  long[] decode(int column) {
    long[] fields = roomFor(column);
    if (column == SENSOR && packedSensors) {
      SensorCodes.unpack(planes(SENSOR), rows, bits[SENSOR], fields);
      sensorsDecoded = true;
      return fields;
    }
    if ((column == TAG && bits[TAG] == 0) || (column == LAYER && layers == 1)) {
      Arrays.fill(fields, 0);
      return fields;
    }
    if (column == LAYER) {
      RowCuts.unpack(packedLayers(), rows, layers, fields);
      return fields;
    }
    Planes.unpack(planes(column), strips, bits[column], Scratch.get().spare, fields);
    if (column == ordered) {
      Ascending.unpack(planes(column), bits[column] * strips, rows, bits[column], fields);
    }
    long step = column == VALUE ? valueStep() : 1;
    long base = bases[column];
    for (int row = 0; row < rows; row++) {
      fields[row] = base + step * fields[row];
    }
    return fields;
  }
}
