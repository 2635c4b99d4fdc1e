package io.gridfold.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.math.BigDecimal;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The write, aggregate and grid endpoints over a plain list, with a flaw to order. */
final class ListStore implements AutoCloseable {
  enum Flaw {
    NONE,
    /** Stores every third request and then says 503, which the API allows. */
    LOSES_REPLIES,
    /** Counts every request some cuts before the one that it gives, and says so. */
    ADMITS_EARLY_WRITES,
    HIDES_EARLY_WRITES,
    DROPS_ROWS,
    KEEPS_REPEATS,
    KEEPS_FIVE_DECIMALS,
    SWAPS_COLUMNS_AND_ROWS,
    ANSWERS_STALE,
    REFUSES_QUERIES,
    /** Gives the first late requests 429 with {@code Retry-After}. */
    PUTS_OFF_LATE_WRITES,
    /** The same without that header. */
    REFUSES_LATE_WRITES,
    DROPS_LATE_ROWS,
    MIXES_DATASETS,
    WANTS_TOKEN
  }

  /** Older than any other row or window of the tests. */
  private static final long LATE_MILLIS = 11 * 60_000;

  private static final int LATE_REFUSALS = 5;

  private record Row(
      String dataset, long timeMillis, long latE7, long lonE7, long valueE6, long cut) {}

  private final Flaw flaw;
  private final HttpServer server;
  private final Set<String> lines = new HashSet<>();
  private final List<Row> rows = new ArrayList<>();
  private final Map<String, Long> retentionsMillis = new ConcurrentHashMap<>();
  private final AtomicInteger lateWrites = new AtomicInteger();
  private long cut;

