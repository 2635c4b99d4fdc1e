package io.gridfold.cell;

import io.gridfold.cell.codec.Hashes;
import io.gridfold.reading.Box;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;

/** Evenly many of some sources' rows, by which to divide a box that has too many. Immutable. */
public final class PlaceSample {
  private record Point(int lonE7, int latE7, long timeMillis) {}

  private final Box box;
  private final List<Point> points;

  private PlaceSample(Box box, List<Point> points) {
    this.box = box;
    this.points = points;
  }

  /** Takes rows at uneven strides, since even ones would all lie at one time of their leaves. */
  public static final class Builder {
    private final List<Point> points = new ArrayList<>();
    private final int stride;

    private Builder(int stride) {
      this.stride = stride;
    }

    public int meanStride() {
      return stride;
    }

    /** Takes a row, and says how many rows further on the next is. */
    public int add(int lonE7, int latE7, long timeMillis) {
      points.add(new Point(lonE7, latE7, timeMillis));
      return 1 + Math.floorMod(Hashes.reading(points.size(), 0, 0, 0), 2 * stride - 1);
    }
  }

  /** About one in so many of the rows in a box. It tells of each source that it has read. */
  public static PlaceSample of(
      List<? extends RunSource.Stored> sources,
      Box box,
      int stride,
      Consumer<RunSource.Stored> onRead) {
    var sample = new Builder(stride);
    for (RunSource.Stored source : sources) {
      source.sample(box, sample);
      onRead.accept(source);
    }
    return new PlaceSample(box, sample.points).within(box);
  }

  public Box box() {
    return box;
  }

  public int size() {
    return points.size();
  }

  /**
   * Two parts, of which the first has about this share of the rows. They part across the longer
   * side, or in time if all lie on one point. There are none if all are of one instant too.
   */
  public List<PlaceSample> divide(double share) {
    long[] lons = sorted(Point::lonE7);
    long[] lats = sorted(Point::latE7);
    if (varies(lons) && (!varies(lats) || isWide(lons, lats))) {
      int at = (int) edge(lons, share);
      return List.of(within(lonRange(box.lonFromE7(), at)), within(lonRange(at, box.lonUntilE7())));
    }
    if (varies(lats)) {
      int at = (int) edge(lats, share);
      return List.of(within(latRange(box.latFromE7(), at)), within(latRange(at, box.latUntilE7())));
    }
    return divideInTime(share);
  }

  /** The same in time alone. */
  public List<PlaceSample> divideInTime(double share) {
    long[] times = sorted(Point::timeMillis);
    if (varies(times)) {
      long at = edge(times, share);
      return List.of(
          within(box.during(box.fromMillis(), at)), within(box.during(at, box.untilMillis())));
    }
    return List.of();
  }

  private Box lonRange(int from, int until) {
    return new Box(
        from, until, box.latFromE7(), box.latUntilE7(), box.fromMillis(), box.untilMillis());
  }

  private Box latRange(int from, int until) {
    return new Box(
        box.lonFromE7(), box.lonUntilE7(), from, until, box.fromMillis(), box.untilMillis());
  }

  private PlaceSample within(Box part) {
    return new PlaceSample(
        part,
        points.stream()
            .filter(one -> part.contains(one.lonE7, one.latE7, one.timeMillis))
            .toList());
  }

  private long[] sorted(ToLongFunction<Point> field) {
    return points.stream().mapToLong(field).sorted().toArray();
  }

  private static boolean varies(long[] sorted) {
    return sorted.length > 0 && sorted[0] < sorted[sorted.length - 1];
  }

  /** A few rows far away do not make a side long. */
  private static boolean isWide(long[] lons, long[] lats) {
    int stray = lons.length / 16;
    int last = lons.length - 1 - stray;
    double narrowing = StrictMath.cos(Math.toRadians((double) lats[lats.length / 2] / 1e7));
    return (double) (lons[last] - lons[stray]) * narrowing > (double) (lats[last] - lats[stray]);
  }

  /** An edge with some on both sides. */
  private static long edge(long[] sorted, double share) {
    return Math.max(sorted[0] + 1, sorted[(int) (share * sorted.length)]);
  }
}
