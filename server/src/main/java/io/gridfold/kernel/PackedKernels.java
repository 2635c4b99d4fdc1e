package io.gridfold.kernel;

/**
 * The loops of the hot index: over {@link Packed} columns, bounds, and the rows of heads.
 *
 * <p>Those that add numbers up overwrite an array of {@link #TOTALS} words. The sum wraps, and the
 * sum of the numbers' high halves makes it exact. With a count of 0, the extremes are {@code
 * Long.MAX_VALUE} and {@code Long.MIN_VALUE}. A column of 32 bits that is added up holds 31.
 */
public interface PackedKernels {
  int COUNT = 0;
  int SUM = 1;
  int HIGH_HALVES = 2;
  int MIN = 3;
  int MAX = 4;
  int TOTALS = 5;

  /** The most packed rows that one call adds up. */
  int MOST_ROWS = 1 << 15;

  /** The widest column that is unpacked into shorts. */
  int SHORT_WIDTH = 14;

  /** A scan's words: a column of numbers, a range of its rows, two filters, and tags. */
  int NUMBERS = 0;

  int FROM = 1;
  int UNTIL = 2;
  int FIRST_FILTER = 3;
  int SECOND_FILTER = 6;
  int TAGS = 9;
  int SCAN_WORDS = 10;

  /**
   * A filter's words: a column, its least number that passes, and how many more do. Both count
   * modulo 2^32.
   */
  int COLUMN = 0;

  int LEAST = 1;
  int MORE = 2;

  /** A part's words: a range of rows, and a flag for each of their columns that must be tested. */
  int PART_FROM = 0;

  int PART_UNTIL = 1;
  int PART_TESTS = 2;
  int PART_WORDS = 3;
  int TESTS_LON = 1;
  int TESTS_LAT = 2;
  int TESTS_TIME = 4;

  /**
   * Adds up the rows that pass one filter or two, in a range of scans whose numbers have one width.
   * With 0 filters, the first is a range of the numbers themselves, which does not wrap.
   */
  void scan(long[] scans, int firstScan, int endScan, int filters, long[] totals);

  /**
   * The same for the rows that also have a tag of a set and a number from one to another, with no
   * filter, one or two. The numbers have up to 32 bits. Tags of no width are 0, but need an address
   * that can be read.
   */
  void sift(
      long[] scans,
      int firstScan,
      int endScan,
      int filters,
      TagSet passing,
      int least,
      int most,
      long[] totals);

  /** The sum of a range of numbers of up to 32 bits. */
  long sum(long column, int from, int until);

  /** The same for the marked ones of so many rows. Any marks after those in their word are 0. */
  long sumMarked(long column, int rows, long[] marks, int firstWord);

  /** Adds up the marked rows of a range, which begins at a multiple of 64 and has all the marks. */
  void addMarked(long column, int from, int until, long[] marks, long[] totals);

  /**
   * Marks those of the first rows that are below a limit, and unmarks the rest of their words. The
   * limit is a number that the column can hold.
   */
  void markBelow(long column, int rows, long limit, long[] marks);

  /**
   * Gives the first rows of a column of up to 32 bits, plus an origin. Those up to the next
   * multiple of 16 may be overwritten.
   */
  void unpack(long column, int rows, int origin, int[] into);

  /**
   * Gives the first rows of a column of up to 16 bits, quickly up to {@link #SHORT_WIDTH}. Those up
   * to the next multiple of 32 may be overwritten.
   */
  void unpack(long column, int rows, short[] into);

  /** Unmarks those of so many rows whose tags are not in a set. The array has whole words' rows. */
  void keepTagged(short[] tags, int rows, TagSet passing, long[] marks);

  /**
   * Adds up the marked ones of numbers of up to {@link #SHORT_WIDTH} bits, in a range of the marks'
   * words. It takes twice as many at a time as it could where they are packed.
   */
  void addMarked(
      short[] numbers, int width, int firstWord, int endWord, long[] marks, long[] totals);

  /**
   * A bit for each of 16, 32, 48 or 64 ranges whose low end is at most one number, and whose high
   * end is at least another. The high ends follow the low ones.
   */
  long reaching(int[] ends, int at, int ranges, int mostLow, int leastHigh);

  /** The same for those that lie from one number to another. */
  long within(int[] ends, int at, int ranges, int least, int most);

  /**
   * Adds up the values in a range of parts whose rows lie within limits: the least and the greatest
   * longitude, then latitude, then time. The arrays reach 16 rows past every part.
   */
  void scanParts(
      int[] lons,
      int[] lats,
      long[] times,
      long[] values,
      int[] parts,
      int firstPart,
      int endPart,
      long[] limits,
      long[] totals);
}