  ListStore(Flaw flaw) throws IOException {
    this.flaw = flaw;
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 512);
    server.createContext("/v1/datasets/", this::serve);
    server.createContext(
        "/readyz",
        exchange -> {
          try (exchange) {
            exchange.getResponseHeaders().add("Gridfold-Cluster", url());
            reply(exchange, 200, "{}");
          }
        });
    server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    server.start();
  }

  String url() {
    return "http://127.0.0.1:" + server.getAddress().getPort();
  }

  synchronized Set<String> lines() {
    return Set.copyOf(lines);
  }

  Map<String, Long> retentionsMillis() {
    return retentionsMillis;
  }

  private void serve(HttpExchange exchange) throws IOException {
    try (exchange) {
      String body = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
      String token = exchange.getRequestHeaders().getFirst("Authorization");
      String dataset = exchange.getRequestURI().getPath().split("/", -1)[3];
      if (flaw == Flaw.WANTS_TOKEN && !"Bearer sesame".equals(token)) {
        reply(exchange, 401, "{\"error\": {\"message\": \"a token is needed\"}}");
      } else if (!url().equals(exchange.getRequestHeaders().getFirst("Gridfold-Cluster"))) {
        reply(exchange, 400, "{\"error\": {\"message\": \"not this cluster\"}}");
      } else if (exchange.getRequestMethod().equals("PUT")) {
        retentionsMillis.put(dataset, millis(exchange.getRequestURI().getQuery()));
        reply(exchange, 200, "{}");
      } else if ((flaw == Flaw.PUTS_OFF_LATE_WRITES || flaw == Flaw.REFUSES_LATE_WRITES)
          && body.lines().skip(1).anyMatch(ListStore::late)
          && lateWrites.incrementAndGet() <= LATE_REFUSALS) {
        if (flaw == Flaw.PUTS_OFF_LATE_WRITES) {
          exchange.getResponseHeaders().add("Retry-After", "1");
        }
        reply(exchange, 429, "{}");
      } else if (exchange.getRequestMethod().equals("POST")) {
        List<String> sent = body.lines().skip(1).toList();
        long added = write(dataset, sent);
        int status = flaw == Flaw.LOSES_REPLIES && added % 3 == 0 ? 503 : 200;
        String early = flaw == Flaw.ADMITS_EARLY_WRITES ? ", \"earliest_cut\": " + added : "";
        long given =
            flaw == Flaw.ADMITS_EARLY_WRITES || flaw == Flaw.HIDES_EARLY_WRITES
                ? laterCut()
                : added;
        reply(
            exchange,
            status,
            "{\"accepted\": %d, \"cut\": %d%s}".formatted(sent.size(), given, early));
      } else {
        int status = flaw == Flaw.REFUSES_QUERIES ? 429 : 200;
        reply(exchange, status, aggregate(dataset, exchange.getRequestURI().getQuery()));
      }
    }
  }

  private static void reply(HttpExchange exchange, int status, String json) throws IOException {
    byte[] bytes = json.getBytes(UTF_8);
    exchange.sendResponseHeaders(status, bytes.length);
    exchange.getResponseBody().write(bytes);
  }

  private static boolean late(String line) {
    return Instant.parse(line.split(",", -1)[1]).toEpochMilli()
        < System.currentTimeMillis() - LATE_MILLIS;
  }

  private synchronized long write(String dataset, List<String> sent) {
    cut++;
    for (String line : flaw == Flaw.DROPS_ROWS ? sent.subList(1, sent.size()) : sent) {
      if (flaw == Flaw.DROPS_LATE_ROWS && late(line)) {
        continue;
      }
      if (lines.add(line) || flaw == Flaw.KEEPS_REPEATS) {
        String[] field = line.split(",", -1);
        long timeMillis = Instant.parse(field[1]).toEpochMilli();
        rows.add(
            new Row(
                dataset,
                timeMillis,
                fixed(field[2], 7),
                fixed(field[3], 7),
                fixed(field[4], flaw == Flaw.KEEPS_FIVE_DECIMALS ? 5 : 6)
                    * (flaw == Flaw.KEEPS_FIVE_DECIMALS ? 10 : 1),
                cut));
      }
    }
    return cut;
  }

  /** Leaves time for some queries, and gives a new cut. */
  private long laterCut() {
    LockSupport.parkNanos(50_000_000);
    return write("", List.of());
  }

  private synchronized String aggregate(String dataset, String query) {
    Map<String, String> asked =
        Arrays.stream(query.split("&", -1))
            .map(pair -> pair.split("=", 2))
            .collect(Collectors.toMap(pair -> pair[0], pair -> pair[1]));
    long[] box =
        Arrays.stream(asked.get("bbox").split(",", -1)).mapToLong(e -> fixed(e, 7)).toArray();
    long at = flaw == Flaw.ANSWERS_STALE ? cut - 2 : cut;
    long now = System.currentTimeMillis();
    long horizon = now - retentionsMillis.getOrDefault(dataset, now);
    List<Row> inBox =
        rows.stream()
            .filter(row -> row.dataset.equals(dataset) || flaw == Flaw.MIXES_DATASETS)
            .filter(row -> row.timeMillis >= horizon)
            .filter(row -> row.cut <= at && row.lonE7 >= box[0] && row.latE7 >= box[1])
            .filter(row -> row.lonE7 <= box[2] && row.latE7 <= box[3])
            .toList();
    long start = time(asked.get("from"), now);
    long end = time(asked.get("to"), now);
    if (asked.containsKey("cols")) {
      return "{\"cut\": %d, %s, \"cells\": [%s]}"
          .formatted(at, times(start, end), cells(during(inBox, start, end), box));
    }
    long length = millis(asked.getOrDefault("window", end - start + "ms"));
    long step = millis(asked.getOrDefault("step", "1ms"));
    var windows = new StringJoiner(",", "{\"cut\": " + at + ", \"windows\": [", "]}");
    for (long from = start; from + length <= end; from += step) {
      long to = from + length;
      windows.add("{%s, %s}".formatted(times(from, to), totals(during(inBox, from, to))));
    }
    return windows.toString();
  }

  private String cells(List<Row> inBox, long[] box) {
    String place =
        flaw == Flaw.SWAPS_COLUMNS_AND_ROWS
            ? "\"row\": %d, \"col\": %d"
            : "\"col\": %d, \"row\": %d";
    return inBox.stream()
        .collect(
            Collectors.groupingBy(row ->
                place.formatted(
                    linesPassed(row.lonE7, box[0], box[2]),
                    linesPassed(row.latE7, box[1], box[3]))))
        .entrySet()
        .stream()
        .map(cell -> "{%s, %s}".formatted(cell.getKey(), totals(cell.getValue())))
        .collect(Collectors.joining(","));
  }

  private static long linesPassed(long place, long first, long last) {
    return IntStream.range(1, 64).filter(k -> place >= first + (last - first) * k / 64.0).count();
  }

  private static List<Row> during(List<Row> rows, long from, long to) {
    return rows.stream().filter(row -> row.timeMillis >= from && row.timeMillis < to).toList();
  }

  private static String times(long from, long to) {
    return "\"from\": \"%s\", \"to\": \"%s\""
        .formatted(Instant.ofEpochMilli(from), Instant.ofEpochMilli(to));
  }

  private static String totals(List<Row> rows) {
    LongSummaryStatistics all = rows.stream().mapToLong(Row::valueE6).summaryStatistics();
    boolean empty = all.getCount() == 0;
    return "\"count\": %d, \"sum\": %s, \"avg\": %s, \"min\": %s, \"max\": %s"
        .formatted(
            all.getCount(),
            BigDecimal.valueOf(all.getSum(), 6),
            empty ? null : all.getAverage() / 1e6,
            empty ? null : BigDecimal.valueOf(all.getMin(), 6),
            empty ? null : BigDecimal.valueOf(all.getMax(), 6));
  }

  private static long fixed(String decimal, int places) {
    return new BigDecimal(decimal).movePointRight(places).longValue();
  }

  private static long time(String text, long now) {
    return text.startsWith("now") ? now - millis("0" + text) : Instant.parse(text).toEpochMilli();
  }

  private static long millis(String duration) {
    return Long.parseLong(duration.replaceAll("\\D", ""));
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
