package io.gridfold.reading;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.List;

/**
 * The totals of a {@link Piece}'s cells, in about 8 bytes for each that is not empty. Replicas keep
 * this form and clients get it, so docs/contributing/storage.md describes it. Immutable.
 */
public final class PieceCells {
  /** Its words are a share's result: the work, the counts of cells and of bytes, and the bytes. */
  private static final int CELLS = Totals.WORK_FIELDS;

  private static final int SIZE = CELLS + 1;
  private static final int BYTES = SIZE + 1;

  public static final PieceCells NONE = none();

  private static final int DECIMALS = 6;
  private static final int MOST_BYTES_A_CELL = 2 + 5 * Varints.MOST_BYTES;
  private static final long[] UNITS = {1, 10, 100, 1_000, 10_000, 100_000, 1_000_000};

  /** Multiplying by this divides a multiple of five, modulo 2^64. */
  private static final long FIFTH = 0xCCCC_CCCC_CCCC_CCCDL;

  private static final class Room {
    final Totals totals = new Totals(Piece.CELLS);
    final int[] filled = new int[Piece.CELLS];
    final byte[] bytes = new byte[(Piece.CELLS + 1) * MOST_BYTES_A_CELL + Varints.SPARE_BYTES];
  }

  private static final ThreadScratch<Room> ROOM = new ThreadScratch<>(Room::new);

  private final long[] words;

  private PieceCells(long[] words) {
    this.words = words;
  }

  /** Empty totals for a piece's cells. They are the calling thread's until it calls this again. */
  public static Totals scratch() {
    Totals totals = ROOM.get().totals;
    totals.clear();
    return totals;
  }

  private static PieceCells none() {
    long[] words = new long[BYTES + 1];
    words[SIZE] = 2;
    return new PieceCells(words);
  }

  public static PieceCells of(Totals totals) {
    return new PieceCells(pack(totals));
  }

  /** A share's result, with the cells and the work of some totals. */
  public static long[] pack(Totals totals) {
    Room room = ROOM.get();
    int cells = 0;
    for (int cell = 0; cell < Piece.CELLS; cell++) {
      room.filled[cells] = cell;
      cells += (int) (-totals.count(cell) >>> 63);
    }
    int size = 0;
    for (int zeros = DECIMALS; size == 0; zeros--) {
      size = write(totals, room, cells, zeros);
    }
    long[] words = new long[BYTES + Math.ceilDiv(size, Long.BYTES)];
    totals.packWork(words);
    words[CELLS] = cells;
    words[SIZE] = size;
    MemorySegment.copy(
        room.bytes, 0, MemorySegment.ofArray(words), JAVA_BYTE, BYTES * Long.BYTES, size);
    return words;
  }

  /**
   * Leaves so many zeros off each value. Returns the size, or 0 if some value lacks them. A sum
   * that passes 63 bits keeps all its decimals, so that nothing so wide is divided.
   */
  private static int write(Totals totals, Room room, int cells, int zeros) {
    long inverse = 1;
    for (int power = 0; power < zeros; power++) {
      inverse *= FIFTH;
    }
    // What is not a multiple comes out greater than any quotient.
    long greatest = Long.MAX_VALUE / UNITS[zeros];
    var out = new Varints(room.bytes);
    out.put(cells);
    out.put(DECIMALS - zeros);
    for (int i = 0, next = 0; i < cells; next = room.filled[i++] + 1) {
      int cell = room.filled[i];
      long count = totals.count(cell);
      long minE6 = totals.minE6(cell);
      long borrow = Long.compareUnsigned(totals.sumLow(cell), count * minE6) < 0 ? 1 : 0;
      long high = totals.sumHigh(cell) - Math.multiplyHigh(count, minE6) - borrow;
      long excess = Long.rotateRight((totals.sumLow(cell) - count * minE6) * inverse, zeros);
      long magnitude = Long.rotateRight(Math.abs(minE6) * inverse, zeros);
      long range = Long.rotateRight((totals.maxE6(cell) - minE6) * inverse, zeros);
      long beyond = (greatest - excess) | (greatest - magnitude) | (greatest - range);
      boolean wide = high != 0 || (beyond | excess | magnitude | range) < 0;
      if (wide && zeros > 0) {
        return 0;
      }
      out.put(cell - next);
      out.put(count);
      out.put(2 * magnitude + (minE6 >> 63));
      out.put(range);
      if (wide) {
        out.put(high, excess);
      } else {
        out.put(excess);
      }
    }
    return out.size();
  }

  public static PieceCells sum(List<PieceCells> all) {
    List<PieceCells> filled = all.stream().filter(one -> one.cells() > 0).toList();
    if (filled.size() <= 1) {
      return filled.isEmpty() ? NONE : filled.getFirst();
    }
    Totals totals = scratch();
    filled.forEach(one -> one.addTo(totals));
    return of(totals);
  }

  /** Some numbers, and then the pieces. */
  public static byte[] frame(long[] numbers, List<PieceCells> pieces) {
    byte[] head = new byte[(numbers.length + 1) * Varints.MOST_BYTES];
    var out = new Varints(head);
    Arrays.stream(numbers).forEach(out::put);
    int at = out.size();
    byte[] frame = Arrays.copyOf(head, at + pieces.stream().mapToInt(PieceCells::size).sum());
    for (PieceCells piece : pieces) {
      piece.copyTo(frame, at);
      at += piece.size();
    }
    return frame;
  }

  private void copyTo(byte[] bytes, int at) {
    MemorySegment.copy(
        MemorySegment.ofArray(words), JAVA_BYTE, BYTES * Long.BYTES, bytes, at, size());
  }

  /** How many are not empty. */
  public int cells() {
    return (int) words[CELLS];
  }

  public int size() {
    return (int) words[SIZE];
  }

  /** Returns how many readings it has. */
  public long addTo(Totals totals) {
    byte[] bytes = ROOM.get().bytes;
    copyTo(bytes, 0);
    var in = new Varints(bytes);
    int cells = (int) in.get();
    long unit = UNITS[DECIMALS - (int) in.get()];
    long readings = 0;
    for (int cell = -1; cells > 0; cells--) {
      cell += 1 + (int) in.get();
      long count = in.get();
      long zigzag = in.get();
      long min = ((zigzag >>> 1) ^ -(zigzag & 1)) * unit;
      long max = min + in.get() * unit;
      long excess = in.get() * unit;
      long low = count * min + excess;
      long carry = Long.compareUnsigned(low, excess) < 0 ? 1 : 0;
      totals.add(cell, count, Math.multiplyHigh(count, min) + in.high() + carry, low, min, max);
      readings += count;
    }
    return readings;
  }

  /** A share's result, with these cells and the work of some totals. */
  public long[] packWith(Totals work) {
    long[] packed = words.clone();
    work.packWork(packed);
    return packed;
  }

  /** Takes a share's result over, and adds its work to some totals. */
  public static PieceCells unpack(long[] packed, Totals work) {
    work.addPacked(Arrays.copyOf(packed, Totals.WORK_FIELDS));
    return new PieceCells(packed);
  }
}
