package io.gridfold.reading;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;

/**
 * The totals of a {@link Piece}'s cells, in about 8 bytes for each that is not empty. Replicas keep
 * this form and clients get it, so docs/api.md describes it. Immutable.
 */
public final class PieceCells {
  public static final PieceCells NONE = new PieceCells(new byte[] {0, 0});

  private static final int DECIMALS = 6;
  private static final int MOST_BYTES_A_CELL = 2 + 3 * 10 + 19;
  private static final long[] UNITS = {1, 10, 100, 1_000, 10_000, 100_000, 1_000_000};

  /** Multiplying by one of these divides a multiple of that power of five, modulo 2^64. */
  private static final long[] FIFTHS = new long[UNITS.length];

  private static final ThreadLocal<Totals> SCRATCH =
      ThreadLocal.withInitial(() -> new Totals(Piece.CELLS));
  private static final ThreadLocal<Varints> OUT =
      ThreadLocal.withInitial(() -> new Varints(new byte[4 + Piece.CELLS * MOST_BYTES_A_CELL]));

  static {
    FIFTHS[0] = 1;
    for (int power = 1; power < FIFTHS.length; power++) {
      FIFTHS[power] = FIFTHS[power - 1] * 0xCCCC_CCCC_CCCC_CCCDL;
    }
  }

  private final byte[] bytes;

  private PieceCells(byte[] bytes) {
    this.bytes = bytes;
  }

  /** Empty totals for a piece's cells. They are the calling thread's until it calls this again. */
  public static Totals scratch() {
    Totals totals = SCRATCH.get();
    totals.clear();
    return totals;
  }

  public static PieceCells of(Totals totals) {
    int cells = 0;
    int zeros = DECIMALS;
    for (int cell = 0; cell < Piece.CELLS; cell++) {
      if (totals.count(cell) != 0) {
        cells++;
        while (zeros > 0 && !isInUnits(totals, cell, zeros)) {
          zeros--;
        }
      }
    }
    if (cells == 0) {
      return NONE;
    }
    Varints out = OUT.get().rewind();
    out.put(cells);
    out.put(DECIMALS - zeros);
    for (int cell = 0, next = 0; cell < Piece.CELLS; cell++) {
      long count = totals.count(cell);
      if (count != 0) {
        long min = inUnits(totals.minE6(cell), zeros);
        out.put(cell - next);
        out.put(count);
        out.put((min << 1) ^ (min >> 63));
        out.put(inUnits(totals.maxE6(cell), zeros) - min);
        long low = excessLow(totals, cell);
        if (zeros == 0) {
          out.put(excessHigh(totals, cell), low);
        } else {
          out.put(inUnits(low, zeros));
        }
        next = cell + 1;
      }
    }
    return new PieceCells(out.written());
  }

  /** A sum that passes 63 bits keeps all its decimals, so that nothing so wide is divided. */
  private static boolean isInUnits(Totals totals, int cell, int zeros) {
    long excess = excessLow(totals, cell);
    return excess >= 0
        && excessHigh(totals, cell) == 0
        && isMultiple(excess, zeros)
        && isMultiple(totals.minE6(cell), zeros)
        && isMultiple(totals.maxE6(cell), zeros);
  }

  /** Any other number's product with the inverse is too large to be multiplied back. */
  private static boolean isMultiple(long number, int zeros) {
    long quotient = inUnits(number, zeros);
    return quotient * UNITS[zeros] == number
        && Math.multiplyHigh(quotient, UNITS[zeros]) == number >> 63;
  }

  private static long inUnits(long multiple, int zeros) {
    return (multiple >> zeros) * FIFTHS[zeros];
  }

  /** The low half of the sum less count times minimum. */
  private static long excessLow(Totals totals, int cell) {
    return totals.sumLow(cell) - totals.count(cell) * totals.minE6(cell);
  }

  private static long excessHigh(Totals totals, int cell) {
    long count = totals.count(cell);
    long min = totals.minE6(cell);
    long borrow = Long.compareUnsigned(totals.sumLow(cell), count * min) < 0 ? 1 : 0;
    return totals.sumHigh(cell) - Math.multiplyHigh(count, min) - borrow;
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

  /** How many are not empty. */
  public int cells() {
    return (int) new Varints(bytes).get();
  }

  public int size() {
    return bytes.length;
  }

  public void writeTo(Varints out) {
    out.putAll(bytes);
  }

  public void addTo(Totals totals) {
    var in = new Varints(bytes);
    long cells = in.get();
    long unit = UNITS[DECIMALS - (int) in.get()];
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
    }
  }

  /** As a share's result: the work that some totals record, and then these cells. */
  public long[] pack(Totals work) {
    long[] head = work.pack();
    var buffer = ByteBuffer.allocate(Long.BYTES * (head.length + 1) + ((bytes.length + 7) & ~7));
    buffer.putLong(bytes.length).put(bytes);
    long[] packed = Arrays.copyOf(head, buffer.capacity() / Long.BYTES);
    buffer.rewind().asLongBuffer().get(packed, head.length, packed.length - head.length);
    return packed;
  }

  /** Reads what {@link #pack} gave, and adds its work to totals that have no buckets. */
  public static PieceCells unpack(long[] packed, Totals work) {
    int head = Totals.WORK_FIELDS;
    work.addPacked(Arrays.copyOf(packed, head));
    var buffer = ByteBuffer.allocate(Long.BYTES * (packed.length - head));
    buffer.asLongBuffer().put(packed, head, packed.length - head);
    var bytes = new byte[(int) buffer.getLong()];
    buffer.get(bytes);
    return new PieceCells(bytes);
  }
}
