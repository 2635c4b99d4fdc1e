package io.gridfold.cli.limits;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;

/** A request at each limit that docs/reference.md states. A 413 is that of a node of 512m. */
final class Extremes {
  static final String HEADER = "sensor,time,lat,lon,value\n";
  static final String CSV = "text/csv";
  static final String JSON = "application/json";

  /** The dataset with a tile for each of so many days. */
  static final String TILED = "/v1/datasets/tiled";

  static final int DAYS = 200;

  private static final String BULK = "POST /v1/datasets/bulk/readings";
  private static final String REGIONS = "POST " + TILED + "/aggregate";
  private static final int BODY_BYTES = 32 << 20;
  private static final String SERIES = "from=now-10000h&to=now&step=1h";

  private Extremes() {}

  static String join(int count, String separator, IntFunction<String> part) {
    return IntStream.range(0, count).mapToObj(part).collect(Collectors.joining(separator));
  }

  /** All over one city, 32 by 32. */
  static String row(String sensor, long timeMillis, int place) {
    return sensor
        + ","
        + timeMillis
        + ",52."
        + (40 + place % 32)
        + ",13."
        + (30 + place / 32 % 32)
        + ","
        + place
        + "\n";
  }

  static long dayOf(long nowMillis, int day) {
    return nowMillis - (day + 1) * 86_400_000L + 7_200_000;
  }

  static List<Ask> writes(long now) throws IOException {
    String row = row("a", now, 1);
    String object = "{\"sensor\":\"a\",\"time\":" + now + ",\"lat\":1,\"lon\":1,\"value\":2}";
    String wide = row.replace("\n", "," + "x".repeat(1000) + "\n");
    String wideRows = HEADER.replace("\n", ",note\n") + wide.repeat(BODY_BYTES / wide.length() - 1);
    wideRows += "\n".repeat(BODY_BYTES - wideRows.length());
    String names = join(10_000, ",", at -> "\"%0256d\":1".formatted(at));
    return List.of(
        Ask.of(
            "the most rows",
            200,
            BULK,
            CSV,
            HEADER + join(330_000, "", at -> row("c" + (1_000_000 + at), now - at % 1000, at))),
        lateRows(now),
        Ask.of("the largest body", 200, BULK, CSV, wideRows),
        gzipped("the largest body, packed", 200, wideRows),
        gzipped(
            "the most rows that a body can hold",
            413,
            HEADER + row.repeat(BODY_BYTES / row.length() - 1)),
        Ask.of(
            "the most bad rows",
            200,
            BULK + "?on_error=skip",
            CSV,
            HEADER + row + "a,b,c,d,e\n".repeat(1_000_000)),
        Ask.of(
            "the most broken JSON",
            200,
            BULK + "?on_error=skip",
            "application/x-ndjson",
            object + "\n" + "{\"a\"\n".repeat(100_000)),
        Ask.of(
            "the longest names",
            200,
            BULK + "?rows=data",
            JSON,
            "{" + names + ",\"data\":[" + object + "]}"));
  }

  static Ask lateRows(long now) {
    return Ask.of(
        "a late row in each tile",
        200,
        "POST " + TILED + "/readings",
        CSV,
        HEADER + join(DAYS, "", day -> row("late", dayOf(now, day), day)));
  }

  private static Ask gzipped(String what, int expected, String csv) throws IOException {
    var packed = new ByteArrayOutputStream();
    try (var out = new GZIPOutputStream(packed)) {
      out.write(csv.getBytes(UTF_8));
    }
    String headers = "Content-Type: text/csv\r\nContent-Encoding: gzip\r\n";
    return Ask.of(what, expected, BULK, headers, packed.toByteArray());
  }

