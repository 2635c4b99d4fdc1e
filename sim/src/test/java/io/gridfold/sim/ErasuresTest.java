package io.gridfold.sim;

import static io.gridfold.env.Tuning.MILLIS;
import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.api.Erasure;
import io.gridfold.api.Export;
import io.gridfold.api.Refusal;
import io.gridfold.api.Refusal.Reason;
import io.gridfold.api.Service;
import io.gridfold.env.Disk;
import io.gridfold.env.NodeId;
import io.gridfold.intake.IntakeMessage;
import io.gridfold.ledger.LedgerMessage;
import io.gridfold.merge.MergeMessage;
import io.gridfold.node.salvage.Salvage;
import io.gridfold.reading.Box;
import io.gridfold.reading.ErasureRule;
import io.gridfold.reading.RowsBuilder;
import io.gridfold.reading.Selection;
import io.gridfold.sim.check.ErasureOracle;
import io.gridfold.sim.check.ErasureOracle.Rule;
import io.gridfold.sim.check.ExportSeen;
import io.gridfold.sim.check.Reading;
import io.gridfold.sim.client.Client;
import io.gridfold.sim.client.Client.Outcome;
import io.gridfold.sim.client.ErasedFeed;
import io.gridfold.sim.client.Rig;
import io.gridfold.sim.cluster.Member;
import io.gridfold.sim.cluster.Settings;
import io.gridfold.sim.drill.ErasingDrill;
import io.gridfold.sim.world.SimDisk;
import io.gridfold.sim.world.World;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Erased readings stay erased, and no others go. */
final class ErasuresTest {
  private static final int SEEDS = 40;
  private static final String DATASET = ErasedFeed.DATASET;
  private static final Rule DRIVER = ErasedFeed.wholly(ErasedFeed.driver(0));
  private static final Rule CAR = ErasedFeed.wholly("car1");

  private Scene scene;
  private Rig rig;
  private ErasedFeed feed;
  private List<Reading> first;

  @Test
  void underFaultsEveryAnswerEqualsAScanAndNoFileKeepsAnErasedDriver() {
    int threads = Runtime.getRuntime().availableProcessors();
    var sweep = new Sweep(ErasingDrill::run, 1, SEEDS, threads, 1, _ -> {});
    sweep
        .failures()
        .forEach((seed, failure) -> {
          throw new AssertionError(
              "replay with: gridfold sim --drill erasing --trace --seed " + seed, failure);
        });
    assertTrue(sweep.counts().get("erasures lifted").seeds() > SEEDS / 6);
  }

  private void start(long seed, Settings settings, int nodes) {
    rig = Rig.start(new World(seed), settings, nodes, nodes);
    feed = new ErasedFeed(rig);
    scene = new Scene(rig);
    first = feed.newReadings(80);
    write(first);
  }

  private void write(List<Reading> readings) {
    rig.insist("a write", outcome -> feed.write(running(), readings, true, outcome));
  }

  private Member running() {
    return scene.nodes().stream().filter(Member::isReady).findFirst().orElseThrow();
  }

  private void erase(String name, Rule rule) {
    rig.insist("an erasure", outcome -> feed.erase(running(), name, rule, outcome));
  }

  private void feedUntilDone(String name) {
    for (int i = 0; i < 3_000 && !feed.isDone(name); i++) {
      feed.write(running(), feed.newReadings(3), true, Outcome.IGNORE);
      scene.world.runUntil(() -> feed.isDone(name), 20 * MILLIS);
    }
    assertTrue(feed.isDone(name));
  }

  /** Erases a car, lifts that, and sends half of its readings again. */
  private void correct() {
    erase("rule", CAR);
    feedUntilDone("rule");
    rig.insist("a lifting", outcome -> feed.lift(running(), "rule", outcome));
    write(first.subList(0, first.size() / 2));
  }

  private void check() {
    rig.health().await();
    for (Member node : scene.nodes()) {
      rig.insist("a query", outcome -> feed.ask(node, outcome));
      rig.insist("an export", outcome -> feed.export(node, outcome));
    }
    assertTrue(feed.oracle.check() >= scene.nodes().size());
  }

