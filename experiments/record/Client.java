import java.math.BigDecimal;
import java.math.MathContext;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.ObjLongConsumer;

/** Sends single requests, checks the form of their replies, and records them. */
final class Client {
  static final String MALFORMED = "malformed: ";

  private static final long EPOCH = System.currentTimeMillis() * 1000 - System.nanoTime() / 1000;
  private static final int WRITE_TIMEOUT_MS = 4000;
  private static final int QUERY_TIMEOUT_MS = 12_000;

  private final Log log;
  private final Map<String, List<Http>> pools = new ConcurrentHashMap<>();
  private final List<String> hosts;
  private final AtomicLongArray failedAt;
  private final AtomicLong highestCut = new AtomicLong();
  private final AtomicLong adminCut = new AtomicLong();
  private final AtomicReference<String> cluster = new AtomicReference<>();
  private final Map<String, LongAdder> counts = new ConcurrentHashMap<>();

  Client(List<String> hosts, Log log) {
    this.hosts = hosts;
    this.log = log;
    failedAt = new AtomicLongArray(hosts.size());
  }

  static long micros() {
    return EPOCH + System.nanoTime() / 1000;
  }

  int nodes() {
    return hosts.size();
  }

  /** Any node. One that has just failed gets a tenth of its share. */
  int anyNode() {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    while (true) {
      int node = random.nextInt(nodes());
      if (micros() - failedAt.get(node) > 1_000_000 || random.nextInt(10) == 0) {
        return node;
      }
    }
  }

  /** What has happened since the last call. */
  Map<String, Long> takeCounts() {
    Map<String, Long> taken = new TreeMap<>();
    counts.forEach((what, count) -> taken.put(what, count.sumThenReset()));
    taken.values().removeIf(count -> count == 0);
    return taken;
  }

  Http.Response command(int node, String method, String path, String body) {
    return call("commands", node, method, path, body, 6000);
  }

  /** Sends a batch, with one row of an acknowledged one if {@code earlier} is not the same. */
  Log.Reply write(Feed.Batch batch, Feed.Batch earlier) {
    StringBuilder text = new StringBuilder(batch.rows() * 64).append("sensor,time,lat,lon,value\n");
    Feed.Row row = new Feed.Row();
    for (int i = 0; i <= batch.rows(); i++) {
      Feed.row(batch, i, row);
      Feed.line(row, text);
    }
    if (earlier != batch) {
      Feed.row(earlier, 1 + batch.id() % earlier.rows(), row);
      Feed.line(row, text);
    }
    int rows = batch.rows() + (earlier == batch ? 1 : 2);
    String path = "/v1/datasets/" + Feed.DATASETS[batch.dataset()] + "/readings";
    String kind = batch.flood() ? "flood-rows" : "rows";
    long[] got = new long[2];
    Log.Reply reply =
        exchange(
            kind,
            anyNode(),
            path,
            text.toString(),
            (body, cut) -> {
              got[0] = whole(body, "earliest_cut", cut);
              got[1] = whole(body, "erased", 0);
              require(whole(body, "accepted", -1) + got[1] == rows, "the counts do not add up");
              count(kind, batch.rows());
            });
    log.add(new Log.Write(batch, reply, got[0], (int) got[1]));
    return reply;
  }

  /** Asks for the question's own window. */
  Log.Reply ask(int node, Question question) {
    long[] window = question.windows();
    return ask(node, question, "&from=" + window[0] + "&to=" + window[1], false);
  }

  /** Asks for the question's windows, which count back from the node's {@code now}. */
  Log.Reply askUntilNow(int node, Question question) {
    long[] windows = question.windows();
    String times = "&from=now" + windows[0] + "ms";
    if (windows.length > 2) {
      times += "&window=" + (windows[1] - windows[0]) + "ms";
      times += "&step=" + (windows[2] - windows[0]) + "ms";
    }
    return ask(node, question, times, true);
  }

  private Log.Reply ask(int node, Question question, String times, boolean untilNow) {
    List<Long> figures = new ArrayList<>();
    long[] windows = question.windows().clone();
    long start = micros() / 1000;
    String kind = question.kind() == Question.Kind.FLOOD ? "flood-answers" : "answers";
    Log.Reply reply =
        exchange(
            kind,
            node,
            question.path() + times,
            "",
            (body, cut) -> {
              count(kind, 1);
              if (question.kind() == Question.Kind.EXPORT) {
                readExport(body, figures);
                return;
              }
              readWindows(body, windows, figures);
              long now = untilNow ? windows[windows.length - 1] : 0;
              require(!untilNow || (now > start - 2000 && now < micros() / 1000 + 2000), "now");
              Arrays.setAll(windows, i -> windows[i] - now);
              require(Arrays.equals(windows, question.windows()), "other windows");
              Arrays.setAll(windows, i -> windows[i] + now);
            });
    long[] all = figures.stream().mapToLong(Long::longValue).toArray();
    log.add(new Log.Answer(question.with(windows), reply, all));
    return reply;
  }

  /** Exports the marks of a span of time, which says which batches count at one cut. */
  Log.Reply marks(int node, int dataset, long from, long to) {
    String path = "/v1/datasets/" + Feed.DATASETS[dataset] + "/readings?bbox=3,2,3,2";
    int[] base = new int[1];
    BitSet ids = new BitSet();
    Log.Reply reply =
        exchange(
            "marks",
            node,
            path + "&from=" + from + "&to=" + to,
            "",
            (body, cut) -> {
              int[] all =
                  body.lines()
                      .skip(1)
                      .filter(line -> !line.isEmpty())
                      .mapToInt(line -> (int) units(line.substring(line.lastIndexOf(',') + 1), 1))
                      .toArray();
              base[0] = Arrays.stream(all).min().orElse(0);
              Arrays.stream(all).forEach(id -> ids.set(id - base[0]));
              require(ids.cardinality() == all.length, "a mark comes twice");
            });
    log.add(new Log.Marks(dataset, from, to, reply, base[0], ids));
    return reply;
  }

