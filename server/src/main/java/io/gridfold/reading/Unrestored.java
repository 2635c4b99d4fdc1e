package io.gridfold.reading;

import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The times that restores have yet to load into a dataset. Immutable.
 *
 * @param bySource by a text that names the backup, and that only the commands understand
 */
public record Unrestored(Map<String, Periods> bySource) {
  public static final Unrestored NONE = new Unrestored(Map.of());

  public Unrestored {
    var left = new TreeMap<>(bySource);
    left.values().removeIf(Periods::isEmpty);
    bySource = Collections.unmodifiableMap(left);
  }

  public static Unrestored parse(String text) {
    return text.isEmpty()
        ? NONE
        : new Unrestored(
            Stream.of(text.split(";", -1))
                .map(one -> one.split("=", -1))
                .collect(Collectors.toMap(pair -> pair[0], pair -> Periods.parse(pair[1]))));
  }

  /** Such as {@code a=1000-2000;b=5000-6000}. */
  public String text() {
    return bySource.entrySet().stream()
        .map(one -> one.getKey() + "=" + one.getValue().text())
        .collect(Collectors.joining(";"));
  }

  /** An empty source stands for all. */
  public Periods of(String source) {
    return source.isEmpty() ? all() : bySource.getOrDefault(source, Periods.NONE);
  }

  public Periods all() {
    return bySource.values().stream().reduce(Periods.NONE, Periods::plus);
  }

  public Unrestored plus(String source, Periods times) {
    return plus(new Unrestored(Map.of(source, times)));
  }

  public Unrestored plus(Unrestored other) {
    var more = new TreeMap<>(bySource);
    other.bySource.forEach((source, times) -> more.merge(source, times, Periods::plus));
    return new Unrestored(more);
  }

  /** An empty source stands for all. */
  public Unrestored minus(String source, Periods times) {
    var less = new TreeMap<>(bySource);
    less.replaceAll((key, own) -> source.isEmpty() || key.equals(source) ? own.minus(times) : own);
    return new Unrestored(less);
  }
}
