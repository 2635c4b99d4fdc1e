package io.gridfold.chaos.check;

import io.gridfold.chaos.history.Promise;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;

/** How often each promise was put to the test, and where it broke. Owned by the checking thread. */
public final class Verdict {
  private static final int EXAMPLES = 4;
  private static final int EXAMPLE_CHARS = 900;

  private final Map<Promise, Long> checks = new EnumMap<>(Promise.class);
  private final Map<Promise, Long> violations = new EnumMap<>(Promise.class);
  private final Map<Promise, List<String>> examples = new EnumMap<>(Promise.class);
  private final Map<String, Long> counts = new TreeMap<>();

  void check(Promise promise, boolean kept, Supplier<String> evidence) {
    checks.merge(promise, 1L, Long::sum);
    if (!kept && violations.merge(promise, 1L, Long::sum) <= EXAMPLES) {
      String text = evidence.get();
      examples
          .computeIfAbsent(promise, _ -> new ArrayList<>())
          .add(text.substring(0, Math.min(text.length(), EXAMPLE_CHARS)));
    }
  }

  void kept(Promise promise) {
    checks.merge(promise, 1L, Long::sum);
  }

  void count(String what, long more) {
    counts.merge(what, more, Long::sum);
  }

  long counted(String what) {
    return counts.getOrDefault(what, 0L);
  }

  public Set<Promise> broken() {
    return violations.keySet();
  }

  public void print(PrintWriter out) {
    counts.forEach((what, count) -> out.printf("%,14d  %s%n", count, what));
    for (Promise promise : Promise.values()) {
      long checked = checks.getOrDefault(promise, 0L);
      long broken = violations.getOrDefault(promise, 0L);
      String word = broken > 0 ? "BROKEN" : checked > 0 ? "kept" : "not tried";
      out.printf("%-9s %-36s %,d of %,d failed%n", word, promise.label(), broken, checked);
      examples.getOrDefault(promise, List.of()).forEach(text -> out.println("    " + text));
    }
    out.println(violations.isEmpty() ? "PASSED" : "FAILED");
  }
}
