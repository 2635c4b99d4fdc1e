package io.gridfold.http.query;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.admission.LargeReads;
import io.gridfold.api.Service;
import io.gridfold.env.Meters;
import io.gridfold.env.Tuning;
import io.gridfold.http.MemoryService;
import io.gridfold.http.TestNode;
import io.gridfold.http.client.Client;
import io.gridfold.http.client.MemoryBudget;
import io.gridfold.http.client.Tokens;
import io.gridfold.http.exchange.Exchange;
import io.gridfold.http.exchange.HttpSettings;
import io.gridfold.http.exchange.Origins;
import io.gridfold.http.exchange.ServerState;
import io.gridfold.http.text.HttpError;
import io.gridfold.http.text.Parameters;
import io.gridfold.reading.RowsBuilder;
import io.gridfold.reading.Tags;
import io.gridfold.reading.Totals;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Sliding series with sensors. The test itself runs the one thread that adds them up. */
class TallyingTest {
  private static final int SENSORS = 3_000;
  private static final long BUDGET_BYTES = 16 << 20;
  private static final String SERIES =
      "/v1/datasets/speed/aggregate?from=1767600000000&to=1767603000000&window=20m&with=sensors&step=";

  private final Queue<Runnable> pool = new ConcurrentLinkedQueue<>();
  private final MemoryService service = new MemoryService();
  private final List<EmbeddedChannel> channels = new ArrayList<>();
  private final HttpSettings settings =
      new HttpSettings(
          "127.0.0.1",
          0,
          null,
          null,
          pool::add,
          pool::add,
          null,
          Tokens.NONE,
          Origins.of(List.of()),
          Meters.NONE,
          () -> "",
          _ -> {},
          BUDGET_BYTES,
          null);
  private final ServerState shared =
      new ServerState(settings, Meters.NONE, TestNode.LIMITS, service);

  @BeforeEach
  void store() {
    var rows = new RowsBuilder(SENSORS);
    for (int i = 0; i < SENSORS; i++) {
      rows.add("car-" + i, 1_767_600_000_000L + 1_000L * i, 1, 1, 1_000_000L * i);
    }
    var _ = service.write("speed", Tags.NONE, rows.build()).join();
  }

  @AfterEach
  void close() {
    channels.forEach(EmbeddedChannel::finishAndReleaseAll);
  }

  private Exchange exchange(String target) {
    var channel = new EmbeddedChannel();
    channels.add(channel);
    var request = new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, target);
    return new Exchange(null, channel, shared, request, Client.of(null, channel, request));
  }

  /** Returns once its tallies wait for the pool, or it has been refused. It has so long to end. */
  private CompletableFuture<AggregateQuery.Answered> ask(String step, long leftNanos)
      throws InterruptedException {
    Exchange exchange = exchange(SERIES + step);
    var parameters =
        Parameters.of("speed", Parameters.decoder(SERIES + step), AggregateQuery.PARAMETERS);
    long usedBefore = shared.memory.usedBytes();
    var asked =
        AggregateQuery.parse(exchange, service, parameters)
            .ask(service, exchange, QuerySteps.MOST_NANOS - leftNanos);
    TestNode.eventually(
        "its tallies are leased",
        () -> asked.isDone() || (shared.memory.usedBytes() > usedBefore && !pool.isEmpty()));
    return asked;
  }

  private CompletableFuture<AggregateQuery.Answered> ask(String step) throws InterruptedException {
    return ask(step, 3_600 * Tuning.SECONDS);
  }

  private void workUntil(BooleanSupplier done) throws InterruptedException {
    TestNode.eventually(
        "the end",
        () -> {
          while (!done.getAsBoolean() && pool.poll() instanceof Runnable task) {
            task.run();
          }
          return done.getAsBoolean();
        });
  }

  private void finish() throws InterruptedException {
    workUntil(() -> shared.memory.usedBytes() == 0);
  }

  @Test
  void talliesThatWaitCountAgainstTheBudget() throws InterruptedException {
    var asked = new ArrayList<>(List.of(ask("10m")));
    while (!asked.getLast().isDone()) {
      assertTrue(32L * SENSORS * asked.size() <= shared.memory.usedBytes());
      asked.add(ask("10m"));
    }
    assertEquals(429, HttpError.of(asked.removeLast().exceptionNow()).code.status);
    assertTrue(shared.memory.usedBytes() <= BUDGET_BYTES / 2, "others have no room");
    asked.removeLast().cancel(false);
    finish();
    for (var one : asked) {
      assertEquals(List.of("1200", "1199.0"), one.resultNow().ofPlace().apply(0).extrasOf(1));
    }
  }

  @Test
  void aLargeWriteIsParsedBeforeEvenItsOwnClientsSeriesEnd() throws InterruptedException {
    var series = List.of(ask("500ms"), ask("500ms"));
    var parsed = new AtomicBoolean();
    exchange("/").compute(ServerState.BULK_BYTES + 1, () -> parsed.getAndSet(true), _ -> {});
    workUntil(parsed::get);
    assertTrue(series.stream().noneMatch(CompletableFuture::isDone));
    series.forEach(one -> one.cancel(false));
    finish();
  }

  @Test
  void aLoneRequestIsAnsweredThoughItsRegionsTakeHalfOfTheBudget() throws InterruptedException {
    MemoryBudget.Lease regions = exchange("/").lease;
    regions.resize(BUDGET_BYTES / 2);
    var asked = ask("10m");
    workUntil(asked::isDone);
    assertEquals("1200", asked.resultNow().ofPlace().apply(0).extrasOf(1).getFirst());
  }

  @Test
  void aSeriesWhoseTimeIsUpIsRefused() throws InterruptedException {
    var late = ask("1s", -1);
    finish();
    assertEquals(429, HttpError.of(late.exceptionNow()).code.status);
  }

  @Test
  void aRequestKeepsOnePlaceUntilItIsAddedUpAndAFloodIsRefusedBeforeAnySearch()
      throws InterruptedException {
    LargeReads.Line line = exchange("/").tallying();
    line.charge(Tuning.SECONDS);
    var admitted = ask("10m");
    assertTrue(line.waitNanos() > 0);
    int others = 0;
    while (line.admit()) {
      others++;
    }
    int searches = service.queries.get();
    assertEquals(429, HttpError.of(ask("10m").exceptionNow()).code.status);
    assertEquals(searches, service.queries.get());
    workUntil(admitted::isDone);
    assertEquals("1200", admitted.resultNow().ofPlace().apply(0).extrasOf(1).getFirst());
    for (; others > 0; others--) {
      line.release(false);
    }
    assertEquals(0, line.waitNanos());
  }

  @Test
  void sensorsAreNotChosenAmongOverABillionReadings() {
    var crowded =
        (Service)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Service.class},
                (_, method, arguments) -> {
                  if (!method.getName().equals("aggregate")) {
                    return method.invoke(service, arguments);
                  }
                  var totals = new Totals(1);
                  totals.add(0, 1_000_000_001, 0, 0, 0, 0);
                  return CompletableFuture.completedFuture(
                      new Service.Answer(1, List.of(totals), List.of(), 1));
                });
    String target = "/v1/datasets/speed/aggregate?sensor=a";
    Exchange exchange = exchange(target);
    var parameters = Parameters.of("speed", Parameters.decoder(target), AggregateQuery.PARAMETERS);
    var asked = AggregateQuery.parse(exchange, crowded, parameters).ask(crowded, exchange, 0);
    assertEquals(413, HttpError.of(asked.exceptionNow()).code.status);
    assertTrue(asked.exceptionNow().getMessage().contains("1000000001"));
  }
}
