package io.gridfold.reading;

/**
 * Asks for each bucket's rows to be counted by value, or added up by sensor, beside their totals.
 *
 * @param withLast whether each sensor also gets its extremes and its last reading
 * @param middleOnly whether no bucket is added to another, and only its number of sensors and the
 *     middle one are wanted. A tile that has all of a bucket's rows then sends no more
 * @param stretchesMillis the start and the end of each stretch of time that is to be read. The
 *     buckets between them stay empty
 * @param mostWords a tile's answer that would be longer has only the totals
 */
public record Breakdown(
    boolean byValue,
    boolean bySensor,
    boolean withLast,
    boolean middleOnly,
    long[] stretchesMillis,
    int mostWords) {
  /** It keeps a tile's answer well within one message. */
  public static final int MOST_WORDS = 32 << 20;

  /** How many rows one request may tally. Each takes one core about two seconds. */
  public static final long MOST_ROWS_BY_VALUE = 1_000_000_000;

  public static final long MOST_ROWS_BY_SENSOR = 200_000_000;
  public static final long MOST_ROWS_WITH_LAST = 50_000_000;

  public Breakdown(boolean byValue, boolean bySensor, long[] stretchesMillis, int mostWords) {
    this(byValue, bySensor, false, false, stretchesMillis, mostWords);
  }

  /** Asks for each sensor's totals and last reading. */
  public static Breakdown ofLasts(long[] stretchesMillis) {
    return new Breakdown(false, true, true, false, stretchesMillis, MOST_WORDS);
  }

  public long mostRows() {
    return withLast ? MOST_ROWS_WITH_LAST : bySensor ? MOST_ROWS_BY_SENSOR : MOST_ROWS_BY_VALUE;
  }

  public Breakdown within(long words) {
    return new Breakdown(
        byValue, bySensor, withLast, middleOnly, stretchesMillis, (int) Math.min(mostWords, words));
  }
}
