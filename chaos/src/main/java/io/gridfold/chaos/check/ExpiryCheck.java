package io.gridfold.chaos.check;

import io.gridfold.chaos.check.Horizons.Bounds;
import io.gridfold.chaos.fleet.Fleet;
import io.gridfold.chaos.fleet.Row;
import io.gridfold.chaos.history.Event.Write;
import io.gridfold.chaos.history.Promise;
import java.util.List;

/** Checks that a reply counts as expired just the rows before the horizon at its cut. */
final class ExpiryCheck {
  private ExpiryCheck() {}

  static void check(Write write, Fleet fleet, Horizons horizons, Verdict verdict) {
    Bounds horizon = horizons.at(write.call().cut());
    if (!write.call().ok() || (horizon.highMs() == 0 && write.expired() == 0)) {
      return;
    }
    List<Row> rows = fleet.rows(write.batch());
    long least = countBefore(rows, horizon.lowMs());
    // The record does not name the repeats that were mixed in.
    long most =
        horizon.highMs() == 0
            ? 0
            : countBefore(rows, horizon.highMs()) + write.sent() - rows.size();
    verdict.check(
        Promise.EXPIRED_ROWS_ARE_COUNTED,
        least <= write.expired() && write.expired() <= most,
        () -> "%d to %d rows were before %s in %s".formatted(least, most, horizon, write));
    verdict.count(
        least == most
            ? "counts of expired rows that are exact"
            : "counts of expired rows within bounds",
        1);
    verdict.count("readings expired on arrival", write.expired());
  }

  private static long countBefore(List<Row> rows, long timeMs) {
    return rows.stream().filter(row -> row.timeMs() < timeMs).count();
  }
}
