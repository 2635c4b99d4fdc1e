package io.gridfold.hot.stored;

import io.gridfold.env.Work;
import io.gridfold.hot.memory.Memory;
import io.gridfold.hot.memory.Space;
import io.gridfold.kernel.Packed;
import java.util.Arrays;

/**
 * Unpacks the sensors' codes of one file. A block has those of some of a cell's rows, in order of
 * time. A sensor stays in a cell for many reports, and sensors report in much the same order each
 * time. So a row mostly names an earlier row with its sensor, by how far that is from the row after
 * the one that was last named.
 *
 * <p>Bits run from the lowest of each byte. A block begins with a word: the width of a code in 5
 * bits, an order k in 4, and its number of waypoints. A {@link #waypoint} is a word with the state
 * before row 128, 256 and so on. Format 1 has only the first 9 bits. Each row is then one of:
 *
 * <ul>
 *   <li>1, and that distance: zigzagged, in exponential Golomb code of order k;
 *   <li>0, 1: the code after the last one that was not found by naming a row;
 *   <li>0, 0, and a code.
 * </ul>
 *
 * <p>A block of order 15 is <b>plain</b>: its first word is followed by nothing but the codes.
 * Parts have those, since most repeats are sought there, and few of their rows could name another.
 *
 * <p>A range of rows is unpacked from its block's beginning, or from where the last ended. A single
 * row is traced back through the rows that it names, each from its waypoint. A fixed sensor's rows
 * make one long chain, so a block is unpacked instead once tracing in it has cost as much. One
 * thread uses it.
 */
final class SensorReader {
  static final int BLOCK_ROWS = 16_384;
  static final int WIDTH_BITS = 5;
  static final int ORDER_BITS = 4;
  static final int WAYPOINT_ROWS = 128;
  static final int PLAIN_ORDER = 15;

  /** A waypoint's bits for a bit of the block, and for a row. */
  private static final int BIT_BITS = 20;

  private static final int ROW_BITS = 14;

  private final FileSensors sensors;
  private final Space file;

  /** The block in hand, and the codes of its rows that have been unpacked. */
  private long block = -1;

  private int[] codes = {};
  private int rows;

  /** The block in which rows were last traced, and how many rows that has decoded. */
  private long tracedBlock = -1;

  private int tracedRows;

  /** How many rows it has decoded since it last counted its work. */
  private int decodedRows;

  /** The block's first bits, and the state after the last row that was read. */
  private int header;

  private int bit;
  private int lastCode;
  private int lastNamed;

  SensorReader(FileSensors sensors, Space file) {
    this.sensors = sensors;
    this.file = file;
  }

  /** The last two are -1 if no row has yet been named, or no code given. */
  static long waypoint(int bit, int lastNamed, int lastCode) {
    return ((lastCode + 1L) << ROW_BITS | (lastNamed + 1)) << BIT_BITS | bit;
  }

  /** Gives the codes of a range of a cell's rows, as {@code Bins.rowsOfCell} counts them. */
  void read(int cell, int from, int until, int[] into, int at) {
    long entry = file.getLong(Space.FILE + sensors.cellsAt() + (long) Long.BYTES * cell);
    int first = (int) entry;
    for (int next = from, count; next < until; next += count) {
      int row = (next - first) % BLOCK_ROWS;
      long number = (entry >> Integer.SIZE) + (next - first) / BLOCK_ROWS;
      count = Math.min(until - next, BLOCK_ROWS - row);
      long start = Space.FILE + file.getLong(Space.FILE + sensors.blocksAt() + Long.BYTES * number);
      header = Memory.getShort(file.at(start, Short.BYTES)) & 0xFFFF;
      if (order() == PLAIN_ORDER) {
        int aligned = row & -Packed.ALIGNED_ROWS;
        long column = file.rows(Packed.column(start + Long.BYTES, width()), aligned, row + count);
        for (int i = 0; i < count; i++) {
          into[at + next - from + i] = (int) Packed.get(column, row - aligned + i);
        }
      } else if (count == 1 && sensors.hasWaypoints() && number != block) {
        into[at + next - from] = trace(number, start, row);
      } else {
        unpack(number, row + count);
        System.arraycopy(codes, row, into, at + next - from, count);
      }
    }
    if (decodedRows > 0) {
      Work.SENSOR_DECODED.count(decodedRows);
      decodedRows = 0;
    }
  }

