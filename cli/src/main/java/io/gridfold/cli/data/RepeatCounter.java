package io.gridfold.cli.data;

import io.gridfold.reading.Hours;
import io.gridfold.reading.RowHash;
import io.gridfold.reading.Rows;
import org.agrona.collections.LongHashSet;

/**
 * Counts the readings that a repository holds more than once, by their hashes. They must come hour
 * by hour. Only the printed counts rest on it. One thread uses it.
 */
final class RepeatCounter {
  /** Their hashes take 32 MiB. */
  static final int MOST_IN_AN_HOUR = 2_000_000;

  private LongHashSet seen = new LongHashSet();
  private long hour;
  private long repeats;
  private boolean isExact = true;

  void add(String dataset, Rows rows) {
    for (int row = 0; row < rows.size(); row++) {
      if (Hours.hourOf(rows.timeMillis()[row]) != hour) {
        hour = Hours.hourOf(rows.timeMillis()[row]);
        seen = new LongHashSet();
      }
      if (seen.size() == MOST_IN_AN_HOUR) {
        isExact = false;
      } else if (!seen.add(RowHash.of(rows, row) + dataset.hashCode())) {
        repeats++;
      }
    }
  }

  /** Words for so many rows, of which these repeats are a part. */
  String distinct(long rows) {
    return (isExact ? "" : "up to ") + Progress.count(Math.max(0, rows - repeats), "reading");
  }
}
