package io.gridfold.chaos.history;

import io.gridfold.chaos.fleet.Box;

/**
 * What a client asked.
 *
 * @param toMs exclusive, or {@link #OPEN}
 * @param relative whether the bounds were sent as offsets from {@code now}, so that only their
 *     distance is known
 * @param windowMs 0 unless this is a series
 * @param cols 0 unless this is a grid
 */
public record Query(
    Kind kind,
    String dataset,
    Box box,
    long fromMs,
    long toMs,
    boolean relative,
    long windowMs,
    long stepMs,
    int cols,
    int rows) {
  public static final long OPEN = Long.MAX_VALUE;

  /** The endpoint. A read-back is an export after the last fault. */
  public enum Kind {
    AGGREGATE,
    SERIES,
    GRID,
    WATCH,
    EXPORT,
    BACKUP,
    READ_BACK;

    public boolean listsRows() {
      return this == EXPORT || this == BACKUP || this == READ_BACK;
    }
  }

  public static Query of(Kind kind, String dataset, Box box, long fromMs, long toMs) {
    return new Query(kind, dataset, box, fromMs, toMs, false, 0, 0, 0, 0);
  }

  public Query endingNow() {
    return new Query(kind, dataset, box, fromMs, toMs, true, windowMs, stepMs, cols, rows);
  }

  public Query series(long window, long step) {
    return new Query(Kind.SERIES, dataset, box, fromMs, toMs, relative, window, step, 0, 0);
  }

  public Query grid(int across, int up) {
    return new Query(Kind.GRID, dataset, box, fromMs, toMs, false, 0, 0, across, up);
  }
}
