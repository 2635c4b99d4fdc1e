package io.gridfold.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.gridfold.input.Times;
import java.util.List;
import java.util.SplittableRandom;

/** Draws the bodies and addresses of a {@link Rehearsal}, within one box. One thread uses it. */
final class MadeUpRequests {
  private static final String HEADER = "sensor,time,lat,lon,value\n";

  private final SplittableRandom random = new SplittableRandom(1);
  private final String path;
  private final List<Double> bbox;

  private record Row(String sensor, String time, double lat, double lon, double value) {}

  MadeUpRequests(String dataset, List<Double> bbox) {
    path = "/v1/datasets/" + dataset;
    this.bbox = bbox;
  }

  String readings() {
    return path + "/readings";
  }

  byte[] csv(int rows) {
    return lines(rows).toString().getBytes(UTF_8);
  }

  /** It is parsed to its last row, which is bad. */
  byte[] refusedCsv(int rows) {
    return lines(rows).append("bad\n").toString().getBytes(UTF_8);
  }

  private StringBuilder lines(int rows) {
    var csv = new StringBuilder(HEADER);
    for (int i = 0; i < rows; i++) {
      Row row = row();
      csv.append(row.sensor).append(',').append(row.time).append(',');
      csv.append(row.lat).append(',').append(row.lon).append(',').append(row.value).append('\n');
    }
    return csv;
  }

  byte[] ndjson(int rows) {
    var json = new StringBuilder();
    for (int i = 0; i < rows; i++) {
      Row row = row();
      json.append("{\"sensor\":\"").append(row.sensor).append("\",\"time\":\"").append(row.time);
      json.append("\",\"lat\":").append(row.lat).append(",\"lon\":").append(row.lon);
      json.append(",\"value\":").append(row.value).append("}\n");
    }
    return json.toString().getBytes(UTF_8);
  }

  /** Mostly a small box over ten minutes. A tenth are a series. */
  String aggregate() {
    String box = box(random.nextInt(50) == 0 ? 12 : 6);
    String from = random.nextInt(10) == 0 ? "now-19m&window=10m&step=1m" : "now-10m";
    return path + "/aggregate?bbox=" + box + "&to=now&from=" + from;
  }

  String otherRead() {
    return switch (random.nextInt(8)) {
      case 0 -> "/v1/status";
      case 1 -> "/v1/datasets";
      case 2, 3 -> path + "/grid?cols=4&rows=4&bbox=" + box(6);
      default -> readings() + "?bbox=" + box(1);
    };
  }

  private String box(int sizes) {
    double west = coordinate(0);
    double south = coordinate(1);
    double side = 0.003 * (1 << random.nextInt(sizes));
    return west + "," + south + "," + (west + side) + "," + Math.min(90, south + side);
  }

  private Row row() {
    long lateMillis = random.nextInt(random.nextInt(100) == 0 ? 60_000 : 100);
    return new Row(
        "car-" + random.nextInt(),
        Times.format(System.currentTimeMillis() - lateMillis),
        coordinate(1),
        coordinate(0),
        random.nextInt(1_500) / 10.0);
  }

  private double coordinate(int axis) {
    double from = bbox.get(axis);
    return Math.rint((from + random.nextDouble() * (bbox.get(axis + 2) - from)) * 1e7) / 1e7;
  }
}
