package io.gridfold.bench.run;

import io.gridfold.bench.oracle.Verdict;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Everything that a run found. It is also the JSON output.
 *
 * @param format the version of the JSON output
 * @param steps the steps at steady rates, as against the {@code drills} and the {@code phases}
 * @param found what the searches found, if there were any
 */
public record Report(
    int format,
    long seed,
    String workload,
    int nodes,
    int cars,
    Goal goal,
    Run.Preload preload,
    List<StepResult> steps,
    List<StepResult> drills,
    List<StepResult> phases,
    List<Timeline.Moment> timeline,
    Verdict verdict,
    double checkSeconds,
    Map<String, Double> found) {
  public static final int FORMAT = 1;
  private static final int MOST_CHARACTERS = 1_950;

  /** The step with the highest query rate, and then feed rate, that met a goal. */
  public static Optional<StepResult> best(List<StepResult> steps, Goal goal) {
    return steps.stream()
        .filter(step -> step.meets(goal))
        .max(
            Comparator.comparingDouble(StepResult::queryRate)
                .thenComparingDouble(StepResult::feedRate));
  }

  /** With the results of the same run by another client, whose names begin with {@code label}. */
  public Report and(Report other, String label) {
    Function<Function<Report, List<StepResult>>, List<StepResult>> both =
        part ->
            Stream.concat(
                    part.apply(this).stream(),
                    part.apply(other).stream().map(step -> step.named(label + " " + step.name())))
                .toList();
    var figures = new LinkedHashMap<>(found);
    other.found.forEach((name, value) -> figures.put(label + "_" + name, value));
    return new Report(
        format,
        seed,
        workload,
        nodes,
        cars,
        goal,
        preload,
        both.apply(Report::steps),
        both.apply(Report::drills),
        both.apply(Report::phases),
        Stream.concat(timeline.stream(), other.timeline.stream()).toList(),
        verdict.plus(other.verdict),
        checkSeconds + other.checkSeconds,
        figures);
  }

  /**
   * Under 2,000 characters; the details, and then the first steps, are left out if they do not fit.
   */
  public String summary() {
    String head =
        "seed %d, %d nodes, %s cars; %s\n%s\npreload: %s readings in %s s, %s/s\n"
            .formatted(
                seed,
                nodes,
                Lines.number(cars),
                Lines.LEGEND,
                workload,
                Lines.number((double) preload.readings()),
                Lines.number(preload.seconds()),
                Lines.number(preload.readings() / preload.seconds()));
    List<String> lines =
        Stream.concat(
                Stream.concat(steps.stream(), drills.stream())
                    .map(step -> Lines.step(step) + "\n" + Lines.outcome(step) + "\n"),
                phases.stream().map(phase -> Lines.phase(phase) + "\n"))
            .toList();
    String whole = head + String.join("", lines) + headline(true) + checked() + result();
    if (whole.length() <= MOST_CHARACTERS) {
      return whole;
    }
    String tail = headline(false) + checked() + result();
    for (int leftOut = 0; ; leftOut++) {
      String text =
          head
              + (leftOut == 0 ? "" : "(" + leftOut + " more steps above)\n")
              + String.join("", lines.subList(leftOut, lines.size()))
              + tail;
      if (text.length() <= MOST_CHARACTERS || leftOut == lines.size()) {
        return text;
      }
    }
  }

  private String headline(boolean withDetails) {
    if (steps.isEmpty()) {
      return "";
    }
    Optional<StepResult> best = best(steps, goal);
    StepResult shown = best.orElse(steps.getLast());
    return "%s %s: %s queries/s with %s readings/s\n%s"
        .formatted(
            best.isPresent() ? "best at" : "no step met",
            best.isPresent() ? goal : goal + "; the last",
            Lines.number(shown.queryRate()),
            Lines.number(shown.feedRate()),
            withDetails ? Lines.details(shown) + "\n" : "");
  }

  private String result() {
    var figures = new LinkedHashMap<>(found);
    figures.put("wrong", (double) verdict.wrong());
    return found.isEmpty() ? "" : "\n" + Lines.result(figures);
  }

  private String checked() {
    return "answers checked in %s s: %d exact, %d within bounds, %d %s"
        .formatted(
            Lines.number(checkSeconds),
            verdict.exact(),
            verdict.withinBounds(),
            verdict.wrong(),
            verdict.wrong() == 0 ? "wrong" : "WRONG");
  }
}
