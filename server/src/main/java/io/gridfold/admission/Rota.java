package io.gridfold.admission;

import io.gridfold.env.Tuning;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Lines that take turns, so that each which has something waiting gets the same time. This is
 * deficit round robin, with the cost charged afterwards. Its owner's lock guards it.
 */
final class Rota<L extends Rota.Line> {
  private static final long TURN_NANOS = Tuning.MILLIS;

  /** What the rota knows of a line. */
  static class Line {
    int size;

    /** The time that it has had beyond its turns. */
    long debtNanos;
  }

  private final Supplier<L> maker;
  private final Map<Integer, L> lines = new LinkedHashMap<>();

  /** Those that are not empty. It is the first one's turn. */
  private final ArrayDeque<L> waiting = new ArrayDeque<>();

  Rota(Supplier<L> maker) {
    this.maker = maker;
  }

  @Nullable L find(int key) {
    return lines.get(key);
  }

  Collection<L> all() {
    return lines.values();
  }

  /** How many lines share the time. */
  int sharers() {
    return waiting.size();
  }

  /** Counts one more in a line, and gives that line. */
  L add(int key) {
    L line = lines.computeIfAbsent(key, _ -> maker.get());
    if (line.size++ == 0) {
      line.debtNanos = 0;
      waiting.add(line);
    }
    return line;
  }

  void remove(L line, int count) {
    line.size -= count;
    if (line.size == 0 && count > 0) {
      waiting.remove(line);
    }
  }

  /** Counts one fewer in the line whose turn it is, and gives that line. There must be one. */
  L take() {
    while (waiting.element().debtNanos > 0) {
      L passed = waiting.remove();
      passed.debtNanos -= TURN_NANOS;
      waiting.add(passed);
    }
    L line = waiting.element();
    remove(line, 1);
    return line;
  }

  void forgetEmpty(Predicate<L> over) {
    lines.values().removeIf(line -> line.size == 0 && over.test(line));
  }
}
