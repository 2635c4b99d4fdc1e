package io.gridfold.admission;

import static io.gridfold.env.Tuning.MILLIS;
import static io.gridfold.env.Tuning.REQUEST_NANOS;
import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.env.CoreLoad;
import io.gridfold.env.Loop;
import io.gridfold.env.QueryLoops;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One core behind the gate, on a fake clock. */
class QueryGateTest {
  private record Event(long atNanos, long number, Runnable task) {}

  private final PriorityQueue<Event> events =
      new PriorityQueue<>(
          Comparator.comparingLong(Event::atNanos).thenComparingLong(Event::number));
  private final Core core = new Core();
  private final QueryGate gate = new QueryGate(core, core, 1L << 30);
  private final Client client = new Client("a", "speed", MILLIS);
  private long nowNanos;
  private long numbers;
  private long roundEndsAtNanos;

  /** It is the main loop too, which no search holds up. */
  private final class Core implements Loop, QueryLoops {
    private final ArrayDeque<Runnable> turns = new ArrayDeque<>();
    private boolean busy;
    private long spentNanos;

    void stall(long nanos) {
      turns.addFirst(() -> spentNanos += nanos);
      queue(() -> {});
    }

    @Override
    public long nanoTime() {
      return nowNanos + spentNanos;
    }

    @Override
    public void schedule(long delayNanos, Runnable task) {
      events.add(new Event(nanoTime() + delayNanos, numbers++, task));
    }

    @Override
    public void execute(Runnable task) {
      schedule(0, task);
    }

    @Override
    public void queue(Runnable turn) {
      turns.add(turn);
      if (!busy) {
        busy = true;
        execute(this::takeTurn);
      }
    }

    private void takeTurn() {
      busy = !turns.isEmpty();
      if (busy) {
        turns.remove().run();
        execute(this::takeTurn);
        spentNanos = 0;
      }
    }

    @Override
    public int count() {
      return 1;
    }

    @Override
    public boolean runBriefly(Runnable part) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void handOver(Runnable answer) {
      throw new UnsupportedOperationException();
    }

    @Override
    public CoreLoad load() {
      throw new UnsupportedOperationException();
    }
  }

  private final class Client {
    final Asker asker;
    long costNanos;
    long patienceNanos = Long.MAX_VALUE;
    Runnable afterReply = () -> {};
    int served;
    int prompt;
    int refused;
    int refusedLate;
    int refusedWaiting;

    Client(String token, String dataset, long costNanos) {
      asker = Asker.of(token, dataset);
      this.costNanos = costNanos;
    }

    void ask(int count) {
      for (int i = 0; i < count; i++) {
        var query = new Query(this, nowNanos + REQUEST_NANOS);
        if (gate.refuses(asker)) {
          query.refuse();
        } else if (nowNanos < roundEndsAtNanos) {
          gate.expect(1);
          core.schedule(
              roundEndsAtNanos - nowNanos,
              () -> {
                gate.expect(-1);
                gate.enter(query);
              });
        } else {
          gate.enter(query);
        }
      }
    }

    /** They come from now on, while time passes. */
    Client plan(int perSecond, double seconds) {
      for (long i = 0; i < perSecond * seconds; i++) {
        core.schedule(i * SECONDS / perSecond, () -> ask(1));
      }
      return this;
    }

    void offer(int perSecond, double seconds) {
      plan(perSecond, seconds);
      pass(seconds);
    }

    void forget() {
      served = prompt = refused = refusedLate = refusedWaiting = 0;
    }
  }

  private final class Query implements QueryGate.Search {
    private final Client from;
    private final long deadlineNanos;

    Query(Client from, long deadlineNanos) {
      this.from = from;
      this.deadlineNanos = deadlineNanos;
    }

    private long ageNanos() {
      return core.nanoTime() - deadlineNanos + REQUEST_NANOS;
    }

    @Override
    public Asker asker() {
      return from.asker;
    }

    @Override
    public long deadlineNanos() {
      return deadlineNanos;
    }

    @Override
    public boolean isWanted() {
      return ageNanos() <= from.patienceNanos;
    }

    @Override
    public void run() {
      core.spentNanos += from.costNanos;
      from.served += isWanted() ? 1 : 0;
      from.prompt += ageNanos() < 200 * MILLIS ? 1 : 0;
      core.execute(from.afterReply);
    }

    @Override
    public void refuse() {
      from.refused++;
      from.refusedWaiting += ageNanos() > 0 ? 1 : 0;
      from.refusedLate += ageNanos() > 150 * MILLIS ? 1 : 0;
    }
  }

