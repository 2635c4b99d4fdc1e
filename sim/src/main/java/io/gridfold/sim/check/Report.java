package io.gridfold.sim.check;

import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;

/** What a run counted, in the order that it did. A wrong answer throws instead. */
public final class Report {
  private final Map<String, Long> figures = new LinkedHashMap<>();

  public void put(String name, long figure) {
    figures.put(name, figure);
  }

  public Map<String, Long> figures() {
    return Collections.unmodifiableMap(figures);
  }

  public long get(String name) {
    return Objects.requireNonNull(figures.get(name), name);
  }

  @Override
  public String toString() {
    return figures.entrySet().stream()
        .map(each -> String.format(Locale.ROOT, "%-56s %,16d", each.getKey(), each.getValue()))
        .collect(Collectors.joining("\n"));
  }
}
