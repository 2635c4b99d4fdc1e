package io.gridfold.store;

import io.gridfold.bench.workload.Box;
import io.gridfold.bench.workload.Car;
import io.gridfold.bench.workload.Fleet;
import io.gridfold.bench.workload.QueryMix;
import io.gridfold.bench.workload.Reading;
import io.gridfold.bench.workload.Text;
import io.gridfold.bench.workload.Windows;
import io.gridfold.bench.workload.Workload;
import io.gridfold.bench.workload.World;
import java.math.BigDecimal;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/**
 * Hours of the Kestrel feed on a real cluster, which {@code -Durls} names. {@code -Dstep=load} sends
 * one part of {@code -Dparts}, in step with the others, and may be run again from a later round.
 * {@code -Dstep=ask} times new boxes over 30 days, and checks some by brute force.
 */
public final class HistoryBench {
  static final long ORIGIN = Instant.parse("2026-12-01T00:00:00Z").toEpochMilli();
  static final long MINUTE = 60_000;
  static final long MONTH = 30 * 1_440 * MINUTE;
  static final int ROWS = 10_000;
  static final long ROUND = 600;
  static final int MINUTES = Integer.getInteger("minutes", 420);
  static final long UNTIL = ORIGIN + Integer.getInteger("until", MINUTES) * MINUTE;
  static final World WORLD = new World(Workload.kestrel(1).world());
  static final Fleet FLEET = new Fleet(0, Integer.getInteger("cars", 2_000_000), 5_000, ORIGIN, 0, 0, false);
  static final List<String> URLS = List.of(System.getProperty("urls", "").split(","));
  static final HttpClient HTTP = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  static final byte[] HEADER = "sensor,time,lat,lon,value\n".getBytes(StandardCharsets.US_ASCII);

  public static void main(String[] args) throws Exception {
    if (System.getProperty("step").equals("load")) {
      load(Integer.getInteger("part", 0), Integer.getInteger("parts", 1));
    } else {
      ask();
    }
  }

  /** The parts meet in a dataset of their own, so that none is over a round ahead. */
  static void load(int part, int parts) throws Exception {
    long rounds = 12L * MINUTES * FLEET.cars() / (ROUND * ROWS);
    var room = new Semaphore(Integer.getInteger("writes", 8));
    int first = Integer.getInteger("from", 0);
    try (var senders = Executors.newCachedThreadPool()) {
      for (int round = first; round < rounds; round++) {
        for (long request = round * ROUND + part; request < (round + 1) * ROUND; request += parts) {
          long slot = request * ROWS;
          room.acquire();
          senders.execute(() -> {
            post("speed", csv(slot));
            room.release();
          });
        }
        String mark = "sensor,time,lat,lon,value\np%d,%d,0,0,0\n".formatted(part, ORIGIN + round);
        post("progress", ByteBuffer.wrap(mark.getBytes(StandardCharsets.US_ASCII)));
        String last = "progress/aggregate?from=" + Instant.ofEpochMilli(ORIGIN + round - 1) + "&to=" + Instant.ofEpochMilli(ORIGIN + round);
        while (round > first && !get(0, last).join().contains("\"count\":" + parts + ",")) {
          Thread.sleep(100);
        }
        if (round % 20 == 19) {
          System.out.println(Instant.now() + " round " + (round + 1) + " of " + rounds);
        }
      }
    }
    System.out.println("loaded");
  }

  static final ThreadLocal<Text> TEXT = ThreadLocal.withInitial(Text::new);

  static ByteBuffer csv(long firstSlot) {
    Text text = TEXT.get();
    text.clear();
    text.put(HEADER);
    for (long slot = firstSlot; slot < firstSlot + ROWS; slot++) {
      Reading one = FLEET.reading(WORLD, slot);
      text.id(one.sensor()).put(',').number((int) (one.timeMillis() / 1_000)).digits((int) (one.timeMillis() % 1_000), 3).put(',');
      text.number(one.latE7() / 10_000_000).put('.').digits(one.latE7(), 7).put(',');
      text.number(one.lonE7() / 10_000_000).put('.').digits(one.lonE7(), 7).put(',');
      text.number(one.valueE6() / 1_000_000).put('.').digits(one.valueE6() / 100_000, 1).put('\n');
    }
    return text.bytes();
  }

  static void post(String dataset, ByteBuffer body) {
    var request =
        HttpRequest.newBuilder(URI.create(URLS.getFirst() + "/v1/datasets/" + dataset + "/readings"))
            .header("Content-Type", "text/csv")
            .timeout(Duration.ofSeconds(20))
            .POST(HttpRequest.BodyPublishers.ofByteArray(body.array(), 0, body.limit()))
            .build();
    while (true) {
      String reply = HTTP.sendAsync(request, HttpResponse.BodyHandlers.ofString()).handle((got, e) -> e != null ? e.toString() : got.body()).join();
      if (reply.contains("\"accepted\"")) {
        return;
      }
      System.err.println(reply);
      LockSupport.parkNanos(300_000_000);
    }
  }

  static CompletableFuture<String> get(int turn, String path) {
    var request = HttpRequest.newBuilder(URI.create(URLS.get(turn % URLS.size()) + "/v1/datasets/" + path)).timeout(Duration.ofSeconds(6)).build();
    return HTTP.sendAsync(request, HttpResponse.BodyHandlers.ofString()).handle((got, e) -> e != null ? e.toString() : got.body());
  }

