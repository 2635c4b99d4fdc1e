package io.gridfold.bench.oracle;

import io.gridfold.bench.workload.Query;
import java.util.List;

/**
 * What a store said.
 *
 * @param askedMillis the client's clock when it asked
 * @param windows for a heat map, its one window in each cell, row by row from the south-west
 */
public record Answer(Query query, long askedMillis, long cut, List<Window> windows) {
  /** Nodes read {@code now} from their own clocks, which may be this far from the client's. */
  private static final long CLOCK_SKEW_MILLIS = 60_000;

  /** The totals of {@code fromMillis <= time < toMillis}. */
  public record Window(long fromMillis, long toMillis, Totals totals) {}

  /** Whether these are the windows that the query asked for. */
  boolean fitsQuery() {
    if (windows.size() != (query.heatMap() ? Query.GRID_SIDE * Query.GRID_SIDE : query.windows())) {
      return false;
    }
    for (int k = 0; k < windows.size(); k++) {
      long from = fromMillis() + (query.heatMap() ? 0 : k * query.stepMillis());
      Window window = windows.get(k);
      if (window.fromMillis() != from || window.toMillis() != from + query.windowMillis()) {
        return false;
      }
    }
    return Math.abs(toMillis() + query.endsAgoMillis() - askedMillis) <= CLOCK_SKEW_MILLIS;
  }

  long fromMillis() {
    return windows.getFirst().fromMillis();
  }

  long toMillis() {
    return windows.getLast().toMillis();
  }

  List<Totals> totals() {
    return windows.stream().map(Window::totals).toList();
  }
}
