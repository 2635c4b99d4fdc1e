package io.gridfold.bench.oracle;

import io.gridfold.bench.workload.Reading;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * What one answer should have been: the readings that must be in its cut, and apart from them each
 * request that may be. One thread owns it at a time.
 */
final class Expectation {
  private record RequestKey(long firstCar, int request) {}

  /** Running totals for each window of the answer. */
  private final class Sums {
    private final long[] counts = new long[fromMillis.length];
    private final long[] sums = new long[fromMillis.length];
    private final long[] mins = new long[fromMillis.length];
    private final long[] maxes = new long[fromMillis.length];

    Sums() {
      Arrays.fill(mins, Totals.EMPTY.minTenths());
      Arrays.fill(maxes, Totals.EMPTY.maxTenths());
    }

    void add(Reading reading) {
      long time = reading.timeMillis();
      int speed = reading.speedTenths();
      for (int k = 0; k < fromMillis.length; k++) {
        if (time >= fromMillis[k] && time < toMillis[k]) {
          add(k, 1, speed, speed, speed);
        }
      }
    }

    private void add(int k, long count, long sum, long min, long max) {
      counts[k] += count;
      sums[k] += sum;
      mins[k] = Math.min(mins[k], min);
      maxes[k] = Math.max(maxes[k], max);
    }

    Sums absorb(Sums other) {
      for (int k = 0; k < counts.length; k++) {
        add(k, other.counts[k], other.sums[k], other.mins[k], other.maxes[k]);
      }
      return this;
    }

    List<Totals> totals() {
      var totals = new ArrayList<Totals>();
      for (int k = 0; k < counts.length; k++) {
        totals.add(new Totals(counts[k], sums[k], mins[k], maxes[k]));
      }
      return totals;
    }
  }

  private final Answer answer;
  private final long[] fromMillis;
  private final long[] toMillis;
  private final Sums certain;
  private final Map<RequestKey, Sums> doubtful = new HashMap<>();

  Expectation(Answer answer) {
    this.answer = answer;
    fromMillis = answer.windows().stream().mapToLong(Answer.Window::fromMillis).toArray();
    toMillis = answer.windows().stream().mapToLong(Answer.Window::toMillis).toArray();
    certain = new Sums();
  }

  Answer answer() {
    return answer;
  }

  /** Counts a reading in the box, if the answer's cut holds or may hold its slot. */
  void add(Reading reading, Receipts receipts, long slot) {
    int request = receipts.request(slot);
    if (request < 0 || receipts.cuts()[request] <= answer.cut()) {
      certain.add(reading);
    } else if (receipts.earliestCuts()[request] <= answer.cut()) {
      var key = new RequestKey(receipts.fleet().firstCar(), request);
      doubtful.computeIfAbsent(key, _ -> new Sums()).add(reading);
    }
  }

  void absorb(Expectation other) {
    certain.absorb(other.certain);
    other.doubtful.forEach((key, sums) -> doubtful.merge(key, sums, Sums::absorb));
  }

  List<Totals> certain() {
    return certain.totals();
  }

  List<List<Totals>> doubtful() {
    return doubtful.values().stream().map(Sums::totals).toList();
  }
}