  private <T> CompletableFuture<T> call(Function<Service, CompletableFuture<T>> request) {
    CompletableFuture<T> reply = request.apply(running().service().orElseThrow());
    assertTrue(scene.world.runUntil(reply::isDone, 5 * SECONDS));
    return reply;
  }

  private <T> Reason refusal(Function<Service, CompletableFuture<T>> request) {
    return ((Refusal) call(request).exceptionNow()).reason();
  }

  private List<Erasure> erasures() {
    return call(Service::datasets).resultNow().erasures(DATASET);
  }

  @ParameterizedTest
  @ValueSource(longs = {256, 1 << 20})
  void atTheVeryCutThatSaysDoneNoFileHasTheId(long logFileBytes) {
    start(
        1,
        Settings.tiny().with("logFileBytes", logFileBytes).with("checkpointNanos", 3 * SECONDS),
        3);
    erase("driver-0", DRIVER);
    // The drop hurries no checkpoint of this other dataset, so its chunks keep the buffer's files.
    for (int i = 0; i < 3_000 && !feed.isDone("driver-0"); i++) {
      scene.write(running(), List.of(new Reading("other", scene.world.nowMillis(), i, i, i)));
    }
    assertTrue(feed.isDone("driver-0"));
    scene.nodes().forEach(feed::searchFiles);
    write(first);
    scene.nodes().forEach(feed::searchFiles);
    check();
  }

  @Test
  void aGatewayThatHasNotHeardOfAChangeNeitherStoresAMatchNorDropsACorrection() {
    start(1, Scene.oneTile(), 7);
    Member deaf = rig.health().inLedger("none").getFirst();
    List<Reading> own = first.stream().filter(CAR::matches).toList();
    for (boolean lifts : List.of(false, true)) {
      scene.swallow(
          (to, message) -> to.equals(deaf.host()) && message instanceof LedgerMessage.Entries);
      Member other = rig.health().inLedger("leader").getFirst();
      rig.insist(
          "a change",
          outcome -> {
            if (lifts) {
              feed.lift(other, "rule", outcome);
            } else {
              feed.erase(other, "rule", CAR, outcome);
            }
          });
      feed.write(deaf, own, false, Outcome.IGNORE);
      ErasureOracle.Write write = feed.oracle.lastWrite();
      scene.world.runFor(50 * MILLIS);
      scene.swallow((_, _) -> false);
      feedUntilDone("rule");
      scene.world.runFor(SECONDS);
      assertEquals(lifts ? 0 : own.size(), write.reply.erased());
      check();
    }
  }

  @Test
  void aWriteThatWasSentBeforeALiftingIsRefused() {
    start(1, Scene.oneTile(), 3);
    long before = running().service().orElseThrow().adminCut();
    correct();
    var rows = new RowsBuilder(1);
    rows.add("car1", scene.world.nowMillis(), 1_000, 1_000, 1);
    assertEquals(
        Reason.OUTDATED, refusal(node -> node.sentAfter(before).write(DATASET, rows.build())));
  }

  @Test
  void aLiftingRefusesOnlyTheEarlierWritesThatSomeLiftedRuleReachesInTime() {
    start(1, Scene.oneTile(), 3);
    long before = running().service().orElseThrow().adminCut();
    long until = scene.world.nowMillis();
    for (long end : List.of(until, until - 500)) {
      String name = "rule-" + end;
      erase(name, new Rule(ErasedFeed.TOWN.during(0, end), 0, 999, Set.of("car1")));
      feedUntilDone(name);
      rig.insist("a lifting", outcome -> feed.lift(running(), name, outcome));
    }
    var rows = new RowsBuilder(2);
    rows.add("car1", until, 1_000, 1_000, 1);
    assertEquals(
        0, call(node -> node.sentAfter(before).write(DATASET, rows.build())).resultNow().erased());
    var both = new RowsBuilder(2);
    both.add("car1", until, 1_000, 1_000, 1);
    both.add("car1", until - 1, 1_000, 1_000, 1);
    assertEquals(
        Reason.OUTDATED, refusal(node -> node.sentAfter(before).write(DATASET, both.build())));
  }