  private void unpack(long number, int untilRow) {
    if (number == block && rows >= untilRow) {
      return;
    }
    long address = FileSensors.listed(file, sensors.blocksAt(), number);
    if (number != block) {
      block = number;
      rows = 0;
      goTo(beginning());
    }
    makeRoom(untilRow);
    int[] found = codes;
    readRows(address, rows, untilRow);
    for (int row = rows; row < untilRow; row++) {
      int own = found[row];
      found[row] = found[row ^ ((row ^ ~own) & (own >> 31))];
    }
    rows = untilRow;
  }

  private int trace(long number, long start, int row) {
    long end =
        Space.FILE + file.getLong(Space.FILE + sensors.blocksAt() + Long.BYTES * (number + 1));
    block = -1;
    makeRoom(WAYPOINT_ROWS);
    tracedRows = number == tracedBlock ? tracedRows : 0;
    tracedBlock = number;
    int found = ~row;
    while (found < 0) {
      if (tracedRows > row) {
        unpack(number, row + 1);
        return codes[row];
      }
      int waypoint = ~found / WAYPOINT_ROWS;
      int count = ~found % WAYPOINT_ROWS + 1;
      goTo(waypoint == 0 ? beginning() : file.getLong(start + (long) Long.BYTES * waypoint));
      long from = start + (bit >> 3);
      long until =
          waypoint == waypoints()
              ? end
              : start + (bitOf(file.getLong(start + Long.BYTES * (waypoint + 1L))) >> 3) + 1;
      readRows(file.at(from, until - from) - (bit >> 3), 0, count);
      tracedRows += count;
      found = codes[count - 1];
    }
    return found;
  }

  private int width() {
    return header & ~(-1 << WIDTH_BITS);
  }

  private int order() {
    return (header >> WIDTH_BITS) & ~(-1 << ORDER_BITS);
  }

  private int waypoints() {
    return header >> (WIDTH_BITS + ORDER_BITS);
  }

  private long beginning() {
    return waypoint(
        sensors.hasWaypoints() ? Long.SIZE * (1 + waypoints()) : WIDTH_BITS + ORDER_BITS, -1, -1);
  }

  private static int bitOf(long waypoint) {
    return (int) waypoint & ~(-1 << BIT_BITS);
  }

  private void goTo(long waypoint) {
    bit = bitOf(waypoint);
    lastNamed = ((int) (waypoint >> BIT_BITS) & ~(-1 << ROW_BITS)) - 1;
    lastCode = (int) (waypoint >>> (BIT_BITS + ROW_BITS)) - 1;
  }

  private void makeRoom(int count) {
    if (codes.length < count) {
      codes = Arrays.copyOf(codes, Math.max(count, 2 * codes.length));
    }
  }

  /**
   * Puts the next rows in a range of the codes. One that names a row gets that row's complement.
   */
  private void readRows(long address, int from, int until) {
    int[] found = codes;
    int width = width();
    int order = order();
    int at = bit;
    int code = lastCode;
    int named = lastNamed;
    // It has no branch, since the kinds of row alternate at random.
    for (int row = from; row < until; row++) {
      long next = Memory.getLong(address + (at >> 3)) >>> (at & 7);
      int names = -((int) next & 1);
      int follows = -((int) (next >> 1) & 1);
      int zeros = Long.numberOfTrailingZeros(next >>> 1);
      at += 2 + (((2 * zeros + order) & names) | (width & ~(follows | names)));
      int top = 1 << (zeros + order);
      int distance = (((int) (next >>> (zeros + 2)) & (top - 1)) | top) - (1 << order);
      named += (1 + ((distance >>> 1) ^ -(distance & 1))) & names;
      int given = ((code + 1) & follows) | ((int) (next >>> 2) & ~(-1 << width) & ~follows);
      code = (code & names) | (given & ~names);
      found[row] = (~named & names) | (given & ~names);
    }
    decodedRows += until - from;
    bit = at;
    lastCode = code;
    lastNamed = named;
  }
}
