package io.gridfold.sim.check;

import io.gridfold.reading.Buckets;
import io.gridfold.reading.Selection;
import io.gridfold.reading.Totals;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One part of an aggregate's answer, and the brute force that it must equal. */
public final class AggregateSeen implements Observation {
  /** A bucket's figures, with the sum in two decimal halves so that it cannot overflow. */
  private static final class Tally {
    private static final long HALF = 1_000_000_000;
    private long count;
    private long sumOfHighs;
    private long sumOfLows;
    private long min = Long.MAX_VALUE;
    private long max = Long.MIN_VALUE;

    void add(long value) {
      count++;
      sumOfHighs += value / HALF;
      sumOfLows += value % HALF;
      min = Math.min(min, value);
      max = Math.max(max, value);
    }

    List<Number> figures() {
      BigInteger highs = BigInteger.valueOf(sumOfHighs).multiply(BigInteger.valueOf(HALF));
      return List.of(count, highs.add(BigInteger.valueOf(sumOfLows)), min, max);
    }
  }

  private final String source;
  private final long cut;
  private final long[] lonEdges;
  private final long[] latEdges;
  private final long[] timeEdges;
  private final Selected selected;
  private final Map<Integer, List<Number>> answered = new HashMap<>();
  private final BitSet shown = new BitSet();
  private final int witnessed;

  /** Takes the answer to {@link Markers#witness} too, if the query asked it. */
  public AggregateSeen(
      String source, long cut, Buckets asked, Totals totals, @Nullable Totals witness) {
    this.source = source;
    this.cut = cut;
    lonEdges = Arrays.stream(asked.lonEdgesE7()).asLongStream().toArray();
    latEdges = Arrays.stream(asked.latEdgesE7()).asLongStream().toArray();
    timeEdges = asked.timeEdgesMillis();
    selected = new Selected(Objects.requireNonNullElse(asked.selection(), Selection.ALL));
    for (int i = 0; i < totals.buckets(); i++) {
      if (totals.count(i) != 0) {
        answered.put(
            i, List.of(totals.count(i), totals.sumE6(i), totals.minE6(i), totals.maxE6(i)));
      }
    }
    witnessed = witness == null ? 0 : witness.buckets();
    for (int batch = 0; witness != null && batch < witnessed; batch++) {
      if (witness.count(batch) > 1) {
        throw Invariant.P3_EXACT.broken(this + " counts the marker of batch " + batch + " twice");
      }
      shown.set(batch, witness.count(batch) == 1);
    }
  }

  @Override
  public long cut() {
    return cut;
  }

  @Override
  public int witnessed() {
    return witnessed;
  }

  @Override
  public BitSet shown() {
    return shown;
  }

  @Override
  public boolean covers(Reading reading) {
    return bucketOf(reading) >= 0
        && IntStream.range(0, selected.places())
            .anyMatch(place -> selected.judge(place, reading) != Selected.Verdict.OUT);
  }

  private int bucketOf(Reading reading) {
    int row = intervalOf(latEdges, reading.latE7());
    int column = row < 0 ? -1 : intervalOf(lonEdges, reading.lonE7());
    int span = column < 0 ? -1 : intervalOf(timeEdges, reading.timeMillis());
    return span < 0 ? -1 : (span * (latEdges.length - 1) + row) * (lonEdges.length - 1) + column;
  }

  private static int intervalOf(long[] edges, long at) {
    for (int i = 0; i + 1 < edges.length; i++) {
      if (edges[i] <= at && at < edges[i + 1]) {
        return i;
      }
    }
    return -1;
  }

  @Override
  public Optional<AssertionError> differenceFrom(Stream<Reading> readings) {
    var tallies = new HashMap<Integer, Tally>();
    var undecided = new HashSet<Integer>();
    int bucketsAPlace = (lonEdges.length - 1) * (latEdges.length - 1) * (timeEdges.length - 1);
    readings.forEach(reading -> {
      int bucket = bucketOf(reading);
      for (int place = 0; bucket >= 0 && place < selected.places(); place++) {
        int at = place * bucketsAPlace + bucket;
        switch (selected.judge(place, reading)) {
          case IN -> tallies.computeIfAbsent(at, _ -> new Tally()).add(reading.valueE6());
          case EITHER -> undecided.add(at);
          case OUT -> {}
        }
      }
    });
    var scanned = new HashMap<Integer, List<Number>>();
    tallies.forEach((bucket, tally) -> scanned.put(bucket, tally.figures()));
    // A bucket with a reading on a round edge has no one right answer.
    undecided.forEach(bucket -> scanned.compute(bucket, (_, _) -> answered.get(bucket)));
    return scanned.equals(answered)
        ? Optional.empty()
        : Optional.of(
            Invariant.P3_EXACT.broken(this + " gave " + answered + " but a scan gives " + scanned));
  }

  @Override
  public String toString() {
    return "%s at cut %d over lon %s lat %s time %s%s"
        .formatted(
            source,
            cut,
            Arrays.toString(lonEdges),
            Arrays.toString(latEdges),
            Arrays.toString(timeEdges),
            selected);
  }
}
