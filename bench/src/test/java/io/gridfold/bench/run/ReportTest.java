package io.gridfold.bench.run;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.bench.load.Tally;
import io.gridfold.bench.oracle.Verdict;
import java.io.PrintWriter;
import java.io.Writer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.DoubleStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What is called held: a step, its minutes, and the highest of some scales. */
class ReportTest {
  private static final List<Double> SCALES = List.of(4.0, 1.0, 1.5, 2.0, 2.5, 3.0, 3.5);
  private static final StepResult GOOD = step(9, 20, Map.of(), List.of());
  private static final StepResult SLOW = step(414, 20, Map.of(), List.of());

  private static StepResult step(
      double queryMs, double ackMs, Map<String, Long> counts, List<StepResult> minutes) {
    var latencies =
        Map.of(
            Tally.QUERIES, new Tally.Spread(1_000, 1, queryMs, queryMs, queryMs),
            Tally.ACKS, new Tally.Spread(1_000, 1, ackMs, ackMs, ackMs));
    return new StepResult(
        "step", 2_000, 400_000, true, 60, latencies, counts, Map.of(), 1, "", minutes);
  }

  private static Report report(List<StepResult> steps, Verdict verdict) {
    return new Report(
        1,
        7,
        "",
        3,
        1,
        Goal.HELD,
        new Run.Preload(1, 1),
        steps,
        List.of(),
        List.of(),
        List.of(),
        verdict,
        1,
        Map.of());
  }

  private static Report search(ScaleSearch.Trial trial) throws Exception {
    return ScaleSearch.run(SCALES, trial, new PrintWriter(Writer.nullWriter()));
  }

  @Test
  void slowAcknowledgementsOrOneRefusalMeanThatALoadIsNotHeld() {
    assertEquals("  held", Lines.outcome(GOOD));
    assertEquals("  NOT held (p99, p99.9)", Lines.outcome(SLOW));
    assertEquals("  NOT held (ack)", Lines.outcome(step(9, 201, Map.of(), List.of())));
    for (String refusal : List.of(Tally.MISSES, Tally.REFUSED_WRITES)) {
      assertEquals(
          "  NOT held (refusals)", Lines.outcome(step(9, 20, Map.of(refusal, 1L), List.of())));
    }
  }

  @Test
  void aShortRestCountsWithTheLastMinute() {
    assertEquals(List.of(), missesOfMinutes(60, 29));
    assertEquals(List.of(1L, 1L), missesOfMinutes(60, 31));
    assertEquals(List.of(1L, 2L), missesOfMinutes(60, 60, 0.1));
  }

  private static List<Long> missesOfMinutes(double... seconds) {
    var minutes =
        DoubleStream.of(seconds)
            .mapToObj(
                length -> new Intervals.Interval(0, length, new Tally(), Duration.ZERO, Map.of()))
            .toList();
    minutes.forEach(minute -> minute.tally().add(Tally.MISSES, 1));
    return Run.shares(minutes).stream()
        .map(share -> share.tally().counts().get(Tally.MISSES))
        .toList();
  }

  @Test
  void theSummaryOfHoursIsShortAndShowsTheOneBadMinute() {
    var minutes = new ArrayList<>(Collections.nCopies(130, GOOD));
    minutes.set(20, SLOW);
    String summary =
        report(Collections.nCopies(9, step(9, 20, Map.of(), minutes)), Verdict.NONE).summary();
    assertTrue(
        summary.contains("129 of 130 minutes held; the worst of each 9: p99 9 9 414 9"), summary);
    assertTrue(summary.length() < 2_000, summary);
  }

  @ParameterizedTest
  @CsvSource({"0.5, 0", "1, 1", "1.7, 1.5", "3, 3", "9, 3.5"})
  void threeTrialsFindTheHighestOfSevenScales(double limit, double highest) throws Exception {
    Report found =
        search(scale -> {
          if (scale == 4) {
            throw new PreloadTooSlowException("none");
          }
          return report(List.of(scale <= limit ? GOOD : SLOW), Verdict.NONE);
        });
    assertEquals(highest, found.found().get("scale"));
    assertEquals(3, found.steps().size() + found.found().get("unloaded"));
  }

  @Test
  void aScaleWithAWrongAnswerIsNotHeldAndFailsTheSearch() throws Exception {
    Report found =
        search(
            scale -> report(List.of(GOOD), scale == 2.5 ? Verdict.wrong("a sum") : Verdict.NONE));
    assertEquals(2, found.found().get("scale"));
    assertEquals(1, found.verdict().wrong());
  }

  @Test
  void aSearchThatCanLoadNoScaleSaysWhy() {
    assertThrows(
        PreloadTooSlowException.class,
        () ->
            search(_ -> {
              throw new PreloadTooSlowException("none");
            }));
  }
}
