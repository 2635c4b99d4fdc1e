package io.gridfold.bench.cluster;

import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * One node's {@code /metrics}, with each name summed over its labels.
 *
 * @param mergeLags how many merge lags were at most so many seconds
 */
record Metrics(Map<String, Double> values, NavigableMap<Double, Double> mergeLags) {
  private static final Pattern SAMPLE = Pattern.compile("([\\w:]+)(\\{.*})? (\\S+).*");
  private static final Pattern BOUND = Pattern.compile("\\ble=\"([^\"]+)\"");

  static Metrics parse(String text) {
    var metrics = new Metrics(new HashMap<>(), new TreeMap<>());
    for (String line : text.lines().toList()) {
      Matcher sample = SAMPLE.matcher(line);
      if (!sample.matches()) {
        continue;
      }
      double value = number(sample.group(3));
      Matcher bound = BOUND.matcher(line);
      if (sample.group(1).equals("gridfold_merge_lag_seconds_bucket") && bound.find()) {
        metrics.mergeLags.merge(number(bound.group(1)), value, Double::sum);
      } else {
        metrics.values.merge(sample.group(1), value, Double::sum);
      }
    }
    return metrics;
  }

  private static double number(String text) {
    return Double.parseDouble(text.replace("Inf", "Infinity"));
  }

  double value(String name) {
    return values.getOrDefault(name, 0.0);
  }

  /** What the counters have gained. A node that has restarted counts from its restart. */
  Metrics since(Metrics before) {
    if (value(Probe.CPU) < before.value(Probe.CPU)) {
      return this;
    }
    var gained = new Metrics(new HashMap<>(values), new TreeMap<>(mergeLags));
    gained.values.replaceAll((name, value) -> value - before.value(name));
    gained.mergeLags.replaceAll(
        (bound, count) -> count - before.mergeLags.getOrDefault(bound, 0.0));
    return gained;
  }
}
