package io.gridfold.bench.oracle;

import io.gridfold.bench.workload.Box;
import io.gridfold.bench.workload.Direction;
import io.gridfold.bench.workload.Outline;
import io.gridfold.bench.workload.Query;
import io.gridfold.bench.workload.Reading;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * What one answer should have been: the readings that must be in its cut, and apart from them each
 * request that may be. A part is one of the answer's windows or cells. One thread owns it at a
 * time.
 */
final class Expectation {
  /** A whole request, or with the complement of its slot, one reading on a region's edge. */
  private record RequestKey(long firstCar, long request) {}

  private final Answer answer;
  private final long[] fromMillis;
  private final long[] toMillis;
  private final long[] counts;
  private final long[] sums;
  private final long[] mins;
  private final long[] maxes;
  private final Map<RequestKey, Map<Integer, Totals>> doubtful = new HashMap<>();

  Expectation(Answer answer) {
    this.answer = answer;
    List<Answer.Window> windows = answer.windows().subList(0, answer.query().windows());
    fromMillis = windows.stream().mapToLong(Answer.Window::fromMillis).toArray();
    toMillis = windows.stream().mapToLong(Answer.Window::toMillis).toArray();
    int parts = answer.windows().size();
    counts = new long[parts];
    sums = new long[parts];
    mins = new long[parts];
    maxes = new long[parts];
    Arrays.fill(mins, Totals.EMPTY.minE6());
    Arrays.fill(maxes, Totals.EMPTY.maxE6());
  }

  Answer answer() {
    return answer;
  }

  /** Counts a reading in the box, if the answer's cut holds or may hold its slot. */
  void add(Reading reading, Receipts receipts, long slot) {
    int request = receipts.request(slot);
    boolean certain = request < 0 || receipts.cuts()[request] <= answer.cut();
    if (!certain && receipts.earliestCuts()[request] > answer.cut()) {
      return;
    }
    long value = reading.valueE6();
    Outline outline = answer.query().outline();
    Outline.Side side =
        outline == null ? Outline.Side.IN : outline.side(reading.latE7(), reading.lonE7());
    if (side == Outline.Side.OUT
        || value < answer.query().minValueE6()
        || (answer.query().direction() instanceof Direction way
            && !way.takes(reading.heading(), reading.isTruck()))) {
      return;
    }
    for (int k = 0; k < fromMillis.length; k++) {
      if (reading.timeMillis() >= fromMillis[k] && reading.timeMillis() < toMillis[k]) {
        int part = answer.query().heatMap() ? cell(reading) : k;
        if (certain && side == Outline.Side.IN) {
          add(part, 1, value, value, value);
        } else {
          doubt(
              new RequestKey(
                  receipts.fleet().firstCar(), side == Outline.Side.IN ? request : ~slot),
              part,
              new Totals(1, value, value, value));
        }
      }
    }
  }

  private void add(int part, long count, long sum, long min, long max) {
    counts[part] += count;
    sums[part] = Math.addExact(sums[part], sum);
    mins[part] = Math.min(mins[part], min);
    maxes[part] = Math.max(maxes[part], max);
  }

  private void doubt(RequestKey request, int part, Totals totals) {
    doubtful.computeIfAbsent(request, _ -> new HashMap<>()).merge(part, totals, Totals::plus);
  }

  private int cell(Reading reading) {
    Box box = answer.query().box();
    return strip(reading.latE7(), box.southE7(), box.northE7()) * Query.GRID_SIDE
        + strip(reading.lonE7(), box.westE7(), box.eastE7());
  }

  /** A place on an inner line is in the higher strip, and one on the far edge in the last. */
  private static int strip(long place, long first, long last) {
    return (int) Math.min((place - first) * Query.GRID_SIDE / (last - first), Query.GRID_SIDE - 1);
  }

  void absorb(Expectation other) {
    for (int part = 0; part < counts.length; part++) {
      add(part, other.counts[part], other.sums[part], other.mins[part], other.maxes[part]);
    }
    other.doubtful.forEach(
        (request, parts) -> parts.forEach((part, totals) -> doubt(request, part, totals)));
  }

  List<Totals> certain() {
    return parts().mapToObj(k -> new Totals(counts[k], sums[k], mins[k], maxes[k])).toList();
  }

  List<List<Totals>> doubtful() {
    return doubtful.values().stream()
        .map(request -> parts().mapToObj(k -> request.getOrDefault(k, Totals.EMPTY)).toList())
        .toList();
  }

  private IntStream parts() {
    return IntStream.range(0, counts.length);
  }
}
