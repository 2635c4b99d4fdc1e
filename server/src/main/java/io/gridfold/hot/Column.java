package io.gridfold.hot;

/**
 * Whole numbers of one width, by position, in blocks that are allocated as they are needed. One
 * thread writes each position once. Any thread may read the positions of a version.
 */
abstract sealed class Column permits ShortColumn, IntColumn, LongColumn {
  /** The most rows that one mask covers. A block has so many to spare, for whole vectors. */
  static final int MASK_ROWS = Long.SIZE;

  /** Tells it from the other columns of its slab or head. */
  final int number;

  final int blockBits;
  final int inBlock;
  final int lineRows;

  private final int lanes;

  Column(int number, int blockBits, int bytes, int lanes) {
    this.number = number;
    this.blockBits = blockBits;
    this.lanes = lanes;
    inBlock = (1 << blockBits) - 1;
    lineRows = 64 / bytes;
  }

  static Column of(int number, int bytes, int blockBits) {
    return switch (bytes) {
      case Short.BYTES -> new ShortColumn(number, blockBits);
      case Integer.BYTES -> new IntColumn(number, blockBits);
      default -> new LongColumn(number, blockBits);
    };
  }

  /** How many rows the vectors that scan so many will load. */
  final int reach(int rows) {
    return (rows + lanes - 1) & -lanes;
  }

  /** The mask of the first 1 to 64 rows. */
  static long firstRows(int rows) {
    return -1L >>> -rows;
  }

  /** How many of so many rows from a position on one mask can cover. */
  final int maskRows(int position, int rows) {
    return Math.min(Math.min(rows, MASK_ROWS), inBlock + 1 - (position & inBlock));
  }

  /** Allocates a block, and returns its size in bytes. */
  abstract long allocate(int block);

  /** Writes each number at its position, unless this column has no block there. */
  abstract void scatter(int[] positions, long[] numbers, int count);

  abstract void gather(int[] positions, long[] numbers, int count);

  /** The mask of those of up to 64 rows in one block whose numbers lie in an inclusive range. */
  abstract long between(int position, int rows, long least, long most);

  /** Adds the selected numbers' sum and extremes to the tally. */
  abstract void addUp(Selection rows, Tally tally);

  /** Reads the numbers at some positions, and returns something of them to keep. */
  abstract long touch(int[] positions, int count);
}
