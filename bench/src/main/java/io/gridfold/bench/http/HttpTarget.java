package io.gridfold.bench.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.management.UnixOperatingSystemMXBean;
import io.gridfold.bench.load.Reply;
import io.gridfold.bench.load.Target;
import io.gridfold.bench.workload.Batch;
import io.gridfold.bench.workload.Box;
import io.gridfold.bench.workload.MapView;
import io.gridfold.bench.workload.Query;
import io.gridfold.client.Homes;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.lang.management.ManagementFactory;
import java.net.URI;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A Gridfold cluster, over HTTP/1.1. Writes and queries have event loops of their own, so that
 * making CSV never delays a query. With many nodes, each is served by one loop of each kind.
 */
public final class HttpTarget implements Target {
  private static final ThreadLocal<Csv> CSV = ThreadLocal.withInitial(Csv::new);
  private static final int MOST_LOOPS = 12;

  /** The event loops for one kind of request, and their connections to each node. */
  private record Lanes(EventLoopGroup group, List<List<Connections>> byNode) {
    static Lanes open(String name, Access access, int connectionsPerNode, boolean sheds) {
      int loops = Math.min(Runtime.getRuntime().availableProcessors(), MOST_LOOPS);
      var group =
          new MultiThreadIoEventLoopGroup(
              loops, new DefaultThreadFactory(name, true), NioIoHandler.newFactory());
      int loopsPerNode = access.urls().size() >= 4 * loops ? 1 : loops;
      int most = Math.ceilDiv(connectionsPerNode, loopsPerNode);
      return new Lanes(
          group,
          access.urls().stream()
              .map(url -> lanes(access, url, group, loopsPerNode, most, sheds))
              .toList());
    }

    private static List<Connections> lanes(
        Access access, URI url, EventLoopGroup group, int loops, int most, boolean sheds) {
      return Stream.generate(() -> new Connections(access, url, group.next(), most, sheds))
          .limit(loops)
          .toList();
    }

    Connections to(int node) {
      List<Connections> lanes = byNode.get(node);
      return lanes.get(ThreadLocalRandom.current().nextInt(lanes.size()));
    }
  }

  private final Access access;
  private final Lanes writes;
  private final Lanes queries;
  private final Homes<Integer> homes = new Homes<>();
  private boolean goesHome;

  /** The query that was last chosen to ask for homes. */
  private volatile @Nullable Query scout;

  /**
   * Opens up to {@code connectionsPerNode} for writes, and as many for queries, or fewer if the
   * process may not open so many files. A request that finds them all busy waits, on its own time.
   */
  public HttpTarget(Access access, int connectionsPerNode) {
    this(access, connectionsPerNode, connectionsPerNode, false);
  }

  /** If it {@code sheds}, a query that finds its connections busy does not wait, but fails. */
  public HttpTarget(Access access, int forWrites, int forQueries, boolean sheds) {
    this.access = access;
    this.writes = Lanes.open("writes", access, withinLimit(forWrites, nodes()), false);
    this.queries = Lanes.open("queries", access, withinLimit(forQueries, nodes()), sheds);
  }

