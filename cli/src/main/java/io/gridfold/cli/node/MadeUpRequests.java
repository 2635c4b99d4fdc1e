package io.gridfold.cli.node;

import io.gridfold.reading.Piece;
import java.time.Instant;
import java.util.SplittableRandom;
import java.util.StringJoiner;
import java.util.function.DoubleSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Draws requests for a {@link MadeUpLoad}: the traffic of a few cities, as varied as real traffic.
 * The readings' clock runs fast and reaches the present at the end, so that the index comes to span
 * minutes. One thread uses it.
 */
final class MadeUpRequests {
  /** One client in so many has another dataset, whose sensors, places and values look different. */
  static final int FLEETS_TURN = 4;

  private static final long SPAN_MILLIS = 120_000;
  private static final int CARS = 10_000;

  /** In 1e-7 degree. A city lies within one whole degree of each axis. */
  private static final int CENTRE = 5_000_000;

  private static final int SPREAD = 600_000;
  private static final int ONE_DEGREE = 10_000_000;

  /** A GET if it has no type. */
  record Request(String path, String type, String body) {
    static Request get(String path) {
      return new Request(path, "", "");
    }
  }

  private final boolean usual;
  private final String dataset;
  private final SplittableRandom random;
  private final DoubleSupplier progress;
  private @Nullable Request last;

  /** The progress goes from 0 to 1. */
  MadeUpRequests(int seed, DoubleSupplier progress) {
    usual = seed % FLEETS_TURN != 0;
    dataset = usual ? "/v1/datasets/made-up" : "/v1/datasets/other";
    this.random = new SplittableRandom(seed);
    this.progress = progress;
  }

  /** Most are small, since code is compiled by the count of its calls. Some are sent twice. */
  Request write() {
    if (last != null && random.nextInt(100) == 0) {
      return last;
    }
    boolean json = random.nextInt(40) == 0;
    int size = json ? 0 : random.nextInt(1_000);
    int rows = size < 985 ? 1 + random.nextInt(20) : size < 999 ? 1_000 : 5_000;
    var body = new StringBuilder(rows * 80).append(json ? "" : "sensor,time,lat,lon,value\n");
    String time = "";
    for (int row = 0; row < rows; row++) {
      time = row % 100 == 0 ? time(random.nextInt(100)) : time;
      boolean parked = random.nextInt(10) == 0;
      body.append(json ? "{\"sensor\":\"" : "").append(usual ? "WARMINGCAR" : "");
      body.append(1_000_000 + random.nextInt(CARS)).append(json ? "\",\"time\":\"" : ",");
      body.append(random.nextInt(100) == 0 ? time(random.nextInt(60_000)) : time);
      degrees(body.append(json ? "\",\"lat\":" : ","), 52, parked ? CENTRE : place(random));
      degrees(body.append(json ? ",\"lon\":" : ","), city(random), parked ? CENTRE : place(random));
      body.append(json ? ",\"value\":" : ",")
          .append(parked ? 0 : random.nextInt(usual ? 0 : -40, 130));
      body.append('.').append(random.nextInt(usual ? 10 : 100_000)).append(json ? "}\n" : "\n");
    }
    last =
        new Request(
            dataset + "/readings", json ? "application/x-ndjson" : "text/csv", body.toString());
    return last;
  }

  /** Mostly one window, some series, and a few of everything else. */
  Request read() {
    long behind = behindMillis();
    int window = 250 << random.nextInt(9);
    String to = random.nextInt(8) > 0 ? "now" : "now-" + (behind + window) + "ms";
    String range = "&from=now-" + (behind + 4L * window) + "ms&to=" + to;
    if (random.nextInt(100) == 0) {
      return selective(
          range + (random.nextInt(10) == 0 ? "&step=" + (window + behind) / 2 + "ms" : ""));
    }
    return Request.get(
        switch (random.nextInt(2000)) {
          case 0 -> "/v1/status";
          case 1 -> "/v1/datasets";
          case 2, 3 -> dataset + "/readings?bbox=" + box(1) + range;
          case 4, 5 -> dataset + "/grid?cols=32&rows=32&bbox=" + box(9) + range;
          case 6 -> "/metrics";
          case 7, 8, 9 -> frame();
          default ->
              dataset
                  + "/aggregate?bbox="
                  + box(9)
                  + range
                  + (random.nextInt(10) == 0
                      ? "&window=" + 2 * window + "ms&step=" + (window + behind) / 4 + "ms"
                      : "");
        });
  }

