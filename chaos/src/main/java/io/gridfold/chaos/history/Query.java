package io.gridfold.chaos.history;

import io.gridfold.chaos.fleet.Box;
import org.jspecify.annotations.Nullable;

/**
 * What a client asked.
 *
 * @param toMs exclusive, or {@link #OPEN}
 * @param relative whether the bounds were sent as offsets from {@code now}, so that only their
 *     distance is known
 * @param windowMs 0 unless this is a series
 * @param cols 0 unless this is a grid
 * @param narrowing null if all the readings in the box count
 * @param piece null unless this is a piece of a heat map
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
    int rows,
    @Nullable Narrowing narrowing,
    @Nullable Piece piece) {
  public static final long OPEN = Long.MAX_VALUE;

  /** The endpoint. A read-back is an export after the last fault. */
  public enum Kind {
    AGGREGATE,
    SERIES,
    GRID,
    PIECE,
    WATCH,
    EXPORT,
    BACKUP,
    READ_BACK;

    public boolean listsRows() {
      return this == EXPORT || this == BACKUP || this == READ_BACK;
    }
  }

  public static Query of(Kind kind, String dataset, Box box, long fromMs, long toMs) {
    return new Query(kind, dataset, box, fromMs, toMs, false, 0, 0, 0, 0, null, null);
  }

  public static Query of(
      String dataset, Piece piece, long fromMs, long toMs, @Nullable Narrowing values) {
    return new Query(
        Kind.PIECE, dataset, piece.box(), fromMs, toMs, false, 0, 0, 0, 0, values, piece);
  }

  public Query endingNow() {
    return new Query(
        kind, dataset, box, fromMs, toMs, true, windowMs, stepMs, cols, rows, narrowing, piece);
  }

  public Query series(long window, long step) {
    return new Query(
        Kind.SERIES, dataset, box, fromMs, toMs, relative, window, step, 0, 0, narrowing, piece);
  }

  public Query grid(int across, int up) {
    return new Query(
        Kind.GRID, dataset, box, fromMs, toMs, false, 0, 0, across, up, narrowing, piece);
  }

  public Query of(Cars cars) {
    return narrowed(
        narrowing == null
            ? new Narrowing(null, -Narrowing.BEYOND_E6, Narrowing.BEYOND_E6, null, cars)
            : new Narrowing(
                narrowing.outline(),
                narrowing.minE6(),
                narrowing.maxE6(),
                narrowing.where(),
                cars));
  }

  /** A region takes the place of the box. */
  public Query narrowed(Narrowing to) {
    Box around = to.outline() == null ? box : to.outline().box();
    return new Query(
        kind, dataset, around, fromMs, toMs, relative, windowMs, stepMs, cols, rows, to, piece);
  }
}
