import java.io.ByteArrayOutputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.zip.GZIPOutputStream;

/** A running node's CPU time for a row, in each format and size of request. See README.md. */
public final class FormatBench {
  static final HttpClient HTTP = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  static final Random RANDOM = new Random(1);
  static long micros = (System.currentTimeMillis() - 240_000) * 1_000;

  public static void main(String[] args) throws Exception {
    ProcessHandle node = ProcessHandle.of(Long.parseLong(args[1])).orElseThrow();
    // The first round only warms the node up.
    for (int round = 0; round < 3; round++) {
      for (int rows : new int[] {8, 1_000, 50_000}) {
        System.out.printf("round %d, %6d rows:", round, rows);
        for (String format : List.of("csv", "json", "ndjson", "csv+gzip", "ndjson+gzip")) {
          int requests = rows == 8 ? 12_000 : 2_000_000 / rows;
          var bodies = new ArrayList<HttpRequest>();
          for (int i = 0; i < requests; i++) {
            bodies.add(request(args[0], format, rows));
          }
          long before = node.info().totalCpuDuration().orElseThrow().toNanos();
          send(bodies, rows > 1_000 ? 2 : 32);
          long nanos = node.info().totalCpuDuration().orElseThrow().toNanos() - before;
          System.out.printf("  %s %d ns", format, nanos / ((long) requests * rows));
        }
        System.out.println();
      }
    }
  }

  static void send(List<HttpRequest> requests, int atOnce) throws Exception {
    try (var pool = Executors.newFixedThreadPool(atOnce)) {
      var sent = new ArrayList<Future<?>>();
      for (HttpRequest request : requests) {
        sent.add(pool.submit(() -> {
          HttpResponse<String> reply;
          do {
            reply = HTTP.send(request, HttpResponse.BodyHandlers.ofString());
          } while (reply.statusCode() == 429 || reply.statusCode() == 503);
          if (reply.statusCode() != 200) {
            throw new IllegalStateException(reply.body());
          }
          return null;
        }));
      }
      for (Future<?> one : sent) {
        one.get();
      }
    }
  }

  static HttpRequest request(String url, String format, int rows) throws Exception {
    boolean csv = format.startsWith("csv");
    var lines = new ArrayList<String>();
    for (int row = 0; row < rows; row++) {
      micros += 3;
      String sensor = "WVWZZZ1KZ" + (10_000_000 + micros / 3 % 200_000);
      String time = Instant.ofEpochMilli(micros / 1_000).toString();
      String lat = "52." + (1_000_000 + RANDOM.nextInt(9_000_000));
      String lon = "13." + (1_000_000 + RANDOM.nextInt(9_000_000));
      String value = RANDOM.nextInt(90) + "." + RANDOM.nextInt(10);
      lines.add(
          csv
              ? String.join(",", sensor, time, lat, lon, value)
              : "{\"sensor\":\"" + sensor + "\",\"time\":\"" + time + "\",\"lat\":" + lat + ",\"lon\":" + lon + ",\"value\":" + value + "}");
    }
    byte[] body =
        (format.equals("json")
                ? "[" + String.join(",", lines) + "]"
                : (csv ? "sensor,time,lat,lon,value\n" : "") + String.join("\n", lines) + "\n")
            .getBytes();
    var request =
        HttpRequest.newBuilder(URI.create(url + "/v1/datasets/formats/readings"))
            .header("Content-Type", csv ? "text/csv" : format.equals("json") ? "application/json" : "application/x-ndjson");
    if (format.endsWith("gzip")) {
      var packed = new ByteArrayOutputStream();
      try (var gzip = new GZIPOutputStream(packed) {{ def.setLevel(1); }}) {
        gzip.write(body);
      }
      body = packed.toByteArray();
      request.header("Content-Encoding", "gzip");
    }
    return request.POST(HttpRequest.BodyPublishers.ofByteArray(body)).build();
  }
}
