package io.gridfold.bench.http;

import io.gridfold.bench.load.Clock;
import io.gridfold.bench.load.Reply;
import io.gridfold.bench.load.Target;
import io.gridfold.bench.workload.Batch;
import io.gridfold.bench.workload.Query;
import io.gridfold.client.Answer;
import io.gridfold.client.ClientBuilder;
import io.gridfold.client.Grid;
import io.gridfold.client.Gridfold;
import io.gridfold.client.GridfoldException;
import io.gridfold.client.WriteResult;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * A Gridfold cluster behind one Java client, which chooses the nodes, hedges and retries. Each call
 * has a virtual thread, and only so many are in the client at once, as in a program's pool.
 */
public final class ClientTarget implements Target {
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final Gridfold client;
  private final Access access;
  private final int nodes;
  private final Semaphore writes;
  private final Semaphore queries;
  private volatile Consumer<Reply.Failed> onRetry = _ -> {};

  public ClientTarget(ClientBuilder builder, Access access, int callsPerNode) {
    this.client = builder.onRetry(refusal -> onRetry.accept(failed(refusal))).build();
    this.access = access;
    this.nodes = access.urls().size();
    int most = nodes * HttpTarget.withinLimit(callsPerNode, nodes);
    this.writes = new Semaphore(most, true);
    this.queries = new Semaphore(most, true);
  }

  @Override
  public int nodes() {
    return nodes;
  }

  @Override
  public boolean choosesNodes() {
    return true;
  }

  @Override
  public void onRetry(Consumer<Reply.Failed> listener) {
    onRetry = listener;
  }

  /** The client's own patience takes the place of the time-out. */
  @Override
  public CompletableFuture<Reply> write(int node, Batch batch, Duration timeout, Runnable taken) {
    return call(
        writes,
        taken,
        () -> {
          ByteBuffer csv = new Csv().format(batch);
          var body = new byte[csv.remaining()];
          csv.get(body);
          WriteResult result =
              client.write(access.dataset(batch.fleet().dataset()), "text/csv", body, Map.of());
          return result.accepted() + result.erased() == batch.rows()
              ? new Reply.Done(result.cut(), result.earliestCut(), List::of)
              : new Reply.Failed(400, batch.rows() + " rows got " + result);
        });
  }

  @Override
  public CompletableFuture<Reply> query(int node, Query query, Duration timeout, Runnable taken) {
    var late = new Reply.Failed(Reply.Failed.SILENT, "no reply in time");
    return call(queries, taken, () -> ask(query))
        .completeOnTimeout(late, timeout.toNanos(), TimeUnit.NANOSECONDS);
  }

  private Reply ask(Query query) {
    var box = new io.gridfold.client.Query(access.dataset(query.dataset()), query.scope());
    if (query.heatMap()) {
      // The client's heat maps do not say which window "now" came to.
      long to = Clock.millis() - query.endsAgoMillis();
      long from = to - query.windowMillis();
      var window = box.between(Instant.ofEpochMilli(from), Instant.ofEpochMilli(to));
      Grid grid = client.grid(window, Query.GRID_SIDE, Query.GRID_SIDE);
      return new Reply.Done(
          grid.cut(), () -> Json.cells(Json.MAPPER.valueToTree(grid.cells()), from, to));
    }
    var range =
        box.with("from", "now-" + (query.endsAgoMillis() + query.spanMillis()) + "ms")
            .with("to", "now-" + query.endsAgoMillis() + "ms");
    var asked =
        query.series()
            ? range.series(
                Duration.ofMillis(query.windowMillis()), Duration.ofMillis(query.stepMillis()))
            : range;
    String body = query.body();
    Answer answer =
        body.isEmpty() ? client.aggregate(asked) : client.aggregate(asked, body).answer(0);
    return new Reply.Done(answer.cut(), () -> Json.windows(Json.MAPPER.writeValueAsBytes(answer)));
  }

  private CompletableFuture<Reply> call(Semaphore room, Runnable taken, Supplier<Reply> request) {
    var reply = new CompletableFuture<Reply>();
    threads.execute(() -> {
      taken.run();
      room.acquireUninterruptibly();
      try {
        if (!reply.isDone()) {
          reply.complete(request.get());
        }
      } catch (RuntimeException e) {
        reply.complete(failed(e));
      } finally {
        room.release();
      }
    });
    return reply;
  }

  private static Reply.Failed failed(RuntimeException e) {
    int status = e instanceof GridfoldException refusal ? refusal.status() : Reply.Failed.SILENT;
    return new Reply.Failed(status, String.valueOf(e.getMessage()));
  }

  @Override
  public void close() {
    threads.shutdownNow();
  }
}
