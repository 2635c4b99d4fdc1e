package io.gridfold.bench.run;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.bench.cluster.Probe;
import io.gridfold.bench.load.Tally;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CapacityTest {
  private static final Duration LENGTH = Duration.ofSeconds(10);
  private static final Step USUAL = new Step("step", 2_000, 400_000, _ -> "");

  private final List<Step> run = new ArrayList<>();
  private double mostQueries = 1e9;
  private double mostAcknowledged = 1e9;
  private double mostMerged = 1e9;
  private double mostSent = 1e9;
  private int slowStepsLeft;

  private static Tally.Spread all(double count, double millis) {
    return new Tally.Spread(Math.round(count), millis, millis, millis, millis);
  }

  /**
   * A store that stays slow for two steps after an overload. A search takes 100 us, or 300 if new.
   */
  private StepResult model(Step step, Duration length, Goal goal) {
    run.add(step);
    double queries = step.queriesPerSecond();
    double readings = step.readingsPerSecond();
    double lateMs = queries > mostSent ? 300 : 0.1;
    double millis = queries > mostQueries || slowStepsLeft > 0 ? 900 : 5 + lateMs;
    slowStepsLeft = queries > mostQueries ? 2 : slowStepsLeft - 1;
    double searchSeconds = step.kind() == Step.Kind.NEW_BOXES ? 300e-6 : 100e-6;
    return new StepResult(
        step.name(),
        queries,
        readings,
        readings <= mostAcknowledged,
        1,
        Map.of(
            Tally.QUERIES, all(queries, millis),
            Tally.NEW_BOXES, all(1, 7),
            Tally.SAVED_BOXES, all(1, 3),
            Tally.SEND_DELAYS, all(queries, lateMs)),
        Map.of(Tally.ROWS, Math.round(Math.min(readings, mostAcknowledged))),
        Map.of(
            Probe.SEARCH_CORES,
            queries * searchSeconds,
            Probe.LAG_NOW,
            readings > mostMerged ? 5_000.0 : 100.0),
        1,
        "",
        List.of());
  }

  private static void assertJustBelow(double limit, double found) {
    assertTrue(found <= limit && found * 1.05 >= limit, "found " + found);
  }

  @ParameterizedTest
  @ValueSource(doubles = {700, 2_100, 13_579, 45_000, 100_000})
  void itFindsTheQueryRateInFewFullSteps(double limit) throws Exception {
    mostQueries = limit;
    var capacity = new Capacity(this::model, USUAL);
    capacity.findQueries(LENGTH);
    assertJustBelow(limit, capacity.found().get("queries_s"));
    assertTrue(capacity.steps().size() <= (limit < 2_000 ? 10 : 8), "" + capacity.steps().size());
    assertEquals(0, capacity.found().get("spoiled"));
  }

  @Test
  void theResultKeepsNewBoxesApart() throws Exception {
    mostQueries = 11_300;
    var capacity = new Capacity(this::model, USUAL);
    capacity.findQueries(LENGTH);
    assertEquals(
        "result: queries_s=11200 p99_ms=5.1 new_p99_ms=7 saved_p99_ms=3 search_us=100"
            + " usual_p99_ms=5.1 usual_new_p99_ms=7 usual_saved_p99_ms=3 usual_search_us=100"
            + " usual_new_search_us=300 spoiled=0",
        Lines.result(capacity.found()));
  }

  @Test
  void itFindsNoRateIfNoneHolds() throws Exception {
    mostQueries = 0;
    mostAcknowledged = 0;
    var capacity = new Capacity(this::model, USUAL);
    capacity.findQueries(LENGTH);
    capacity.findReadings(3e6, LENGTH);
    assertEquals(0, capacity.found().get("queries_s"));
    assertEquals(0, capacity.found().get("readings_s"));
    assertFalse(run.stream().anyMatch(step -> step.readingsPerSecond() < 400_000));
  }

  @Test
  void readingsThatOnlyPileUpDoNotCount() throws Exception {
    mostAcknowledged = 4.5e6;
    var acknowledging = new Capacity(this::model, USUAL);
    acknowledging.findReadings(5e6, LENGTH);
    assertJustBelow(4.5e6, acknowledging.found().get("readings_s"));

    mostMerged = 2.2e6;
    var merging = new Capacity(this::model, USUAL);
    merging.findReadings(5e6, LENGTH);
    assertJustBelow(2.2e6, merging.found().get("readings_s"));
  }

  @Test
  void aLateGeneratorTakesTheBlame() throws Exception {
    mostSent = 50_000;
    var capacity = new Capacity(this::model, USUAL);
    capacity.findQueries(LENGTH);
    assertTrue(capacity.found().get("spoiled") > 0);
    for (StepResult step : capacity.steps()) {
      assertEquals(
          step.queryRate() > mostSent, step.judged(Goal.KESTREL).note().contains("SPOILED"));
    }
  }
}