  /** A few pieces near the centre, whose window moves on every few seconds. */
  private String frame() {
    int level = random.nextInt(11, 15);
    Piece middle = Piece.around(level, 13 * ONE_DEGREE + CENTRE, 52 * ONE_DEGREE + CENTRE);
    return "%s/pieces?format=packed&window=%s&level=%s&pieces=%s_%s,%s_%s"
        .formatted(
            dataset,
            random.nextBoolean() ? "20s" : "5m",
            level,
            middle.x(),
            middle.y(),
            middle.x() + 1,
            middle.y() + random.nextInt(2));
  }

  /** Polygons, circles, corridors and moving cars. Half of the places come again and again. */
  private Request selective(String range) {
    var draw = random.nextBoolean() ? random : new SplittableRandom(random.nextInt(40));
    String path = dataset + "/aggregate?" + (draw.nextInt(3) == 0 ? "min_value=3&" : "");
    return switch (draw.nextInt(4)) {
      case 0 -> Request.get(dataset + "/aggregate?min_value=3&bbox=" + box(9) + range);
      case 1 -> Request.get(path + "polygon=" + corners(draw, draw.nextInt(3, 60), ",") + range);
      case 2 ->
          Request.get(
              path + "circle=" + corners(draw, 1, ",") + "," + (200 << draw.nextInt(6)) + range);
      default -> {
        var features =
            new StringJoiner(",", "{\"type\":\"FeatureCollection\",\"features\":[", "]}");
        for (int left = draw.nextInt(8) == 0 ? 40 : 1; left > 0; left--) {
          features.add(
              "{\"type\":\"Feature\",\"properties\":{\"radius\":20},\"geometry\":"
                  + ("{\"type\":\"LineString\",\"coordinates\":[["
                      + corners(draw, draw.nextInt(2, 9), "],[")
                      + "]]}}"));
        }
        yield new Request(path + range.substring(1), "application/geo+json", features.toString());
      }
    };
  }

  /** They go once round some place, at an uneven distance. */
  private static String corners(SplittableRandom draw, int count, String between) {
    int reach = 15_000 << draw.nextInt(1 + draw.nextInt(7));
    int lat = place(draw);
    int lon = place(draw);
    var text = new StringBuilder();
    for (int corner = 0; corner < count; corner++) {
      double angle = 2 * Math.PI * corner / count;
      double distance = reach * draw.nextDouble(0.8, 1);
      degrees(
          text.append(corner == 0 ? "" : between), 13, lon + (int) (distance * Math.cos(angle)));
      degrees(text.append(','), 52, lat + (int) (distance * Math.sin(angle)));
    }
    return text.toString();
  }

  /** Half of the boxes come again and again. */
  private String box(int sizes) {
    var draw = random.nextBoolean() ? random : new SplittableRandom(random.nextInt(200));
    int half = 15_000 << draw.nextInt(1 + draw.nextInt(sizes));
    int lat = place(draw);
    int lon = place(draw);
    int city = city(draw);
    int east = city < 0 ? -half : half;
    var box = new StringBuilder();
    degrees(box, city, lon - east).append(',');
    degrees(box, 52, lat - half).append(',');
    degrees(box, city, lon + east).append(',');
    return degrees(box, 52, lat + half).toString();
  }

  private long behindMillis() {
    return (long) ((1 - progress.getAsDouble()) * SPAN_MILLIS);
  }

  private String time(int lateMillis) {
    return Instant.ofEpochMilli(System.currentTimeMillis() - behindMillis() - lateMillis)
        .toString();
  }

  /** Its whole degrees of longitude. */
  private int city(SplittableRandom draw) {
    return !usual ? -74 : draw.nextInt(4) == 0 ? 7 : 13;
  }

  private static int place(SplittableRandom draw) {
    return (int) draw.nextGaussian(CENTRE, SPREAD);
  }

  private static StringBuilder degrees(StringBuilder text, int whole, int fractionE7) {
    return text.append(whole)
        .append('.')
        .append(Math.clamp(fractionE7, ONE_DEGREE / 10, ONE_DEGREE - 1));
  }
}