  private void pass(double seconds) {
    long endNanos = nowNanos + (long) (seconds * SECONDS);
    while (events.peek() instanceof Event next && next.atNanos < endNanos) {
      nowNanos = next.atNanos;
      events.remove().task.run();
    }
    nowNanos = endNanos;
  }

  @ParameterizedTest
  @CsvSource({"1000, 500", "1000, 2000", "3000, 500", "3000, 700", "20, 2000", "20, 3000"})
  void aStallOrAnInstantsBurstTurnsNoneAway(int queries, long stallMillis) {
    client.costNanos = MILLIS / 10;
    client.offer(5_000, 1);
    core.stall(stallMillis * MILLIS);
    client.ask(queries);
    assertEquals(1, (double) gate.waitNanos() / (queries * client.costNanos), 0.01);
    client.offer(500, 5);
    assertEquals(0, client.refused);
    assertEquals(7_500 + queries, client.served);
  }

  /** They make three seconds of work, but their line shrinks. */
  @Test
  void threeThousandDashboardsAreAnsweredWholeByASlowNode() {
    client.offer(300, 5);
    client.ask(3_000);
    client.offer(300, 10);
    assertEquals(0, client.refused);
    assertEquals(7_500, client.served);
  }

  @Test
  void aBurstOfSecondsCostsOnlyTime() {
    client.offer(1_200, 7);
    client.offer(500, 5);
    assertEquals(0, client.refused);
    assertEquals(10_900, client.served);
  }

  @Test
  void aBurstThatIsTooLargeLosesOnlyItsExcess() {
    client.costNanos = MILLIS / 2;
    client.offer(500, 5);
    client.ask(4_500);
    pass(3);
    assertEquals(4_500 - 4_096, client.refused);
  }

  @Test
  void onlyAFloodIsRefusedInFrontOfTheGateAndThatKeepsItsOverloadOn() {
    var other = new Client("b", "speed", MILLIS);
    client.offer(500, 1);
    assertFalse(gate.refusesIfFlooding(client.asker));
    other.plan(100, 3);
    client.offer(3_000, 3);
    for (int i = 0; i < 30; i++) {
      assertTrue(gate.refusesIfFlooding(client.asker));
      assertFalse(gate.refusesIfFlooding(other.asker));
      assertFalse(gate.refusesIfFlooding(Asker.of("a", "fuel")));
      pass(0.1);
    }
    pass(1);
    assertFalse(gate.refusesIfFlooding(client.asker));
  }

  /** A crowd has come to a tile without an index, and a peer passes its queries on. */
  @Test
  void searchesThatTurnSlowForAMomentTurnNoneAway() {
    client.costNanos = MILLIS / 2;
    client.offer(700, 30);
    client.costNanos = 5 * MILLIS / 2;
    client.offer(1_400, 0.65);
    assertTrue(gate.waitNanos() > SECONDS);
    client.costNanos = MILLIS / 2;
    client.offer(700, 5);
    assertEquals(0, client.refused);
  }

  @ParameterizedTest
  @CsvSource({"1000, 1500, 5", "1000, 3000, 1.6", "100, 20000, 1", "100, 100000, 0.3"})
  void inOverloadAllThatItCanDoIsPromptAndTheRestIsRefusedAtOnce(
      int costMicros, int perSecond, double firstSeconds) {
    int capacity = 1_000_000 / costMicros;
    client.costNanos = costMicros * 1_000L;
    client.offer(capacity / 2, 5);
    client.offer(perSecond, firstSeconds);
    client.forget();
    client.offer(perSecond, 2);
    assertTrue(client.prompt >= 1.99 * capacity, client.prompt + " were prompt");
    assertEquals(0, client.refusedLate);

    client.offer(capacity / 2, 1);
    assertFalse(gate.isOverloaded());
    client.forget();
    client.ask(2_000);
    client.offer(capacity / 2, 5);
    client.offer(capacity * 6 / 5, 6_000.0 / capacity);
    assertEquals(0, client.refused);
  }

  @Test
  void threeTimesCapacityIsPromptSoonAfterItsFirstSecond() {
    client.offer(500, 2);
    client.offer(3_000, 1.2);
    client.forget();
    client.offer(3_000, 2);
    assertTrue(client.prompt >= 1_990, client.prompt + " were prompt");
  }