  private Log.Reply exchange(
      String kind, int node, String path, String body, ObjLongConsumer<String> reader) {
    long floor = highestCut.get();
    long start = micros();
    Http.Response response =
        body.isEmpty()
            ? call(kind, node, "GET", path, body, QUERY_TIMEOUT_MS)
            : call(kind, node, "POST", path, body, WRITE_TIMEOUT_MS);
    long end = micros();
    int status = response.status();
    long cut = 0;
    String cause = "";
    try {
      if (status == 200) {
        String header = response.headers().get("gridfold-cut");
        cut = header == null ? whole(response.body(), "cut", -1) : Long.parseLong(header);
        highestCut.accumulateAndGet(cut, Math::max);
        String id = response.headers().get("gridfold-cluster");
        cluster.compareAndSet(null, id);
        require(cluster.get().equals(id), "another cluster");
        reader.accept(response.body(), cut);
      } else if (status > 0) {
        require(!field(response.body(), "code", 0).isEmpty(), "no code");
        require(status != 429 || response.headers().containsKey("retry-after"), "no Retry-After");
        cause = field(response.body(), "message", 0).replaceAll("\\d+", "N").intern();
        require(!cause.isEmpty(), "no cause");
      } else {
        cause = response.body().intern();
      }
    } catch (RuntimeException e) {
      cause = MALFORMED + e + " in " + path + " " + "%.300s".formatted(response.body());
    }
    if (status != 200) {
      count(kind + "@" + node + ":" + status, 1);
    } else if (end - start > 200_000) {
      count(kind + ":slow", 1);
    }
    if (status <= 0 || status == 503) {
      failedAt.set(node, end);
    }
    return new Log.Reply(node, start, end, status, floor, cut, cause);
  }

  /** Each kind of request has connections of its own. */
  private Http.Response call(
      String kind, int node, String method, String path, String body, int timeoutMs) {
    String type = path.endsWith("/readings") ? "text/csv" : "application/json";
    String headers =
        method.equals("GET")
            ? ""
            : "Gridfold-Admin-Cut: " + adminCut + "\r\nContent-Type: " + type + "\r\n";
    Http http = pools.computeIfAbsent(kind, _ -> hosts.stream().map(Http::new).toList()).get(node);
    Http.Response response = http.call(method, path, headers, body, timeoutMs);
    String seen = response.headers().getOrDefault("gridfold-admin-cut", "0");
    adminCut.accumulateAndGet(Long.parseLong(seen), Math::max);
    return response;
  }

  void count(String what, long more) {
    counts.computeIfAbsent(what, _ -> new LongAdder()).add(more);
  }

  private static void readWindows(String body, long[] windows, List<Long> figures) {
    int window = 0;
    for (int at = body.indexOf("\"from\""); at > 0; at = body.indexOf("\"from\"", at + 1)) {
      windows[window++] = Instant.parse(field(body, "from", at)).toEpochMilli();
      windows[window++] = Instant.parse(field(body, "to", at)).toEpochMilli();
      long count = Long.parseLong(field(body, "count", at));
      long sum = units(field(body, "sum", at), 1);
      figures.addAll(List.of(count, sum));
      figures.addAll(List.of(units(field(body, "min", at), 1), units(field(body, "max", at), 1)));
      if (count > 0) {
        BigDecimal mean =
            BigDecimal.valueOf(sum, 1).divide(BigDecimal.valueOf(count), MathContext.DECIMAL128);
        require(Double.parseDouble(field(body, "avg", at)) == mean.doubleValue(), "the average");
      }
      if (body.contains("\"sensors\"")) {
        figures.add(whole(body, "sensors", -1));
        figures.addAll(List.of(units(field(body, "p50", at), 1), units(field(body, "p99", at), 1)));
      }
    }
    require(window == windows.length, "too few windows");
  }

  private static void readExport(String body, List<Long> figures) {
    long count = 0;
    long hash = 0;
    for (String line : body.lines().skip(1).filter(line -> !line.isEmpty()).toList()) {
      String[] cells = line.split(",");
      long time = Instant.parse(cells[1]).toEpochMilli();
      int lat = (int) units(cells[2], 7);
      int lon = (int) units(cells[3], 7);
      hash += Feed.hash(Feed.car(cells[0]), time, lat, lon, (int) units(cells[4], 1));
      count++;
    }
    figures.addAll(List.of(count, hash));
  }

  /** The first member of that name from a place in JSON on, or the empty text. */
  private static String field(String json, String name, int from) {
    int at = json.indexOf('"' + name + "\":", from);
    if (at < 0) {
      return "";
    }
    at += name.length() + 3;
    at += json.charAt(at) == ' ' ? 1 : 0;
    if (json.charAt(at) == '"') {
      return json.substring(at + 1, json.indexOf('"', at + 1));
    }
    int end = at;
    while (",}".indexOf(json.charAt(end)) < 0) {
      end++;
    }
    return json.substring(at, end).strip();
  }

  static long whole(String json, String name, long otherwise) {
    String text = field(json, name, 0);
    return text.isEmpty() || text.equals("null") ? otherwise : Long.parseLong(text);
  }

  /** Null is -1, which no value is. */
  private static long units(String number, int decimals) {
    return number.equals("null")
        ? -1
        : new BigDecimal(number).movePointRight(decimals).longValueExact();
  }

  private static void require(boolean sound, String otherwise) {
    if (!sound) {
      throw new IllegalStateException(otherwise);
    }
  }
}
