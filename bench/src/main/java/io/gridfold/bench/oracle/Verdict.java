package io.gridfold.bench.oracle;

import java.util.List;
import java.util.stream.Stream;

/**
 * The outcome of checking answers.
 *
 * @param exact answers that equal a brute-force scan
 * @param withinBounds answers that met too many doubtful requests to try every choice of them
 * @param examples the first few wrong answers, in words
 */
public record Verdict(long exact, long withinBounds, long wrong, List<String> examples) {
  public static final Verdict NONE = new Verdict(0, 0, 0, List.of());
  static final Verdict EXACT = new Verdict(1, 0, 0, List.of());
  static final Verdict WITHIN_BOUNDS = new Verdict(0, 1, 0, List.of());
  private static final int MOST_EXAMPLES = 10;

  public static Verdict wrong(String why) {
    return new Verdict(0, 0, 1, List.of(why));
  }

  public Verdict plus(Verdict other) {
    return new Verdict(
        exact + other.exact,
        withinBounds + other.withinBounds,
        wrong + other.wrong,
        Stream.concat(examples.stream(), other.examples.stream()).limit(MOST_EXAMPLES).toList());
  }
}
