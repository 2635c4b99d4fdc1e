package io.gridfold.control.health;

import io.gridfold.intake.gateway.TrafficSampler;
import io.gridfold.ledger.Context;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/** The last few seconds of the nodes' samples of what is being written. Owned by the main loop. */
public final class Traffic {
  /** A sampled row, how many rows a second it stands for, and the cores that search those. */
  public record Point(int lonE7, int latE7, long timeMillis, double weight, double searching) {
    public Point(int lonE7, int latE7, long timeMillis, double weight) {
      this(lonE7, latE7, timeMillis, weight, 0);
    }

    public Point weighed(double factor, double cores) {
      return new Point(lonE7, latE7, timeMillis, weight * factor, cores);
    }
  }

  private record Heard(long atNanos, TrafficSampler.Sample sample) {}

  private final Context context;
  private final long startedAtNanos;
  private final Map<Integer, ArrayDeque<Heard>> byDataset = new TreeMap<>();

  public Traffic(Context context) {
    this.context = context;
    startedAtNanos = context.nowNanos();
  }

  public void take(List<TrafficSampler.Sample> samples) {
    samples.forEach(sample ->
        byDataset
            .computeIfAbsent(sample.dataset(), _ -> new ArrayDeque<>())
            .add(new Heard(context.nowNanos(), sample)));
  }

  public void expire() {
    for (ArrayDeque<Heard> heard : byDataset.values()) {
      while (!heard.isEmpty() && context.nowNanos() - heard.element().atNanos > windowNanos()) {
        heard.remove();
      }
    }
    byDataset.values().removeIf(ArrayDeque::isEmpty);
  }

  /** Whether it has watched for long enough that a low rate means little traffic. */
  public boolean isSettled() {
    return context.nowNanos() - startedAtNanos > 2 * windowNanos();
  }

  /** Whether the dataset has been heard of for long enough that all nodes have had their say. */
  public boolean isRated(int dataset) {
    return context.nowNanos() - heard(dataset).element().atNanos >= windowNanos() / 4;
  }

  public Set<Integer> datasets() {
    return byDataset.keySet();
  }

  public double rowsPerSecond() {
    return byDataset.keySet().stream().mapToDouble(this::rowsPerSecond).sum();
  }

  public double rowsPerSecond(int dataset) {
    return heard(dataset).stream().mapToLong(one -> one.sample.rows()).sum() / seconds(dataset);
  }

  /** About this many points at most, in the order heard. */
  public List<Point> points(int dataset, int most) {
    return points(heard(dataset), most, seconds(dataset));
  }

  /**
   * As {@link #points}, from the last quarter of the window: sooner after a change, and noisier.
   */
  public List<Point> latestPoints(int dataset, int most) {
    long sinceNanos = heard(dataset).getLast().atNanos - windowNanos() / 4;
    var latest = heard(dataset).stream().filter(one -> one.atNanos - sinceNanos > 0).toList();
    return points(latest, most, (double) windowNanos() / 4 / 1e9);
  }

  private static List<Point> points(Collection<Heard> heard, int most, double seconds) {
    int stride =
        Math.ceilDiv(
            Math.max(1, heard.stream().mapToInt(one -> one.sample.lonE7().length).sum()), most);
    var points = new ArrayList<Point>();
    int skipped = 0;
    for (Heard one : heard) {
      TrafficSampler.Sample sample = one.sample;
      for (int i = 0; i < sample.lonE7().length; i++) {
        if (skipped++ % stride == 0) {
          points.add(
              new Point(
                  sample.lonE7()[i],
                  sample.latE7()[i],
                  sample.timeMillis()[i],
                  (double) stride * sample.rows() / sample.lonE7().length / seconds));
        }
      }
    }
    return points;
  }

  private ArrayDeque<Heard> heard(int dataset) {
    return Objects.requireNonNull(byDataset.get(dataset));
  }

  /**
   * A feed that has just begun is rated by the time that it has run, so it is tiled without delay.
   */
  private double seconds(int dataset) {
    return Math.max(context.nowNanos() - heard(dataset).element().atNanos, windowNanos() / 4) / 1e9;
  }

  private long windowNanos() {
    return context.tuning().retileNanos() * 2 / 5;
  }
}
