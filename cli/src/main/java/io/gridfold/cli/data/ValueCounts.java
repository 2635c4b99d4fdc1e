package io.gridfold.cli.data;

import io.gridfold.input.row.Parsed;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Counts the rows that had a value for each dataset, and those that had none. Under {@code
 * missing=skip} or {@code zero} nothing else shows that a value's name is wrong. Thread-safe.
 */
public final class ValueCounts {
  private final List<String> datasets;
  private final long[] values;
  private final long[] missing;
  private final long[] zeros;

  public ValueCounts(List<String> datasets) {
    this.datasets = datasets;
    values = new long[datasets.size()];
    missing = new long[datasets.size()];
    zeros = new long[datasets.size()];
  }

  public synchronized void add(Parsed parsed) {
    for (int at = 0; at < values.length; at++) {
      Parsed.Share share = parsed.shares().get(at);
      values[at] += share.values();
      missing[at] += share.missing();
      zeros[at] += share.zeros();
    }
  }

  /** Names the datasets that have had good rows but no value, or is empty. */
  public synchronized String fault() {
    List<Integer> lacking =
        IntStream.range(0, values.length)
            .filter(at -> values[at] == 0 && missing[at] + zeros[at] > 0)
            .boxed()
            .toList();
    return lacking.isEmpty()
        ? ""
        : "no row had a value for "
            + lacking.stream().map(datasets::get).collect(Collectors.joining(" or "))
            + ". If the input has one, name it with --value";
  }

  /** For the end of a summary: how many rows had no value for each dataset, if any. */
  public synchronized String note() {
    return IntStream.range(0, values.length)
        .filter(at -> missing[at] + zeros[at] > 0)
        .mapToObj(at ->
            "; "
                + Progress.count(missing[at] + zeros[at], "row")
                + " had no value for "
                + datasets.get(at)
                + (zeros[at] > 0 ? " and got 0" : ""))
        .collect(Collectors.joining());
  }
}