  record Answer(Box box, String reply, long micros) {}

  /**
   * Open-loop. With {@code -Dtimes=N} each question is N at once, over boxes that differ by a hair,
   * or with {@code -Dapart=true} over N different ones. That is the work of N times the history.
   */
  static void ask() {
    var settings = new QueryMix.Settings(List.of(0.0, 100.0, 0.0, 0.0), Workload.kestrel(1).queries().shapes(), Windows.trailing(MINUTE), 0, 0, 0);
    var mix = new QueryMix(WORLD, settings, ORIGIN);
    var random = new Random(Long.getLong("seed", System.nanoTime()));
    String window = "&from=" + Instant.ofEpochMilli(UNTIL - MONTH) + "&to=" + Instant.ofEpochMilli(UNTIL);
    int times = Integer.getInteger("times", 1);
    long gapNanos = (long) (1e9 / Double.parseDouble(System.getProperty("rate", "20")));
    // The client's own first requests are slow, and these read no segment.
    IntStream.range(0, 3_000).parallel().forEach(turn -> get(turn, "progress/aggregate").join());
    long idleNanos = System.nanoTime();
    IntStream.range(0, 100).forEach(turn -> get(turn, "progress/aggregate").join());
    System.out.printf("a trivial query takes %.1f ms%n", (System.nanoTime() - idleNanos) / 1e8);
    double searchSeconds = searchSeconds();
    var asked = new ArrayList<List<CompletableFuture<Answer>>>();
    long startNanos = System.nanoTime();
    for (int question = 0; question < Integer.getInteger("questions", 1_000); question++) {
      long dueNanos = startNanos + question * gapNanos;
      LockSupport.parkNanos(dueNanos - System.nanoTime());
      Box drawn = mix.next(ORIGIN, random).box();
      var copies = new ArrayList<CompletableFuture<Answer>>();
      for (int copy = 0; copy < times; copy++) {
        Box box = Boolean.getBoolean("apart") ? mix.next(ORIGIN, random).box() : new Box(drawn.westE7(), drawn.southE7(), drawn.eastE7() + copy, drawn.northE7());
        copies.add(get(question + copy, "speed/aggregate?bbox=" + box.bbox() + window).thenApply(reply -> new Answer(box, reply, (System.nanoTime() - dueNanos) / 1_000)));
      }
      asked.add(copies);
    }
    long[] micros = asked.stream().mapToLong(copies -> copies.stream().mapToLong(one -> one.join().micros).max().orElseThrow()).sorted().toArray();
    List<Answer> answers = asked.stream().flatMap(List::stream).map(CompletableFuture::join).toList();
    List<Answer> failed = answers.stream().filter(one -> !one.reply.contains("\"count\"")).toList();
    System.out.printf(
        "%d questions: p50 %.1f, p90 %.1f, p99 %.1f, most %.1f ms; %d failed %s%n",
        micros.length, micros[micros.length / 2] / 1e3, micros[micros.length * 9 / 10] / 1e3, micros[micros.length * 99 / 100] / 1e3, micros[micros.length - 1] / 1e3,
        failed.size(), failed.stream().limit(1).toList());
    System.out.printf("%.1f ms of search a question, on all nodes%n", 1e3 * (searchSeconds() - searchSeconds) / micros.length);
    int checks = Integer.getInteger("check", 0);
    IntStream.range(0, checks).forEach(i -> check(answers.get(i * answers.size() / checks)));
  }

  static double searchSeconds() {
    return URLS.stream()
        .flatMap(url -> HTTP.sendAsync(HttpRequest.newBuilder(URI.create(url + "/metrics")).build(), HttpResponse.BodyHandlers.ofLines()).join().body())
        .filter(line -> line.startsWith("gridfold_tile_query_seconds_sum"))
        .mapToDouble(line -> Double.parseDouble(line.split(" ")[1]))
        .sum();
  }

  static void check(Answer answer) {
    var values = new LongSummaryStatistics();
    IntStream.range(0, FLEET.cars()).parallel().filter(index -> FLEET.car(WORLD, index).reach().getFirst().overlaps(answer.box)).boxed().toList()
        .parallelStream().map(index -> valuesOf(index, answer.box)).toList().forEach(values::combine);
    boolean exact =
        values.getCount() == field(answer, "count") / 1_000_000
            && values.getSum() == field(answer, "sum")
            && (values.getCount() == 0 || (values.getMin() == field(answer, "min") && values.getMax() == field(answer, "max")));
    System.out.println(exact ? "exact: " + values.getCount() + " readings" : "WRONG: " + answer + " is not " + values);
  }

  static long field(Answer answer, String name) {
    return new BigDecimal(answer.reply.replaceFirst("(?s).*\"" + name + "\":([-0-9.]+).*", "$1")).movePointRight(6).longValueExact();
  }

  static LongSummaryStatistics valuesOf(int index, Box box) {
    var values = new LongSummaryStatistics();
    Car car = FLEET.car(WORLD, index);
    for (long tick = 0; tick < 12L * MINUTES; tick++) {
      Reading one = FLEET.reading(car, tick, index);
      if (box.contains(one.latE7(), one.lonE7()) && one.timeMillis() < UNTIL && one.timeMillis() >= UNTIL - MONTH) {
        values.accept(one.valueE6());
      }
    }
    return values;
  }
}