  @Test
  void anOpenExportOfAnotherDatasetPutsNothingOff() {
    start(1, Scene.oneTile(), 3);
    scene.write(running(), scene.newReadings(5));
    Export export = call(node -> node.export("d", List.of(Box.ALL), Selection.ALL)).resultNow();
    erase("rule", CAR);
    scene.world.runFor(15 * SECONDS);
    assertTrue(feed.isDone("rule"));
    assertTrue(call(_ -> export.next()).resultNow().isPresent());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFolderFromBeforeAnErasureBringsNothingBackEvenOnceThatIsForgotten(boolean forgotten) {
    start(1, Scene.oneTile(), 3);
    scene.awaitTrim();
    Member away = scene.nodes().getLast();
    SimDisk.Image old = away.host().disk().snapshot();
    erase("rule", CAR);
    rig.health().await(() -> feed.isDone("rule"), "it stays pending");
    rig.insist("a lifting", outcome -> feed.lift(running(), "rule", outcome));
    if (forgotten) {
      scene.nodes().forEach(node -> node.host().skewWallClock(Duration.ofDays(31).toMillis()));
      scene.world.runFor(3 * SECONDS);
    }
    assertEquals(forgotten, erasures().isEmpty());
    away.host().stop(true);
    away.host().disk().rollBack(old);
    check();
    scene.world.runFor(200 * MILLIS);
    rig.audit().checkHealed();
  }

  private static void setClock(Member node, int daysAhead) {
    node.host().skewWallClock(Duration.ofDays(daysAhead).toMillis());
  }

  @ParameterizedTest
  @CsvSource({"3, 40", "3, -40", "1, 40", "1, -40"})
  void oneWrongClockForgetsNothing(int nodes, int daysAhead) {
    start(1, Scene.oneTile(), nodes);
    Member leader = rig.health().inLedger("leader").getFirst();
    setClock(leader, Math.min(0, daysAhead));
    scene.world.runFor(SECONDS);
    correct();
    setClock(leader, Math.max(0, daysAhead));
    scene.world.runFor(5 * SECONDS);
    assertEquals(1, erasures().size());
  }

  @Test
  void anErasureThatEndedUnderUnsetClocksIsRememberedFromWhenTheyAreSet() {
    start(1, Scene.oneTile(), 3);
    scene.nodes().forEach(node -> setClock(node, -10_000));
    scene.world.runFor(SECONDS);
    erase("rule", CAR);
    rig.health().await(() -> feed.isDone("rule"), "it stays pending");
    rig.insist("a lifting", outcome -> feed.lift(running(), "rule", outcome));
    for (int daysAhead : List.of(0, 29, 31)) {
      scene.nodes().forEach(node -> setClock(node, daysAhead));
      scene.world.runFor(3 * SECONDS);
      assertEquals(daysAhead > 30, erasures().isEmpty());
    }
  }

  @Test
  void anErasureIsRememberedForAMonthAfterItsLifting() {
    start(1, Scene.oneTile(), 3);
    erase("rule", CAR);
    feedUntilDone("rule");
    for (int daysAhead : List.of(31, 60, 62)) {
      scene.nodes().forEach(node -> setClock(node, daysAhead));
      scene.world.runFor(3 * SECONDS);
      if (daysAhead < 62) {
        call(node -> node.lift(DATASET, "rule")).resultNow();
        scene.world.runFor(3 * SECONDS);
      }
      assertEquals(daysAhead == 62, erasures().isEmpty());
    }
  }

  @Test
  void aGatewayThatHearsOfALiftingOnlyOnceItIsForgottenDropsNoCorrection() {
    start(1, Scene.oneTile(), 7);
    erase("rule", CAR);
    erase("driver-0", DRIVER);
    feedUntilDone("driver-0");
    Member deaf = rig.health().inLedger("none").getFirst();
    Member leader = rig.health().inLedger("leader").getFirst();
    scene.world.runFor(SECONDS);
    scene.swallow(
        (to, message) -> to.equals(deaf.host()) && message instanceof LedgerMessage.Entries);
    rig.insist("a lifting", outcome -> feed.lift(leader, "rule", outcome));
    scene.nodes().forEach(node -> setClock(node, 31));
    scene.world.runFor(400 * MILLIS);
    Service service = leader.service().orElseThrow();
    assertEquals(1, call(_ -> service.datasets()).resultNow().erasures(DATASET).size());
    var rows = new RowsBuilder(1);
    rows.add("car1", scene.world.nowMillis(), 1_000, 1_000, 1);
    var write =
        deaf.service().orElseThrow().sentAfter(service.adminCut()).write(DATASET, rows.build());
    scene.world.runFor(50 * MILLIS);
    scene.swallow((_, _) -> false);
    assertEquals(0, call(_ -> write).resultNow().erased());
  }

  @Test
  void anOldErasureIsForgottenWhileAnotherIsPending() {
    start(1, Scene.oneTile(), 3);
    correct();
    var _ = call(Service::exportAll).resultNow();
    erase("driver-0", DRIVER);
    scene.nodes().forEach(node -> setClock(node, 31));
    scene.world.runFor(5 * SECONDS);
    assertEquals(
        List.of("driver-0 pending"),
        erasures().stream().map(one -> one.name() + " " + one.state()).toList());
  }

  /** No write keeps the buffer from being trimmed, and the node keeps its vote. */
  private Member stopOneOfThreeAtRest(long giveUpNanos) {
    start(
        1,
        Scene.oneTile()
            .with("giveUpNanos", giveUpNanos)
            .with("dropVoterNanos", 600 * SECONDS)
            .with("reserveBytes", 1L << 21),
        3);
    scene.awaitTrim();
    Member away = rig.health().inLedger("member").getFirst();
    rig.cluster().holdDown(away);
    away.host().crash();
    return away;
  }

  @Test
  void aNodeThatIsDownPutsOffDoneButNotTheDrop() {
    Member away = stopOneOfThreeAtRest(600 * SECONDS);
    erase("driver-0", DRIVER);
    scene.world.runFor(20 * SECONDS);
    assertTrue(erasures().getFirst().dropCut() > 0);
    assertFalse(feed.isDone("driver-0"));
    rig.cluster().release(away);
    feedUntilDone("driver-0");
    feed.searchFiles(away);
  }

  @Test
  void aNodeThatReturnsWithAFullDiskIsUnreadyUntilItHasErased() {
    Member away = stopOneOfThreeAtRest(2 * SECONDS);
    erase("driver-0", DRIVER);
    assertTrue(scene.world.runUntil(() -> feed.isDone("driver-0"), 60 * SECONDS));
    away.host().disk().fill(rig.cluster().settings().tuning().reserveBytes() / 2);
    rig.cluster().release(away);
    assertFalse(scene.world.runUntil(away::isReady, 30 * SECONDS));
    assertTrue(away.waitsWith("erased readings"));
    away.host().disk().makeRoom();
    assertTrue(scene.world.runUntil(away::isReady, 30 * SECONDS));
    feed.searchFiles(away);
  }

  @Test
  void erasuresInARowLeaveTimeForWrites() {
    start(1, Scene.oneTile(), 3);
    scene.nodes().forEach(node -> node.host().setSyncNanos(5 * MILLIS));
    Service admin = rig.health().inLedger("leader").getFirst().service().orElseThrow();
    Service gateway = rig.health().inLedger("member").getFirst().service().orElseThrow();
    CompletableFuture<?> erasure = CompletableFuture.completedFuture(0);
    int made = 0;
    for (int row = 0; row < 10; row++) {
      var rows = new RowsBuilder(1);
      rows.add("car", scene.world.nowMillis(), row, row, 1);
      CompletableFuture<?> write = gateway.write("d", rows.build());
      for (long end = scene.world.nowNanos() + SECONDS; !write.isDone(); ) {
        assertTrue(scene.world.nowNanos() < end, "the write still waits");
        if (erasure.isDone()) {
          var rule = ErasureRule.of(List.of(Box.ALL.during(0, 1)), 0, 0, List.of("s" + made));
          erasure = Client.naming(admin).erase(DATASET, "e" + made++, rule);
        }
        CompletableFuture<?> running = erasure;
        scene.world.runUntil(() -> running.isDone() || write.isDone(), 10 * MILLIS);
      }
      write.resultNow();
    }
    assertTrue(erasures().size() > 10);
  }

  @Test
  void anOpenExportKeepsItsReadingsAndPutsOffDoneButNotTheDrop() {
    start(1, Scene.oneTile(), 3);
    Export export = call(Service::exportAll).resultNow();
    erase("rule", CAR);
    scene.world.runFor(15 * SECONDS);
    assertTrue(erasures().getFirst().dropCut() > 0);
    assertFalse(feed.isDone("rule"));
    var found = new HashSet<Reading>();
    for (var page = call(_ -> export.next()).resultNow();
        page.isPresent();
        page = call(_ -> export.next()).resultNow()) {
      add(page.get(), found);
    }
    assertTrue(found.containsAll(first));
    running().host().run(export::close);
    feedUntilDone("rule");
    check();
  }

  private static void add(Export.Page page, Set<Reading> into) {
    IntStream.range(0, page.rows().size())
        .forEach(row -> into.add(ExportSeen.readingOf(page.rows(), row)));
  }

  @Test
  void aFullDiskKeepsItPendingAndTheStatusSaysSoAfterADay() {
    start(1, Scene.oneTile(), 3);
    scene.awaitTrim();
    Member full = scene.nodes().getLast();
    full.host().disk().fill(rig.cluster().settings().tuning().reserveBytes() / 2);
    scene.world.runFor(2 * SECONDS);
    erase("rule", CAR);
    scene.nodes().forEach(node -> node.host().skewWallClock(Duration.ofHours(25).toMillis()));
    rig.health().await(() -> rig.health().warns("It waits for " + full.name()), "no warning");
    assertEquals(Reason.INVALID, refusal(node -> node.lift(DATASET, "rule")));
    full.host().disk().makeRoom();
    feedUntilDone("rule");
    check();
  }

  @Test
  void commandsThatCannotRunChangeNothing() {
    start(1, Scene.oneTile(), 3);
    Function<Integer, ErasureRule> rule =
        number -> ErasureRule.of(List.of(Box.ALL.during(0, 1 + number)), 0, 0, List.of());
    assertEquals(Reason.ADMIN_CUT_REQUIRED, refusal(n -> n.erase(DATASET, "a", rule.apply(0))));
    assertEquals(Reason.NOT_FOUND, refusal(n -> Client.naming(n).erase("no", "a", rule.apply(0))));
    assertEquals(Reason.NOT_FOUND, refusal(node -> node.lift(DATASET, "a")));
    for (int i = 0; i < Erasure.MOST_OF_ALL_SENSORS; i++) {
      int number = i;
      call(node -> Client.naming(node).erase(DATASET, "e" + number, rule.apply(number)))
          .resultNow();
    }
    assertEquals(
        Reason.INVALID, refusal(n -> Client.naming(n).erase(DATASET, "e0", rule.apply(1))));
    assertEquals(
        Reason.TOO_LARGE, refusal(n -> Client.naming(n).erase(DATASET, "a", rule.apply(1))));
    assertEquals(Erasure.MOST_OF_ALL_SENSORS, erasures().size());
    call(node -> Client.naming(node).delete(DATASET)).resultNow();
    call(node -> node.create(DATASET)).resultNow();
    assertEquals(List.of(), erasures());
  }

  @Test
  void aClusterTakesNoMoreSensorsThanItsLimit() {
    start(1, Scene.oneTile(), 1);
    List<String> ids = IntStream.range(0, Erasure.MOST_SENSORS).mapToObj(at -> "s" + at).toList();
    List<Box> early = List.of(Box.ALL.during(0, 1));
    var full = ErasureRule.of(early, 0, 0, ids);
    int most = Erasure.MOST_SENSORS_IN_A_CLUSTER / ids.size();
    for (int i = 0; i < most; i++) {
      String name = "e" + i;
      call(node -> Client.naming(node).erase(DATASET, name, full)).resultNow();
    }
    var one = ErasureRule.of(early, 0, 0, List.of("one more"));
    assertEquals(Reason.TOO_LARGE, refusal(node -> Client.naming(node).erase(DATASET, "a", one)));
    assertEquals(most, erasures().size());
  }

  @Test
  void aNodeThatWasAwayHasErasedByTheTimeItIsReady() {
    start(1, Scene.oneTile().with("giveUpNanos", 2 * SECONDS), 3);
    scene.awaitTrim();
    write(first);
    Member away = scene.nodes().getLast();
    rig.cluster().holdDown(away);
    away.host().losePower();
    erase("driver-0", DRIVER);
    feedUntilDone("driver-0");
    rig.cluster().release(away);
    assertTrue(scene.world.runUntil(away::isReady, 60 * SECONDS));
    feed.searchFiles(away);
    check();
  }

  private Set<Reading> recovered() {
    var folders = new TreeMap<String, Disk>();
    scene.nodes().forEach(node -> folders.put(node.name(), node.host().disk().durable()));
    var owners = new TreeMap<String, NodeId>();
    scene.nodes().forEach(node -> owners.put(node.name(), node.host().id()));
    var found = new HashSet<Reading>();
    new Salvage(folders, owners).read(page -> add(page, found), _ -> {});
    found.retainAll(first);
    return found;
  }

  @Test
  void recoverLeavesOutWhatIsErasedAndKeepsCorrections() {
    start(1, Scene.oneTile().with("giveUpNanos", 2 * SECONDS), 3);
    scene.awaitTrim();
    // This node keeps the readings in a tile, and again in its buffer.
    write(first);
    Member away = scene.nodes().getLast();
    rig.cluster().holdDown(away);
    away.host().losePower();
    var expected = new HashSet<>(first);
    erase("driver-0", DRIVER);
    assertTrue(expected.removeIf(DRIVER::matches));
    assertEquals(expected, recovered());
    correct();
    assertTrue(
        expected.removeIf(one -> CAR.matches(one) && first.indexOf(one) >= first.size() / 2));
    assertEquals(expected, recovered());
    // Until only the tiles have the corrections.
    for (int i = 0; i < 40; i++) {
      write(feed.newReadings(20));
      scene.world.runFor(250 * MILLIS);
    }
    assertEquals(expected, recovered());
  }

  /** The chunks after a missing one count at the acceptance, and so may the drop. */
  @Test
  void anAcceptedLossAtAnyStageBringsNothingBack() {
    int movedDrops = 0;
    for (int seed = 0; seed < 12; seed++) {
      start(seed, Scene.oneTile().with("giveUpNanos", 3 * SECONDS), 7);
      scene.awaitTrim();
      if (seed % 4 > 0) {
        erase("rule", CAR);
        scene.world.runFor(scene.world.random().nextLong(600 * MILLIS));
      }
      long lostCut = loseAWrite();
      feed.write(running(), first, true, Outcome.IGNORE);
      feed.write(running(), feed.newReadings(20), true, Outcome.IGNORE);
      erase("rule", CAR);
      rig.health().await(() -> rig.health().warns("gridfold accept-loss"), "no loss shows");
      scene.world.runFor(6 * SECONDS);
      movedDrops += erasures().getFirst().dropCut() > lostCut ? 1 : 0;
      long id = call(Service::loss).resultNow().id();
      call(node -> Client.naming(node).acceptLoss(id)).resultNow();
      feedUntilDone("rule");
      check();
    }
    assertTrue(movedDrops > 0);
  }

  /** Only two nodes see its rows, and both are lost. Gives its cut. */
  private long loseAWrite() {
    var two = new TreeSet<String>();
    scene.swallow((to, message) ->
        switch (message) {
          case IntakeMessage.StoreChunk _ ->
              !(two.contains(to.id().name()) || (two.size() < 2 && two.add(to.id().name())));
          case IntakeMessage.FetchedChunks _, MergeMessage.Slices _ -> true;
          default -> false;
        });
    write(feed.newReadings(5));
    ErasureOracle.Write lost = feed.oracle.lastWrite();
    long cut = lost.reply.cut();
    lost.reply = null;
    lost.refused = true;
    two.forEach(name -> rig.cluster().remove(scene.node(name)));
    scene.swallow((_, _) -> false);
    return cut;
  }
}
