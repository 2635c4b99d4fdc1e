package io.gridfold.cli.data;

import io.gridfold.api.Service;
import io.gridfold.http.text.TimeRange;
import io.gridfold.input.text.BadInputException;
import io.gridfold.reading.Box;
import io.gridfold.reading.ErasureFilter;
import io.gridfold.reading.Measurements;
import io.gridfold.reading.Periods;
import io.gridfold.reading.Rows;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Which of a backup's readings to restore, and under which name, as a picocli mixin. */
final class RestoreChoice {
  @Option(names = "--dataset", paramLabel = "NAME", description = "Only this one. Default: all.")
  private @Nullable String dataset;

  @Option(
      names = "--from",
      paramLabel = "TIME",
      description = "RFC 3339, epoch milliseconds, or such as now-7d. Default: 1970.")
  private @Nullable String from;

  @Option(names = "--to", paramLabel = "TIME", description = "Not included. Default: no bound.")
  private @Nullable String to;

  @Option(
      names = "--tz",
      paramLabel = "ZONE",
      description = "Days, and times with no zone, are this zone's.")
  private @Nullable String tz;

  @Option(
      names = "--as",
      paramLabel = "NAME",
      description = "Restore the dataset under this name, with no retention.")
  private @Nullable String newName;

  private @Nullable TimeRange times;

  boolean renames() {
    return newName != null;
  }

  boolean takesAll() {
    return dataset == null && from == null && to == null;
  }

  boolean takes(String saved) {
    return dataset == null || dataset.equals(saved);
  }

  String nameOf(String saved) {
    return Objects.requireNonNullElse(newName, saved);
  }

  TimeRange times() {
    if (times == null) {
      var given = new HashMap<String, String>();
      given.compute("from", (_, _) -> from);
      given.compute("to", (_, _) -> to);
      given.compute("tz", (_, _) -> tz);
      TimeRange range = TimeRange.of(given, System.currentTimeMillis());
      times = to == null ? new TimeRange(range.fromMillis(), Box.FOREVER) : range;
    }
    return times;
  }

  Periods periods() {
    return Periods.of(times().fromMillis(), times().toMillis());
  }

  /** The same for runs with the same {@code --from}, though that may move with the clock. */
  String startWord() {
    return "from" + Integer.toHexString(Objects.hash(from, tz)) + "-";
  }

  /** The chosen ones of a backup's datasets, under their new names. */
  Service.Catalog of(Service.Catalog saved) {
    var _ = times();
    if (newName != null && !Service.DATASET_NAME.matcher(newName).matches()) {
      throw new IllegalArgumentException(
          "a dataset's name must match %s, but --as got %s"
              .formatted(Service.DATASET_NAME, BadInputException.quote(newName)));
    }
    var chosen = saved.datasets().stream().filter(one -> takes(one.name())).toList();
    if ((dataset != null || renames()) && chosen.size() != 1) {
      throw new IllegalArgumentException(
          "--dataset must name one of the backup's datasets, which are: "
              + saved.datasets().stream()
                  .map(Service.DatasetInfo::name)
                  .collect(Collectors.joining(", ")));
    }
    return new Service.Catalog(
        saved.cut(),
        chosen.stream()
            .map(one ->
                new Service.DatasetInfo(
                    nameOf(one.name()),
                    one.retentionMillis(),
                    one.horizonMillis(),
                    one.tags(),
                    Map.of(),
                    one.unrestored(),
                    0,
                    nameOf(one.name()).equals(one.name())
                            || Measurements.of(one.quantity(), one.name()).areDeclared()
                        ? one.quantity()
                        : ""))
            .toList());
  }

  /** The chosen ones of some rows, without any before a time. */
  Rows of(Rows rows, long leastMillis) {
    return within(
        rows, Periods.of(Math.max(leastMillis, times().fromMillis()), times().toMillis()));
  }

  /** They are not copied if that is all of them. */
  static Rows within(Rows rows, Periods times) {
    return ErasureFilter.without(rows, outside(rows, times));
  }

  /** The numbers of the rows of other times. */
  static BitSet outside(Rows rows, Periods times) {
    long[] millis = rows.timeMillis();
    var outside = new BitSet(0);
    outside.set(0, rows.size());
    for (Periods.Period period : times.list()) {
      for (int row = 0; row < rows.size(); row++) {
        if (millis[row] >= period.fromMillis() && millis[row] < period.untilMillis()) {
          outside.clear(row);
        }
      }
    }
    return outside;
  }
}
