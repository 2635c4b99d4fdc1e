import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Puts running nodes under load, and records it. Faults come from outside. See the README. */
final class Recorder {
  private static final int ARCHIVE_CARS = 20_000;

  /** The archive's clock runs so many times as fast, so that it fills several old hours. */
  private static final int ARCHIVE_PACE = 4;

  private static final int ERASED_CARS = 40;

  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final Log log;
  private final Client client;
  private final double scale;
  private final int[] cars;
  private final Questions[] questions;
  private final AtomicInteger ids = new AtomicInteger();
  private final AtomicLong floodReports = new AtomicLong();

  /** When each batch was last left in doubt. */
  private final Map<Feed.Batch, Long> doubts = new ConcurrentHashMap<>();

  private long start;
  private long end;
  private volatile long crowdUntil;

  private Recorder(Log log, List<String> hosts, double scale) {
    this.log = log;
    this.scale = scale;
    client = new Client(hosts, log);
    cars = new int[] {(int) (2000 * scale) * 1000, ARCHIVE_CARS};
    questions = new Questions[] {new Questions(cars[0]), new Questions(cars[1])};
  }

  public static void main(String[] args) throws IOException {
    try (Log log = new Log(Path.of(args[0]))) {
      Recorder recorder = new Recorder(log, List.of(args[1].split(",")), Double.valueOf(args[2]));
      recorder.run(Integer.parseInt(args[3]), List.of(args).subList(4, args.length));
    }
  }

  private void run(int seconds, List<String> events) {
    command("PUT", "/v1/datasets/fleet?retention=13m", "");
    command("PUT", "/v1/datasets/archive", "");
    Feed.homeLat(0); // Places the cars before the clock starts.
    start = now();
    end = start + seconds * 1000L;
    System.out.println("recording from " + start / 1000);
    threads.execute(() -> feed(Feed.FLEET, 1000));
    threads.execute(() -> feed(Feed.ARCHIVE, 400));
    paced(2000 * scale, 6000, this::askUsual);
    paced(6, 30, this::askOther);
    paced(4, 12, () -> marks(Feed.FLEET, 4000));
    paced(1, 4, () -> marks(Feed.ARCHIVE, 60_000));
    paced(4, 6, this::settleDoubts);
    paced(0.05, 1, () -> marks(Feed.FLEET, Questions.REACH_MS));
    paced(0.05, 1, () -> marks(Feed.ARCHIVE, 24 * 3_600_000));
    events.forEach(event -> threads.execute(() -> event(event.split(":"))));
    for (long due = start + 10_000; due <= end; due += 10_000) {
      sleepUntil(due);
      System.out.println((due - start) / 1000 + " " + client.takeCounts());
    }
    sleepUntil(end + 2000);
    threads.close();
    askEveryNode();
    System.out.println("done " + client.takeCounts());
  }

  private void feed(int dataset, int rows) {
    int most = dataset == Feed.FLEET ? 768 : 32;
    Semaphore open = new Semaphore(most);
    // A place holds an acknowledged batch of the last six minutes, or none yet.
    var acknowledged = new AtomicReferenceArray<Feed.Batch>(cars[dataset] / rows * 72);
    for (long first = 0; ; first += rows) {
      long due = start + first * Feed.TICK_MS / cars[dataset];
      if (due >= end || now() > end + 30_000) {
        open.acquireUninterruptibly(most);
        return;
      }
      sleepUntil(due);
      open.acquireUninterruptibly();
      Feed.Kind kind =
          dataset == Feed.FLEET && due < crowdUntil ? Feed.Kind.CROWD : Feed.Kind.USUAL;
      long time = clock(dataset, due);
      var batch =
          new Feed.Batch(ids.incrementAndGet(), dataset, kind, cars[dataset], first, rows, time);
      int place = (int) (first / rows % acknowledged.length());
      Thread.startVirtualThread(() -> {
        Feed.Batch earlier = acknowledged.get(random().nextInt(acknowledged.length()));
        boolean recent = earlier != null && earlier.time() > clock(dataset, now() - 400_000);
        if (send(batch, recent ? earlier : batch, Integer.MAX_VALUE)) {
          acknowledged.set(place, batch);
        }
        if (recent && random().nextInt(400) == 0) {
          send(earlier, earlier, 1);
        }
        open.release();
      });
    }
  }

  private boolean send(Feed.Batch batch, Feed.Batch earlier, int tries) {
    for (int i = 0; i < tries && now() < end + 40_000; i++) {
      int status = client.write(batch, earlier).status();
      if (status == 200) {
        return true;
      } else if (status == 0 || status >= 500) {
        doubts.put(batch, now());
      }
      sleepUntil(now() + (status == 429 ? 1000 : 100));
    }
    return false;
  }

  private void askUsual() {
    client.askUntilNow(client.anyNode(), questions[Feed.FLEET].usual(random(), now() < crowdUntil));
  }

  private void askOther() {
    int dataset = random().nextInt(2);
    long to = clock(dataset, now());
    Question question =
        questions[dataset].other(random(), dataset, erasedEvery(dataset), oldest(dataset), to);
    client.ask(client.anyNode(), question);
  }

  private void marks(int dataset, long spanMs) {
    long to = clock(dataset, now());
    client.marks(client.anyNode(), dataset, to - spanMs, to + 60_000);
  }

  /** Asks which of the writes that were lately left in doubt count. */
  private void settleDoubts() {
    doubts.values().removeIf(time -> time < now() - 20_000);
    doubts.keySet().stream()
        .collect(
            Collectors.groupingBy(
                Feed.Batch::dataset, Collectors.summarizingLong(Feed.Batch::time)))
        .forEach((dataset, times) ->
            client.marks(client.anyNode(), dataset, times.getMin(), times.getMax() + 1));
  }