  @Test
  void aSlowRoundInOverloadMakesNoRefusalLate() {
    client.offer(3_000, 3);
    client.forget();
    roundEndsAtNanos = nowNanos + 110 * MILLIS;
    client.offer(3_000, 1);
    assertEquals(0, client.refusedLate);
    assertEquals(client.served, client.prompt);
    assertTrue(client.served > 900, client.served + " were served");
  }

  /** Folding comes in waves, so a load near the capacity fits in one second and not in the next. */
  @Test
  void aLullInOverloadBeginsNoNewBurst() {
    client.offer(3_000, 3);
    client.forget();
    for (int wave = 0; wave < 5; wave++) {
      client.offer(1_000, 0.7);
      client.offer(2_000, 1);
    }
    assertEquals(client.served, client.prompt);
    assertEquals(0, client.refusedLate);
  }

  @Test
  void aStallInOverloadRefusesNoneThatHasWaited() {
    client.offer(3_000, 3);
    client.forget();
    core.stall(120 * MILLIS);
    client.offer(3_000, 1);
    assertEquals(0, client.refusedWaiting);
    assertEquals(client.served, client.prompt);
  }

  /** Its backlog would otherwise grow in the client, where no answer is prompt. */
  @Test
  void aFloodOnFewConnectionsIsRefusedToo() {
    client.costNanos = MILLIS / 10;
    client.afterReply = () -> client.ask(1);
    client.ask(500);
    pass(2);
    assertTrue(client.refused > 0);
  }

  /** Few of them for any time, many while the wait is short, or many for a burst's length. */
  @ParameterizedTest
  @CsvSource({"128, 5000, 500", "500, 70, 210", "256, 1000, 8"})
  void clientsThatEachAwaitTheirAnswerAreNotTurnedAway(int clients, long costMicros, int seconds) {
    client.costNanos = costMicros * 1_000;
    client.afterReply = () -> client.ask(1);
    client.ask(clients);
    pass(seconds);
    assertEquals(0, client.refused);
    assertTrue(client.served > 0.99e6 * seconds / costMicros);
  }

  /** In a line that is as long as their patience, each answer would come just too late. */
  @Test
  void clientsThatGiveUpGetPromptAnswersAgain() {
    client.patienceNanos = 300 * MILLIS;
    client.offer(3_000, 1.5);
    client.forget();
    client.offer(3_000, 2);
    assertTrue(client.prompt >= 1_990, client.prompt + " were prompt");
  }

  @Test
  void otherWorkOfTheMainLoopGoesBeforeALineThatWaitsForIt() {
    var outward = new QueryGate(core, null, 1L << 30);
    client.costNanos = MILLIS / 4;
    for (int i = 0; i < 100; i++) {
      outward.enter(new Query(client, REQUEST_NANOS));
    }
    var servedBefore = new AtomicInteger();
    core.execute(() -> servedBefore.set(client.served));
    pass(1);
    assertEquals(4, servedBefore.get());
    assertEquals(100, client.served);
  }

  @Test
  void searchesEndAtTheirDeadlineThoughNoThreadReachesThem() {
    core.stall(60 * SECONDS);
    client.ask(10);
    pass(3.4);
    assertEquals(0, client.refused);
    pass(0.15);
    assertEquals(10, client.refused);
    pass(60);
    assertEquals(0, client.served);
    assertTrue(events.isEmpty());
  }

  /** The flood's searches are dear, so equal numbers of them would starve the other. */
  @ParameterizedTest
  @CsvSource({"b, speed", "a, heat"})
  void aFloodCostsAnotherTokenOrDatasetNothing(String token, String dataset) {
    client.costNanos = 4 * MILLIS;
    var other = new Client(token, dataset, MILLIS / 5).plan(2_000, 10);
    client.offer(3_000, 10);
    pass(1);
    assertEquals(20_000, other.prompt);
    assertTrue(client.served > 1_450, client.served + " of the flood were served");
  }

  @Test
  void aTokenGainsNothingByFloodingManyDatasets() {
    for (int i = 0; i < 100; i++) {
      var _ = new Client("b", "dataset" + i, MILLIS).plan(30, 10);
    }
    client.offer(450, 10);
    pass(1);
    assertEquals(4_500, client.prompt);
  }

  @Test
  void aBurstIsAnsweredWholeBesideAnotherTokensFlood() {
    var _ = new Client("b", "speed", MILLIS).plan(10_000, 10);
    pass(5);
    client.costNanos = MILLIS / 4;
    client.ask(3_000);
    pass(3);
    assertEquals(3_000, client.served);
  }
}
