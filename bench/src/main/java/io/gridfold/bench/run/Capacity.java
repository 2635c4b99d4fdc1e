package io.gridfold.bench.run;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.DoubleFunction;
import java.util.function.ToDoubleFunction;

/**
 * Finds the highest query rate and the highest reading rate that a store holds. No rate is tried
 * twice, and the store gets a rest after each one that it fails. The run's thread owns it.
 */
public final class Capacity {
  /** The first full step's share of a rate that was too high, or was reached with no queries. */
  private static final double FIRST_GUESS = 0.7;

  private static final int SHORT_STEPS_IN_A_FULL_ONE = 5;
  private static final int MOST_RESTS = 15;

  /** Runs steps. */
  public interface Stepper {
    /** The step may end before its length if it can no longer meet the goal. */
    StepResult run(Step step, Duration length, Goal goal) throws Exception;
  }

  private final Stepper stepper;
  private final Step usual;
  private final List<StepResult> steps = new ArrayList<>();
  private final Map<String, Double> found = new LinkedHashMap<>();
  private int spoiled;

  /** Each search keeps the other rate at that of {@code usual}. */
  public Capacity(Stepper stepper, Step usual) {
    this.stepper = stepper;
    this.usual = usual;
  }

  /** Measures the usual rate and its new boxes alone, doubles it in short steps, and searches. */
  public void findQueries(Duration length) throws Exception {
    Goal goal = Goal.HELD;
    StepResult first = whole(usual, length);
    StepResult onlyNew = whole(usual.as("new boxes", Step.Kind.NEW_BOXES), length);
    double tooHigh = usual.queriesPerSecond();
    Step ramp = usual.as("ramp", Step.Kind.ROUGH);
    for (StepResult last = first; last.meets(goal); ) {
      tooHigh *= 2;
      last = stepper.run(ramp.at(tooHigh), brief(length), goal);
    }
    rest(tooHigh, length);

    var search = new Search(FIRST_GUESS * tooHigh, usual.queriesPerSecond() / Search.MOST_FALL);
    Optional<StepResult> best = search(search, usual::at, StepResult::queryRate, length, goal);
    found.put("queries_s", best.map(StepResult::queryRate).orElse(0.0));
    best.ifPresent(step -> step.figures().forEach(found::put));
    first.figures().forEach((name, value) -> found.put("usual_" + name, value));
    onlyNew.searchMicros().ifPresent(micros -> found.put("usual_new_search_us", micros));
  }

  /** Starts from the rate at which the history was loaded. */
  public void findReadings(double bulkRate, Duration length) throws Exception {
    var search = new Search(FIRST_GUESS * bulkRate, usual.readingsPerSecond());
    found.put(
        "readings_s",
        search(search, usual::fed, StepResult::feedRate, length, Goal.FEED)
            .map(StepResult::acknowledgedPerSecond)
            .orElse(0.0));
  }

  private Optional<StepResult> search(
      Search search,
      DoubleFunction<Step> stepAt,
      ToDoubleFunction<StepResult> rate,
      Duration length,
      Goal goal)
      throws Exception {
    var held = new ArrayList<StepResult>();
    while (!search.done()) {
      Step step = stepAt.apply(search.rate());
      StepResult result = stepper.run(step, length, goal);
      steps.add(result);
      search.record(search.rate(), result.meets(goal));
      spoiled += result.spoiled(goal) ? 1 : 0;
      if (result.meets(goal)) {
        held.add(result);
      } else {
        rest(step.queriesPerSecond(), length);
      }
    }
    return held.stream().max(Comparator.comparingDouble(rate));
  }

  private StepResult whole(Step step, Duration length) throws Exception {
    steps.add(stepper.run(step, length, Goal.NONE));
    return steps.getLast();
  }

  /** Offers less than the rate that failed, until the store is level again. */
  private void rest(double failedQueryRate, Duration length) throws Exception {
    double rate = Math.min(usual.queriesPerSecond(), failedQueryRate / 2);
    Step rest = usual.as("rest", Step.Kind.ROUGH).at(rate);
    for (int rests = 0; rests < MOST_RESTS; rests++) {
      if (stepper.run(rest, brief(length), Goal.NONE).meets(Goal.FEED)) {
        return;
      }
    }
  }

  private static Duration brief(Duration length) {
    return length.dividedBy(SHORT_STEPS_IN_A_FULL_ONE);
  }

  /** The steps of full length. */
  public List<StepResult> steps() {
    return List.copyOf(steps);
  }

  /** Figures whose names hold their units; none if nothing was searched for. */
  public Map<String, Double> found() {
    var all = new LinkedHashMap<>(found);
    if (!all.isEmpty()) {
      all.put("spoiled", (double) spoiled);
    }
    return all;
  }
}
