package io.gridfold.reading;

import io.gridfold.region.Extent;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A box divided along its three axes: the one shape of question that tiles answer. A plain
 * aggregate has one bucket, a series divides time, and a heat map divides place. On each axis,
 * interval {@code i} is {@code edges[i] <= x < edges[i + 1]}; equal edges make an empty interval.
 *
 * @param selection null if every reading counts. Each of its regions has all the buckets, one
 *     region after another
 * @param asked null unless they are the cells of a piece, whose answer is {@link PieceCells}
 * @param fold null unless the spans are its slots. Time then has two edges
 * @param breakdown null if totals are all that is asked for
 */
public record Buckets(
    int[] lonEdgesE7,
    int[] latEdgesE7,
    long[] timeEdgesMillis,
    @Nullable Selection selection,
    Piece.@Nullable Asked asked,
    @Nullable Fold fold,
    @Nullable Breakdown breakdown) {
  public Buckets {
    if (lonEdgesE7.length < 2 || latEdgesE7.length < 2 || timeEdgesMillis.length < 2) {
      throw new IllegalArgumentException("each axis needs 2 edges or more");
    }
  }

  public Buckets(int[] lonEdgesE7, int[] latEdgesE7, long[] timeEdgesMillis) {
    this(lonEdgesE7, latEdgesE7, timeEdgesMillis, null);
  }

  public Buckets(
      int[] lonEdgesE7, int[] latEdgesE7, long[] timeEdgesMillis, @Nullable Selection selection) {
    this(lonEdgesE7, latEdgesE7, timeEdgesMillis, selection, null);
  }

  public Buckets(
      int[] lonEdgesE7,
      int[] latEdgesE7,
      long[] timeEdgesMillis,
      @Nullable Selection selection,
      Piece.@Nullable Asked asked) {
    this(lonEdgesE7, latEdgesE7, timeEdgesMillis, selection, asked, null, null);
  }

  /** The whole box as one bucket. */
  public static Buckets of(Box box) {
    return new Buckets(
        new int[] {box.lonFromE7(), box.lonUntilE7()},
        new int[] {box.latFromE7(), box.latUntilE7()},
        new long[] {box.fromMillis(), box.untilMillis()});
  }

  public Buckets selecting(Selection some) {
    return new Buckets(
        lonEdgesE7,
        latEdgesE7,
        timeEdgesMillis,
        some.selectsAll() ? null : some,
        asked,
        fold,
        breakdown);
  }

  public Buckets with(@Nullable Fold newFold, @Nullable Breakdown newBreakdown) {
    return new Buckets(
        lonEdgesE7, latEdgesE7, timeEdgesMillis, selection, asked, newFold, newBreakdown);
  }

  /** The same question for so many strips of its one column, from west to east. */
  public List<Buckets> strips(int count) {
    long width = (long) lonEdgesE7[1] - lonEdgesE7[0];
    IntUnaryOperator edge = strip -> (int) (lonEdgesE7[0] + width * strip / count);
    return IntStream.range(0, count)
        .mapToObj(strip -> new int[] {edge.applyAsInt(strip), edge.applyAsInt(strip + 1)})
        .map(lons ->
            new Buckets(lons, latEdgesE7, timeEdgesMillis, selection, asked, fold, breakdown))
        .toList();
  }

  /** The same question for a part of its time. It keeps all its buckets, and some are empty. */
  public Buckets during(long fromMillis, long untilMillis) {
    long[] times = new long[timeEdgesMillis.length];
    Arrays.setAll(times, at -> Math.clamp(timeEdgesMillis[at], fromMillis, untilMillis));
    return new Buckets(lonEdgesE7, latEdgesE7, times, selection, asked, fold, breakdown);
  }

  public int columns() {
    return lonEdgesE7.length - 1;
  }

  public int rows() {
    return latEdgesE7.length - 1;
  }

  public int spans() {
    return fold == null ? timeEdgesMillis.length - 1 : fold.slots();
  }

  public int count() {
    return columns() * rows() * spans() * (selection == null ? 1 : selection.places());
  }

  /** A bucket's number in {@link Totals}. */
  public int index(int column, int row, int span) {
    return (span * rows() + row) * columns() + column;
  }

  /** Whether a box holds all the readings that count in a bucket. */
  public boolean liesIn(int bucket, Box box) {
    if (selection == null || selection.regions().isEmpty()) {
      return box.contains(bounds());
    }
    Extent region = selection.regions().get(bucket / (columns() * rows() * spans())).bounds();
    return box.contains(Box.of(region).intersect(bounds()));
  }

  public Box bounds() {
    return new Box(
        lonEdgesE7[0],
        lonEdgesE7[columns()],
        latEdgesE7[0],
        latEdgesE7[rows()],
        timeEdgesMillis[0],
        timeEdgesMillis[timeEdgesMillis.length - 1]);
  }
}
