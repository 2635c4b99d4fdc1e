package io.gridfold.reading;

/**
 * Asks for each bucket's rows to be counted by value, or added up by sensor, beside their totals.
 *
 * @param stretchesMillis the start and the end of each stretch of time that is to be read. The
 *     buckets between them stay empty
 * @param mostWords a tile's answer that would be longer has only the totals
 */
public record Breakdown(boolean byValue, boolean bySensor, long[] stretchesMillis, int mostWords) {
  /** It keeps a tile's answer well within one message. */
  public static final int MOST_WORDS = 32 << 20;

  /** How many rows one request may tally: about two seconds of one core. */
  public static long mostRows(boolean bySensor) {
    return bySensor ? 200_000_000 : 1_000_000_000;
  }

  public Breakdown within(long words) {
    return new Breakdown(byValue, bySensor, stretchesMillis, (int) Math.min(mostWords, words));
  }
}
