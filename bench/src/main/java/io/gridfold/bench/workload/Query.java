package io.gridfold.bench.workload;

import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * An aggregate over a box and a window, or a heat map of them.
 *
 * @param saved whether the box is one that dashboards ask for again and again
 * @param windows 1, or the length of a series whose windows start {@link #stepMillis} apart
 * @param endsAgoMillis how long before now the last window ends
 * @param heatMap whether the box is divided into {@link #GRID_SIDE} columns and as many rows
 * @param outline the part of the box that counts, if not all of it
 * @param minValueE6 the least value that counts; no value is below 0
 * @param direction the tags that count, if not all do
 * @param dataset the number of the dataset that it asks
 */
public record Query(
    Box box,
    Size size,
    boolean saved,
    long windowMillis,
    int windows,
    long endsAgoMillis,
    boolean heatMap,
    @Nullable Outline outline,
    int minValueE6,
    @Nullable Direction direction,
    int dataset) {
  public static final long STEP_MILLIS = 60_000;
  public static final int GRID_SIDE = 64;
  static final int LONG_SERIES_WINDOWS = 600;

  /** A class of boxes, by the length of their sides. */
  public enum Size {
    STREET(300, 1_000),
    DISTRICT(1_000, 5_000),
    CITY(5_000, 40_000),
    REGION(100_000, 1_000_000);

    final double leastMetres;
    final double mostMetres;

    Size(double leastMetres, double mostMetres) {
      this.leastMetres = leastMetres;
      this.mostMetres = mostMetres;
    }
  }

  public Query(
      Box box,
      Size size,
      boolean saved,
      long windowMillis,
      int windows,
      long endsAgoMillis,
      boolean heatMap) {
    this(box, size, saved, windowMillis, windows, endsAgoMillis, heatMap, null, 0, null, 0);
  }

  public Query in(Outline region) {
    return new Query(
        region.box(),
        size,
        saved,
        windowMillis,
        windows,
        endsAgoMillis,
        heatMap,
        region,
        minValueE6,
        direction,
        dataset);
  }

  Query from(int leastE6) {
    return new Query(
        box,
        size,
        saved,
        windowMillis,
        windows,
        endsAgoMillis,
        heatMap,
        outline,
        leastE6,
        direction,
        dataset);
  }

  public Query along(Direction way) {
    return new Query(
        box,
        size,
        saved,
        windowMillis,
        windows,
        endsAgoMillis,
        heatMap,
        outline,
        minValueE6,
        way,
        dataset);
  }

  Query of(int otherDataset) {
    return new Query(
        box,
        size,
        saved,
        windowMillis,
        windows,
        endsAgoMillis,
        heatMap,
        outline,
        minValueE6,
        direction,
        otherDataset);
  }

  /** The parameters that choose its readings, but for the time and a region that needs a body. */
  public Map<String, String> scope() {
    var scope = new TreeMap<String, String>();
    if (outline == null) {
      scope.put("bbox", box.bbox());
    } else if (outline.fitsAUrl()) {
      scope.put(outline.parameter(), outline.numbers());
    }
    if (minValueE6 > 0) {
      scope.put("min_value", Double.toString(minValueE6 / 1e6));
    }
    if (direction != null) {
      scope.put("where", direction.where());
    }
    return scope;
  }

  /** The GeoJSON of a region that needs a body, or else nothing. */
  public String body() {
    return outline == null || outline.fitsAUrl() ? "" : outline.feature();
  }

  public boolean series() {
    return windows > 1;
  }

  /** Whether it is a chart's series, whose windows follow each other without a gap. */
  public boolean longSeries() {
    return windows >= LONG_SERIES_WINDOWS;
  }

  public long stepMillis() {
    return longSeries() ? windowMillis : STEP_MILLIS;
  }

  /** From the start of the first window to the end of the last. */
  public long spanMillis() {
    return windowMillis + (windows - 1) * stepMillis();
  }
}
