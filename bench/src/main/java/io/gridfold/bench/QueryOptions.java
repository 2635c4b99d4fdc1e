package io.gridfold.bench;

import static java.util.Objects.requireNonNullElse;

import io.gridfold.bench.workload.QueryMix;
import io.gridfold.bench.workload.Shapes;
import io.gridfold.bench.workload.Windows;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that shape the queries. One that is not given leaves the workload's own. */
final class QueryOptions {
  @Option(
      names = "--window",
      converter = DurationConverter.class,
      paramLabel = "TIME",
      description = "The length of every window (10m).")
  private @Nullable Duration window;

  @Option(
      names = "--past",
      paramLabel = "SHARE",
      description = "The share of queries that end before now (0).")
  private @Nullable Double past;

  @Option(
      names = "--past-by",
      converter = DurationConverter.class,
      paramLabel = "TIME",
      description = "How long before now they end at most (10m).")
  private @Nullable Duration pastBy;

  @Option(
      names = "--mix",
      split = ",",
      paramLabel = "WEIGHT",
      description = "The weights of street, district, city and region boxes (50,35,14,1).")
  private List<Double> mix = new ArrayList<>();

  @Option(names = "--sides", paramLabel = "N", description = "Times the boxes' sides, up to 5 (1).")
  private @Nullable Double sides;

  @Option(
      names = "--saved",
      paramLabel = "SHARE",
      description = "The share of queries on saved boxes (0.7).")
  private @Nullable Double saved;

  @Option(
      names = "--series",
      paramLabel = "SHARE",
      description = "The share of queries that are sliding series (0.1).")
  private @Nullable Double series;

  @Option(
      names = "--heat-maps",
      paramLabel = "SHARE",
      description = "The share of queries that are heat maps of 64 by 64 over a city (0).")
  private @Nullable Double heatMaps;

  @Option(
      names = "--where",
      description =
          "Every query asks for one direction, and half for one class. It implies --tags.")
  private boolean directed;

  QueryMix.Settings over(QueryMix.Settings base) {
    Shapes shapes = base.shapes();
    Windows windows = base.windows();
    return new QueryMix.Settings(
        mix.isEmpty() ? base.sizeWeights() : mix,
        new Shapes(
            requireNonNullElse(sides, shapes.sideFactor()),
            shapes.mostAspect(),
            shapes.tinyShare()),
        new Windows(
            millis(window, windows.shortestMillis()),
            millis(window, windows.longestMillis()),
            requireNonNullElse(past, windows.pastShare()),
            millis(pastBy, windows.pastByMillis())),
        requireNonNullElse(saved, base.savedShare()),
        requireNonNullElse(series, base.seriesShare()),
        requireNonNullElse(heatMaps, base.heatMapShare()),
        directed);
  }

  private static long millis(@Nullable Duration given, long otherwise) {
    return given == null ? otherwise : given.toMillis();
  }
}
