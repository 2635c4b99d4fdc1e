package io.gridfold.sim.check;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.ToIntBiFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Checks the tags of a dataset that only grows, once a run is over. Each reading must end with the
 * tags of a write that no other is known to have beaten. Every answer must then equal a scan by
 * those tags, so replicas that kept different ones are found out. The world owns it.
 */
public final class TagOracle {
  /** Stands for null among a row's tags, and so comes last. */
  public static final int NONE = Integer.MAX_VALUE;

  private static final Comparator<String> BY_BYTES =
      Comparator.comparing(id -> id.getBytes(StandardCharsets.UTF_8), Arrays::compareUnsigned);

  /** A reading's degrees, and its places in two lists, in declared order. */
  public record Labels(int heading, int kind, int fuel) {
    static final Comparator<Labels> ORDER =
        Comparator.comparingInt(Labels::heading)
            .thenComparingInt(Labels::kind)
            .thenComparingInt(Labels::fuel);
  }

  /**
   * A window's figures.
   *
   * @param valuesE6 all of them in order, as its percentiles give them
   * @param medianE6 that of the sensors' averages
   */
  public record Figures(BigInteger sumE6, List<Long> valuesE6, int sensors, BigDecimal medianE6) {
    public static BigDecimal average(BigInteger sumE6, long count) {
      return new BigDecimal(sumE6).divide(BigDecimal.valueOf(count), 30, RoundingMode.FLOOR);
    }

    private static BigInteger sum(List<Reading> readings) {
      return readings.stream()
          .map(one -> BigInteger.valueOf(one.valueE6()))
          .reduce(BigInteger.ZERO, BigInteger::add);
    }

    static Figures of(List<Reading> readings) {
      List<BigDecimal> averages =
          readings.stream().collect(Collectors.groupingBy(Reading::sensor)).values().stream()
              .map(own -> average(sum(own), own.size()))
              .sorted()
              .toList();
      return new Figures(
          sum(readings),
          readings.stream().map(Reading::valueE6).sorted().toList(),
          averages.size(),
          averages.get((averages.size() - 1) / 2));
    }
  }

  /** One sensor's totals, and its last reading with that one's tags. */
  public record SensorRow(
      long count, BigInteger sumE6, long minE6, long maxE6, Reading last, Labels labels) {
    private static final Comparator<Reading> ORDER =
        Comparator.comparingLong(Reading::timeMillis)
            .thenComparingInt(Reading::latE7)
            .thenComparingInt(Reading::lonE7)
            .thenComparingLong(Reading::valueE6);

    static SensorRow of(List<Reading> own, Map<Reading, Labels> stored) {
      var values = own.stream().mapToLong(Reading::valueE6).summaryStatistics();
      Reading last = Collections.max(own, ORDER);
      return new SensorRow(
          own.size(),
          Figures.sum(own),
          values.getMin(),
          values.getMax(),
          last,
          Objects.requireNonNull(stored.get(last)));
    }
  }

  /**
   * An answer.
   *
   * @param batches those that its cut holds
   * @param window the one that a reading belongs in, or -1
   * @param figures of the windows that are not empty
   * @param sensors the rows of the one window in order of id, or null if there are several
   */
  public record Seen(
      String source,
      BitSet batches,
      ToIntBiFunction<Reading, Labels> window,
      Map<Integer, Figures> figures,
      @Nullable List<SensorRow> sensors) {}

  private record Sent(Attempt attempt, Labels labels) {
    boolean beats(Sent other) {
      return attempt.cut < other.attempt.earliestCut
          || ((attempt.equals(other.attempt) || attempt.cut == other.attempt.earliestCut)
              && Labels.ORDER.compare(labels, other.labels) < 0);
    }
  }

  private final Dataset dataset;
  private final Map<Reading, List<Sent>> sent = new HashMap<>();
  private final List<Seen> answers = new ArrayList<>();

  public TagOracle(Dataset dataset) {
    this.dataset = dataset;
  }

  public void send(Attempt attempt, Reading reading, Labels labels) {
    sent.computeIfAbsent(reading, _ -> new ArrayList<>()).add(new Sent(attempt, labels));
  }

  public void see(Seen answer) {
    answers.add(answer);
  }

  /** Takes a last export of everything, and returns how many answers it has checked. */
  public int check(Map<Reading, Labels> stored) {
    stored.forEach((reading, labels) -> {
      List<Sent> all = sent.getOrDefault(reading, List.of());
      if (all.stream()
          .noneMatch(one ->
              one.labels.equals(labels)
                  && !one.attempt.refused
                  && all.stream().noneMatch(other -> other.beats(one)))) {
        throw Invariant.P3_EXACT.broken(reading + " has " + labels + ", but was sent with " + all);
      }
    });
    answers.forEach(answer -> check(answer, stored));
    return answers.size();
  }

  private void check(Seen answer, Map<Reading, Labels> stored) {
    var windows = new HashMap<Integer, List<Reading>>();
    answer.batches.stream()
        .flatMap(batch -> Arrays.stream(dataset.batches.get(batch).readings))
        .distinct()
        .mapToObj(dataset.readings::get)
        .forEach(reading -> {
          if (!(stored.get(reading) instanceof Labels labels)) {
            throw Invariant.P1_NOTHING_LOST.broken(answer.source + " had " + reading);
          }
          windows
              .computeIfAbsent(answer.window.applyAsInt(reading, labels), _ -> new ArrayList<>())
              .add(reading);
        });
    windows.remove(-1);
    var scanned = new HashMap<Integer, Figures>();
    windows.forEach((window, readings) -> scanned.put(window, Figures.of(readings)));
    if (!scanned.equals(answer.figures)) {
      throw Invariant.P3_EXACT.broken(
          answer.source + " gave " + answer.figures + " but a scan gives " + scanned);
    }
    List<SensorRow> rows =
        windows.getOrDefault(0, List.of()).stream()
            .collect(
                Collectors.groupingBy(
                    Reading::sensor, () -> new TreeMap<>(BY_BYTES), Collectors.toList()))
            .values()
            .stream()
            .map(own -> SensorRow.of(own, stored))
            .toList();
    if (answer.sensors != null && !rows.equals(answer.sensors)) {
      throw Invariant.P3_EXACT.broken(
          answer.source + " gave " + answer.sensors + " but a scan gives " + rows);
    }
  }
}
