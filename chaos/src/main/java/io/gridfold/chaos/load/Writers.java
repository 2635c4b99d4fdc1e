package io.gridfold.chaos.load;

import io.gridfold.chaos.fleet.Batch;
import io.gridfold.chaos.fleet.Crowd;
import io.gridfold.chaos.fleet.Fleet;
import io.gridfold.chaos.fleet.Row;
import io.gridfold.chaos.fleet.Tags;
import io.gridfold.chaos.history.Event;
import io.gridfold.chaos.history.History;
import java.net.http.HttpRequest.BodyPublishers;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Writes as careless clients do: they retry through other nodes or give up, send one batch through
 * two nodes at once, send old rows again, and send bad rows. Any thread may call it.
 */
final class Writers {
  private static final int WAITING_PER_NODE = 96;
  private static final int ATTEMPTS = 4;
  private static final int REMEMBERED = 64;

  /** More than are kept to one node. Each refuses one write, which is then sent again at once. */
  private static final int OLD_CONNECTIONS = 1_000;

  private record Slot(String dataset, int index) {}

  private final Api api;
  private final Targets targets;
  private final History history;
  private final Fleet fleet;
  private final Executor tasks;
  private final Map<String, AtomicInteger> nextIds = new ConcurrentHashMap<>();
  private final Map<Slot, Batch> acknowledged = new ConcurrentHashMap<>();

  Writers(Api api, Targets targets, History history, Fleet fleet, Executor tasks) {
    this.api = api;
    this.targets = targets;
    this.history = history;
    this.fleet = fleet;
    this.tasks = tasks;
  }

  List<String> datasets() {
    return List.copyOf(nextIds.keySet());
  }

  /**
   * Writes a new batch.
   *
   * @param mixIn whether to add rows of an older batch, which the checker takes to change nothing;
   *     not so where the dataset may have been deleted since
   */
  void write(
      String dataset,
      int rows,
      boolean awkward,
      @Nullable Crowd crowd,
      boolean mixIn,
      SplittableRandom random) {
    write(
        new Batch(dataset, nextId(dataset), history.nowMs(), rows, awkward, crowd, false),
        mixIn,
        random);
  }

  /** Writes a new batch of city traffic with no crowd, with tags or without. */
  void writeTraffic(String dataset, int rows, boolean tagged, SplittableRandom random) {
    write(
        new Batch(dataset, nextId(dataset), history.nowMs(), rows, false, null, tagged),
        true,
        random);
  }

  /** Writes a new batch of old readings, or sends an acknowledged one again. */
  void backfill(String dataset, long ageMs, SplittableRandom random) {
    Batch old = acknowledged.get(new Slot(dataset, random.nextInt(REMEMBERED)));
    if (old != null && random.nextInt(3) == 0) {
      attempt(old, fleet.rows(old), false, random);
    } else {
      long timeMs = history.nowMs() - ageMs;
      write(
          new Batch(dataset, nextId(dataset), timeMs, random.nextInt(1, 40), false, null, false),
          false,
          random);
    }
  }

  private int nextId(String dataset) {
    return nextIds.computeIfAbsent(dataset, _ -> new AtomicInteger()).getAndIncrement();
  }

  private void write(Batch batch, boolean mixIn, SplittableRandom random) {
    List<Row> body = new ArrayList<>(fleet.rows(batch));
    // Half of the slots turn over at once, and the others keep batches for much longer.
    var slot = new Slot(batch.dataset(), random.nextInt(REMEMBERED));
    Batch old = acknowledged.get(slot);
    if (old != null && mixIn && random.nextInt(10) == 0) {
      // A stored reading keeps its first tags, whichever it is sent with later.
      fleet
          .firstRows(old, Math.min(old.rows(), 10))
          .forEach(row -> body.add(batch.tagged() ? row.with(Tags.draw(random)) : row));
      body.add(body.get(random.nextInt(body.size())));
    }
    int habit = random.nextInt(100);
    SplittableRandom other = random.split();
    if (habit == 0) {
      attempt(batch, body, true, random);
      return;
    } else if (habit == 1) {
      tasks.execute(() -> attempt(batch, body, false, other));
    } else if (habit == 2 && old != null) {
      tasks.execute(() -> attempt(old, fleet.rows(old), false, other));
    }
    int attempts = random.nextInt(5) == 0 ? 1 : ATTEMPTS;
    for (int i = 0; i < attempts; i++) {
      if (attempt(batch, body, false, random)) {
        if (old == null || slot.index % 2 == 0 || random.nextInt(200) == 0) {
          acknowledged.put(slot, batch);
        }
        return;
      }
      Pause.millis(random.nextInt(20 << (2 * i)));
    }
  }

  private boolean attempt(Batch batch, List<Row> rows, boolean spoil, SplittableRandom random) {
    Body form = random.nextInt(25) > 0 ? Body.CSV : random.nextBoolean() ? Body.JSON : Body.NDJSON;
    int badIndex = random.nextInt(rows.size() + 1);
    boolean skip = spoil && random.nextBoolean();
    boolean gzip = random.nextInt(50) == 0;
    byte[] plain =
        form.encode(spoil ? Body.withBadRow(rows, badIndex) : rows, random.nextBoolean());
    byte[] bytes = gzip ? Body.gzip(plain) : plain;
    String path = "/v1/datasets/" + batch.dataset() + "/readings" + (skip ? "?on_error=skip" : "");
    var stored = new AtomicBoolean();
    String kind = "write " + batch.dataset();
    boolean sent =
        targets.withAny(
            kind,
            WAITING_PER_NODE,
            node -> {
              var request =
                  api.request(node, path)
                      .header("Content-Type", form.contentType)
                      .POST(BodyPublishers.ofByteArray(bytes));
              if (gzip) {
                request.header("Content-Encoding", "gzip");
              }
              Api.Reply reply;
              int connections = 0;
              do {
                reply = api.json(node, request);
                history.add(
                    new Event.Write(
                        reply.call(),
                        batch,
                        rows.size(),
                        spoil ? form.lineOf(badIndex) : 0,
                        skip,
                        reply.body().path("accepted").asLong(0),
                        reply.body().path("rejected").asLong(0),
                        reply.body().path("expired").asLong(0),
                        reply.body().path("earliest_cut").asLong(reply.call().cut())));
                // A node that is still starting gives the same refusal on every connection.
              } while (reply.call().cameByOldConnection()
                  && ++connections < OLD_CONNECTIONS
                  && api.isReady(node));
              stored.set(reply.call().ok());
            });
    if (!sent) {
      history.add(new Event.Unsent(history.nowMicros(), kind));
    }
    return stored.get();
  }
}