  static int withinLimit(int connectionsPerNode, int nodes) {
    var system = ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class);
    return withinLimit(connectionsPerNode, nodes, system.getMaxFileDescriptorCount());
  }

  /** Writes and queries get a third of the files each. The rest is for probes and the check. */
  static int withinLimit(int connectionsPerNode, int nodes, long mostFiles) {
    return Math.clamp(mostFiles / 3 / nodes, 1, connectionsPerNode);
  }

  @Override
  public int nodes() {
    return access.urls().size();
  }

  @Override
  public CompletableFuture<Reply> write(int node, Batch batch, Duration timeout, Runnable taken) {
    return writes
        .to(node)
        .send(
            Connections.Kind.WRITE,
            access.path(batch.fleet().dataset(), "readings"),
            () -> csv(batch),
            timeout,
            taken,
            () -> {})
        .thenApply(response -> acknowledgement(response, batch))
        .exceptionally(HttpTarget::silent);
  }

  /** Has queries go to the nodes that hold their boxes, as the Java client's do. */
  public HttpTarget goingHome(boolean on) {
    goesHome = on;
    return this;
  }

  @Override
  public int home(Query query, IntPredicate usable) {
    if (!goesHome) {
      return -1;
    }
    if (homes.shouldAsk()) {
      scout = query;
      return -1;
    }
    Box box = query.box();
    var place =
        new Homes.Place(
            access.dataset(query.dataset()),
            box.westE7() / 1e7,
            box.southE7() / 1e7,
            box.eastE7() / 1e7,
            box.northE7() / 1e7);
    return Objects.requireNonNullElse(homes.choose(place, usable::test), -1);
  }

  @Override
  public CompletableFuture<Reply> query(int node, Query query, Duration timeout, Runnable taken) {
    return query(node, query, timeout, taken, () -> {});
  }

  @Override
  public CompletableFuture<Reply> query(
      int node, Query query, Duration timeout, Runnable taken, Runnable sent) {
    homes.count(node, 1);
    return queries
        .to(node)
        .send(
            query.equals(scout) ? Connections.Kind.SCOUT : Connections.Kind.QUERY,
            access.path(query.dataset(), endpoint(query)),
            () -> Unpooled.wrappedBuffer(query.body().getBytes(UTF_8)),
            timeout,
            taken,
            sent)
        .whenComplete((response, _) -> {
          homes.count(node, -1);
          if (response != null && response.homes() instanceof String header) {
            homes.learn(node, access.dataset(query.dataset()), header);
          }
        })
        .thenApply(response -> answer(response, query))
        .exceptionally(HttpTarget::silent);
  }

  /** Asks for a frame. Its reply reads the cells of one piece. */
  public CompletableFuture<Reply> frame(int node, MapView view, int piece, Duration timeout) {
    return queries
        .to(node)
        .send(
            Connections.Kind.QUERY,
            access.path(view.endpoint()),
            () -> Unpooled.EMPTY_BUFFER,
            timeout,
            () -> {},
            () -> {})
        .thenApply(response ->
            response.status() != 200
                ? refusal(response)
                : new Reply.Done(
                    PackedFrame.cut(response.body()),
                    () -> PackedFrame.cells(response.body(), piece)))
        .exceptionally(HttpTarget::silent);
  }

  private static String endpoint(Query query) {
    long agoMillis = query.endsAgoMillis();
    var scope = new StringBuilder("?");
    query
        .scope()
        .forEach((name, value) -> scope.append(name).append('=').append(value).append('&'));
    String range =
        scope
            + ("from=now-" + (agoMillis + query.spanMillis()) + "ms")
            + (agoMillis == 0 ? "&to=now" : "&to=now-" + agoMillis + "ms");
    if (query.heatMap()) {
      return "grid" + range + "&cols=" + Query.GRID_SIDE + "&rows=" + Query.GRID_SIDE;
    }
    return query.series()
        ? "aggregate"
            + range
            + "&window="
            + query.windowMillis()
            + "ms&step="
            + query.stepMillis()
            + "ms"
        : "aggregate" + range;
  }

  private static ByteBuf csv(Batch batch) {
    ByteBuffer bytes = CSV.get().format(batch);
    return ByteBufAllocator.DEFAULT.ioBuffer(bytes.remaining()).writeBytes(bytes);
  }

  private static Reply acknowledgement(Connections.Response response, Batch batch) {
    if (response.status() != 200) {
      return refusal(response);
    }
    var written = Json.MAPPER.readTree(response.body());
    if (written.required("accepted").longValue() + written.path("erased").asLong(0)
        != batch.rows()) {
      return new Reply.Failed(400, batch.rows() + " rows got " + written);
    }
    long cut = written.required("cut").longValue();
    return new Reply.Done(cut, written.path("earliest_cut").asLong(cut), List::of);
  }

  private static Reply answer(Connections.Response response, Query query) {
    if (response.status() != 200) {
      return refusal(response);
    }
    byte[] body = response.body();
    return new Reply.Done(
        Json.number(body, "cut"), () -> query.heatMap() ? Json.cells(body) : Json.windows(body));
  }

  private static Reply refusal(Connections.Response response) {
    String cause = response.status() + " " + new String(response.body(), UTF_8);
    return new Reply.Failed(response.status(), cause, response.retryAfterSeconds());
  }

  private static Reply silent(Throwable failure) {
    boolean shed = failure.getCause() instanceof Connections.ShedException;
    return new Reply.Failed(
        shed ? Reply.Failed.SHED : Reply.Failed.SILENT, String.valueOf(failure.getMessage()));
  }

  @Override
  public void close() {
    for (Lanes lanes : List.of(writes, queries)) {
      var _ = lanes.group().shutdownGracefully(0, 1, TimeUnit.SECONDS);
    }
  }
}
