package io.gridfold.peers;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.gridfold.bench.load.Clock;
import io.gridfold.bench.load.Reply;
import io.gridfold.bench.workload.Batch;
import io.gridfold.bench.workload.Reading;
import io.gridfold.bench.workload.Text;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Gathers requests for a second, since QuestDB pays for each commit to each table, and sends each
 * table's rows as line protocol. It leaves out the repeats, and sends ids as integers. The feed
 * bounds its queue. Any thread may add; one thread runs it.
 */
final class Loader {
  /** QuestDB has no cuts, so everything is said to be at this one. */
  static final long CUT = 1;

  static final Duration GATHERING = Duration.ofSeconds(1);

  private static final int SENDERS = 8;

  private static final long ENOUGH_ROWS = 1_000_000;
  private static final int ALL_TABLES = Shards.TABLES + Shards.LATE_TABLES;
  private static final byte[] RAW = "raw".getBytes(US_ASCII);
  private static final byte[] LATE = "late".getBytes(US_ASCII);
  private static final byte[] MICROS = "i,micros=".getBytes(US_ASCII);
  private static final byte[] ID = " id=".getBytes(US_ASCII);
  private static final byte[] LAT = "i,lat=".getBytes(US_ASCII);
  private static final byte[] LON = "i,lon=".getBytes(US_ASCII);
  private static final byte[] SPEED = "i,speed=".getBytes(US_ASCII);

  private record Waiting(Batch batch, CompletableFuture<Reply> reply) {}

  private final Shards shards;
  private final URI url;
  private final Queue<Waiting> queue = new ConcurrentLinkedQueue<>();
  private final List<HttpClient> clients =
      Stream.generate(() -> HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build())
          .limit(SENDERS)
          .toList();
  private final List<List<Text>> linesBySender =
      Stream.generate(() -> Stream.generate(Text::new).limit(ALL_TABLES).toList())
          .limit(SENDERS)
          .toList();

  Loader(Shards shards, URI url) {
    this.shards = shards;
    this.url = url;
  }

  CompletableFuture<Reply> add(Batch batch) {
    var waiting = new Waiting(batch, new CompletableFuture<>());
    queue.add(waiting);
    return waiting.reply();
  }

  void run() throws InterruptedException {
    for (long lastNanos = Clock.nanos(); ; ) {
      while (Clock.nanos() - lastNanos < GATHERING.toNanos()
          && queue.stream().mapToLong(each -> each.batch().slots()).sum() < ENOUGH_ROWS) {
        Thread.sleep(5);
      }
      lastNanos = Clock.nanos();
      var taken = new ArrayList<Waiting>();
      for (int left = queue.size(); left > 0; left--) {
        taken.add(queue.remove());
      }
      Reply reply = send(taken);
      taken.forEach(each -> each.reply().complete(reply));
    }
  }

  /** A failure is final, since a second attempt could store rows twice. */
  private Reply send(List<Waiting> taken) throws InterruptedException {
    IntStream.range(0, SENDERS).parallel().forEach(sender -> format(taken, sender));
    try (var threads = Executors.newFixedThreadPool(SENDERS)) {
      Stream<Callable<Integer>> posts = IntStream.range(0, SENDERS).mapToObj(s -> () -> post(s));
      for (Future<Integer> post : threads.invokeAll(posts.toList())) {
        post.get();
      }
      return new Reply.Done(CUT, List::of);
    } catch (ExecutionException e) {
      return new Reply.Failed(400, String.valueOf(e.getMessage()));
    }
  }

  private void format(List<Waiting> taken, int sender) {
    List<Text> lines = linesBySender.get(sender);
    lines.forEach(Text::clear);
    for (int i = taken.size() * sender / SENDERS; i < taken.size() * (sender + 1) / SENDERS; i++) {
      Batch batch = taken.get(i).batch();
      for (long slot = batch.firstSlot(); slot < batch.firstSlot() + batch.slots(); slot++) {
        line(batch.fleet().reading(batch.world(), slot), batch.fleet().dueMillis(slot), lines);
      }
    }
  }

  private void line(Reading reading, long sentMillis, List<Text> lines) {
    boolean late = reading.timeMillis() < sentMillis;
    int table = shards.table(reading) / (late ? Shards.TABLES_PER_LATE_TABLE : 1);
    Text text =
        lines.get(late ? Shards.TABLES + table : table).put(late ? LATE : RAW).number(table);
    text.put(ID).number((int) (reading.sensor() >>> 33)).put(LAT).number(reading.latE7());
    text.put(LON).number(reading.lonE7()).put(SPEED).number(reading.valueE6() / Sql.TENTH_E6);
    if (late) {
      millis(text.put(MICROS), reading.timeMillis()).digits(0, 3);
    }
    millis(text.put('i').put(' '), sentMillis).put('\n');
  }

  private static Text millis(Text text, long millis) {
    return text.number((int) (millis / 1_000_000)).digits((int) (millis % 1_000_000), 6);
  }

  /** Sends this sender's tables, each always on the same connection, and gives how many. */
  private int post(int sender) throws IOException, InterruptedException {
    int sent = 0;
    for (int table = sender; table < ALL_TABLES; table += SENDERS) {
      byte[] body = body(table);
      if (body.length > 0) {
        var request = HttpRequest.newBuilder(url).POST(BodyPublishers.ofByteArray(body)).build();
        var response = clients.get(sender).send(request, BodyHandlers.ofString());
        if (response.statusCode() != 204) {
          throw new IOException("QuestDB said " + response.statusCode() + " " + response.body());
        }
        sent++;
      }
    }
    return sent;
  }

  private byte[] body(int table) {
    List<ByteBuffer> parts = linesBySender.stream().map(lines -> lines.get(table).bytes()).toList();
    var body = ByteBuffer.allocate(parts.stream().mapToInt(ByteBuffer::remaining).sum());
    parts.forEach(body::put);
    return body.array();
  }
}