  static List<Ask> queries() {
    String grid = "GET " + TILED + "/grid?bbox=13.2,52.3,13.7,52.8&";
    String pieces = join(32, ",", at -> (1229 + at % 4) + "_" + (1356 + at / 4));
    String deep = "\"deep\":" + "[".repeat(498) + "]".repeat(498) + ",";
    String text = "\"note\":\"" + "x".repeat(1 << 20) + "\",";
    return List.of(
        longestHead("aggregate?"),
        Ask.of("the most windows", 200, "GET " + TILED + "/aggregate?" + SERIES),
        Ask.of("the most cells", 200, grid + "cols=256&rows=256&format=geojson"),
        Ask.of("the most columns", 200, grid.replace("tiled", "bulk") + "cols=65536&rows=1"),
        Ask.of("the most pieces", 200, "GET " + TILED + "/pieces?level=13&pieces=" + pieces),
        Ask.of("the most corners", 413, REGIONS, JSON, ring(500_000)),
        Ask.of("the most corners that fit", 200, REGIONS + "?from=now-1d", JSON, ring(400_000)),
        Ask.of("the most features", 413, REGIONS, JSON, points(100_000)),
        Ask.of("the most features times windows", 413, REGIONS + "?" + SERIES, JSON, points(10)),
        Ask.of(
            "the most windows that fit", 200, REGIONS + "?format=csv&" + SERIES, JSON, points(6)),
        Ask.of(
            "the deepest JSON",
            200,
            REGIONS + "?format=geojson",
            JSON,
            feature(deep, "Point", "[13,52]")),
        Ask.of(
            "the longest text",
            200,
            REGIONS + "?format=geojson",
            JSON,
            feature(text, "Point", "[13,52]")),
        Ask.of("an export", 200, "GET " + TILED + "/readings"),
        Ask.of("a backup", 200, "GET /v1/backup"),
        Ask.of("the status", 200, "GET /v1/status"),
        Ask.of("the datasets", 200, "GET /v1/datasets"),
        Ask.of("the metrics", 200, "GET /metrics"));
  }

  /** On a slow machine these never end within a query's time. */
  static List<Ask> longSearches() {
    String world = join(721, ",", at -> "[" + (at - 360) + "," + (50 + at % 2 * 5) + "]");
    return List.of(
        Ask.of("the most searches", 200, REGIONS, JSON, points(64 * (24_700 / (DAYS + 1)))),
        Ask.of(
            "the widest line", 200, REGIONS, JSON, feature("", "LineString", "[" + world + "]")));
  }

  /** With the two lines that {@link Ask} adds, it has 128. */
  static Ask longestHead(String leaf) {
    String request = "GET " + TILED + "/" + leaf + "polygon=13,52,14,52,14,53.";
    request += "0".repeat(8192 - request.length() - " HTTP/1.1".length());
    String headers = join(126, "", at -> "X-%03d: %s\r\n".formatted(at, "x".repeat(120)));
    return Ask.of("the longest head", 200, request, headers, new byte[0]);
  }

  private static String feature(String properties, String type, String coordinates) {
    return "{\"type\":\"Feature\",\"properties\":{"
        + properties
        + "\"radius\":25},\"geometry\":{\"type\":\""
        + type
        + "\",\"coordinates\":"
        + coordinates
        + "}}";
  }

  private static String points(int count) {
    String all =
        join(
            count,
            ",",
            at ->
                feature(
                    "", "Point", "[13." + (3000 + at % 3000) + ",52." + (4000 + at / 30) + "]"));
    return "{\"type\":\"FeatureCollection\",\"features\":[" + all + "]}";
  }

  private static String ring(int corners) {
    IntFunction<String> corner =
        at -> {
          double angle = 2 * Math.PI * (at % (corners - 1)) / (corners - 1);
          return String.format(
              Locale.ROOT, "[%.7f,%.7f]", 13.4 + Math.cos(angle), 52.5 + Math.sin(angle));
        };
    return "{\"type\":\"Polygon\",\"coordinates\":[[" + join(corners, ",", corner) + "]]}";
  }
}