  /** Takes {@code SECOND:WHAT:SECONDS}. */
  private void event(String[] event) {
    sleepUntil(start + Long.parseLong(event[0]) * 1000);
    long until = now() + (event.length > 2 ? Long.parseLong(event[2]) * 1000 : 0);
    System.out.println("event " + String.join(" ", event));
    switch (event[1]) {
      case "queries" -> crowdOfClients((int) (3000 * scale), until, this::floodQuery);
      case "rows" -> crowdOfClients((int) (400 * scale), until, () -> floodRows(Feed.Kind.FLOOD));
      case "late" -> crowdOfClients((int) (200 * scale), until, () -> floodRows(Feed.Kind.LATE));
      case "crowd" -> crowdUntil = until;
      case "erase-fleet" -> erase(Feed.FLEET);
      case "erase-archive" -> erase(Feed.ARCHIVE);
      default -> throw new IllegalArgumentException(event[1]);
    }
  }

  private void floodQuery() {
    Question question = questions[Feed.FLEET].flood(random());
    if (client.askUntilNow(client.anyNode(), question).status() != 200) {
      sleepUntil(now() + 100);
    }
  }

  /** Gives a batch up after two tries, so that some stay in doubt. A few come again much later. */
  private void floodRows(Feed.Kind kind) {
    int rows = 4000;
    long first = floodReports.getAndAdd(rows);
    var batch =
        new Feed.Batch(
            ids.incrementAndGet(), Feed.FLEET, kind, Feed.FLOOD_CARS, first, rows, now());
    long again = now() + random().nextLong(180_000);
    if (send(batch, batch, 2) && random().nextInt(40) == 0 && again < end - 10_000) {
      threads.execute(
          () -> {
            sleepUntil(again);
            send(batch, batch, 2);
          });
    }
  }

  private void erase(int dataset) {
    String path = "/v1/datasets/" + Feed.DATASETS[dataset] + "/erasures/drivers";
    int every = erasedEvery(dataset);
    String sensors =
        IntStream.range(0, ERASED_CARS)
            .mapToObj(i -> '"' + Feed.name(i * every + 7) + '"')
            .collect(Collectors.joining(","));
    Instant to = Instant.ofEpochMilli(end + 3_600_000);
    String state = command("PUT", path, "{\"sensors\":[" + sensors + "],\"to\":\"" + to + "\"}");
    while (true) {
      long cut = Client.whole(state, "cut", 0);
      long done = Client.whole(state, "done_cut", 0);
      log.add(
          new Log.Erasure(dataset, every, now(), cut, Client.whole(state, "drop_cut", 0), done));
      if (done > 0 || now() > end) {
        return;
      }
      sleepUntil(now() + 2000);
      state = command("GET", path, "");
    }
  }

  private void askEveryNode() {
    long patience = now() + 90_000;
    for (int node = 0; node < client.nodes(); node++) {
      while (client.command(node, "GET", "/readyz", "").status() != 200 && now() < patience) {
        sleepUntil(now() + 500);
      }
      for (int dataset = 0; dataset < Feed.DATASETS.length; dataset++) {
        long[] all = {oldest(dataset), end + 3_600_000};
        int totals = client.ask(node, Questions.everywhere(dataset, all)).status();
        int marks = client.marks(node, dataset, all[0], all[1]).status();
        System.out.printf("at the end, node %d gives %d and %d%n", node, totals, marks);
      }
    }
  }

  private String command(String method, String path, String body) {
    for (int i = 0; i < 600; i++) {
      Http.Response response = client.command(client.anyNode(), method, path, body);
      if (response.status() / 100 == 2) {
        return response.body();
      }
      sleepUntil(now() + 300);
    }
    throw new IllegalStateException(method + " " + path + " never succeeded");
  }

  private int erasedEvery(int dataset) {
    return cars[dataset] / ERASED_CARS;
  }

  /** The earliest time that a question may name. */
  private long oldest(int dataset) {
    long first = clock(dataset, start) - 120_000;
    return dataset == Feed.FLEET ? Math.max(first, now() - Questions.REACH_MS) : first;
  }

  private long clock(int dataset, long time) {
    return dataset == Feed.FLEET ? time : start - 5 * 3_600_000 + (time - start) * ARCHIVE_PACE;
  }

  /** Runs a request at random moments, but passes one over while {@code most} are open. */
  private void paced(double rate, int most, Runnable request) {
    Semaphore open = new Semaphore(most);
    threads.execute(() -> {
      for (double due = start; due < end; due += random().nextExponential() * 1000 / rate) {
        sleepUntil((long) due);
        if (!open.tryAcquire()) {
          client.count("not sent", 1);
          continue;
        }
        Thread.startVirtualThread(() -> {
          request.run();
          open.release();
        });
      }
      open.acquireUninterruptibly(most);
    });
  }

  private void crowdOfClients(int clients, long until, Runnable request) {
    for (int i = 0; i < clients; i++) {
      threads.execute(() -> {
        while (now() < until) {
          request.run();
        }
      });
    }
  }

  private static ThreadLocalRandom random() {
    return ThreadLocalRandom.current();
  }

  private static long now() {
    return Client.micros() / 1000;
  }

  private static void sleepUntil(long time) {
    while (now() < time) {
      LockSupport.parkNanos((time * 1000 - Client.micros()) * 1000);
    }
  }
}
