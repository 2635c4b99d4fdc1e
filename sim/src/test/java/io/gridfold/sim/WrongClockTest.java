package io.gridfold.sim;

import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.admission.Flow;
import io.gridfold.api.Refusal;
import io.gridfold.intake.IntakeMessage.Append;
import io.gridfold.ledger.LedgerMessage.TimedCut;
import io.gridfold.reading.Box;
import io.gridfold.reading.Buckets;
import io.gridfold.sim.client.Rig;
import io.gridfold.sim.cluster.Member;
import io.gridfold.sim.cluster.Settings;
import io.gridfold.sim.world.World;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

class WrongClockTest {
  private static final long YEAR = 365 * 86_400_000L;

  @ParameterizedTest
  @CsvSource({"leader, 1", "member, 1", "member, -1", "none, 1", "none, -1"})
  void aNodeWithAWrongClockGoesByTheClusters(String role, int years) {
    Rig rig = start(Settings.tiny().with("fanOut", 3), 9);
    Member wrong = rig.health().inLedger(role).getFirst();
    wrong.host().skewWallClock(years * YEAR);
    assertAllShow(rig, 0, 3);

    wrong.host().crash();
    assertTrue(rig.world().runUntil(() -> isReadyAndNeverWrong(rig, wrong), 20 * SECONDS));
    assertAllShow(rig, 0, 3);
  }

  @Test
  void currentReadingsAreLiveAtAGatewayWhoseClockIsAhead() {
    var scene = new Scene(1, Scene.oneTile(), 3);
    Member wrong = scene.nodes().getFirst();
    wrong.host().skewWallClock(YEAR);
    scene.world.runFor(2 * SECONDS);
    Set<Flow.Urgency> urgencies = watchUrgencies(scene);
    scene.write(wrong, scene.newReadings(1));
    assertEquals(Set.of(Flow.Urgency.LIVE), urgencies);
  }

  /** A node that has yet to hear the cluster's time refuses to tell any. */
  private static boolean isReadyAndNeverWrong(Rig rig, Member node) {
    try {
      node.service()
          .map(service -> service.now().toEpochMilli() - rig.world().nowMillis())
          .ifPresent(offMillis -> assertTrue(Math.abs(offMillis) < 1_000, offMillis + " ms"));
      return node.isReady();
    } catch (Refusal starting) {
      assertEquals(Refusal.Reason.UNAVAILABLE, starting.reason());
      return false;
    }
  }

  @Test
  void aNodeKeepsTheClustersTimeWhileTheMembersRestartOneByOne() {
    Rig rig = start(Settings.tiny(), 4);
    Member wrong = rig.health().inLedger("none").getFirst();
    List<Member> members = rig.health().inLedger("leader", "member");
    wrong.host().skewWallClock(YEAR);
    for (Member alone : members) {
      members.forEach(rig.cluster()::holdDown);
      members.forEach(member -> member.host().crash());
      rig.cluster().release(alone);
      assertFalse(
          rig.world()
              .runUntil(() -> isReadyAndNeverWrong(rig, wrong) && alone.isReady(), 8 * SECONDS));
    }
  }

  @Test
  void twoClocksThatAreWrongInDifferentWaysMisleadNobody() {
    Rig rig = start(Settings.tiny(), 4);
    List<Member> wrong = rig.health().inLedger("member");
    wrong.getFirst().host().skewWallClock(YEAR);
    wrong.getLast().host().skewWallClock(2 * YEAR);
    assertAllShow(rig, 0, 5);
  }

  @Test
  void oneOfAPairWithAWrongClockGoesByTheOthers() {
    Rig rig = start(Settings.tiny(), 3);
    rig.cluster().remove(rig.health().inLedger("member").getFirst());
    rig.health().awaitPair(rig.world().nowNanos());
    for (Member wrong : rig.cluster().members()) {
      wrong.host().skewWallClock(YEAR);
      assertAllShow(rig, 0, 3);
      wrong.host().crash();
      assertTrue(rig.world().runUntil(wrong::isReady, 30 * SECONDS));
      assertAllShow(rig, 0, 3);
      wrong.host().skewWallClock(0);
      assertAllShow(rig, 0, 3);
    }
  }

  @ParameterizedTest
  @CsvSource({"3600000, true", "-3600000, true", "-1798761600000, false"})
  void alsoAfterBothHaveRestarted(long skewMillis, boolean knownBefore) {
    Rig rig = start(Settings.tiny(), 3);
    rig.cluster().remove(rig.health().inLedger("member").getFirst());
    rig.health().awaitPair(rig.world().nowNanos());
    List<Member> pair = List.copyOf(rig.cluster().members());
    for (Member wrong : pair) {
      wrong.host().skewWallClock(skewMillis);
      rig.world().runFor(knownBefore ? 3 * SECONDS : 0);
      pair.forEach(node -> node.host().losePower());
      assertTrue(rig.world().runUntil(() -> isReadyAndNeverWrong(rig, wrong), 30 * SECONDS));
      assertTrue(rig.world().runUntil(() -> pair.stream().allMatch(Member::isReady), 30 * SECONDS));
      assertAllShow(rig, 0, 3);
      wrong.host().skewWallClock(0);
      assertAllShow(rig, 0, 3);
    }
  }

  /** The two see the same as after an hour's outage in which the other's clock stood still. */
  @ParameterizedTest
  @CsvSource({"3600000", "-172800000"})
  void aPairTellsNoTimeIfOneClockWentWrongWhileBothWereDown(long skewMillis) {
    var scene = new Scene(start(Settings.tiny(), 3));
    Rig rig = scene.rig;
    rig.cluster().remove(rig.health().inLedger("member").getFirst());
    rig.health().awaitPair(rig.world().nowNanos());
    List<Member> pair = List.copyOf(rig.cluster().members());
    pair.forEach(node -> node.host().losePower());
    pair.getFirst().host().skewWallClock(skewMillis);
    assertTrue(
        rig.world()
            .runUntil(
                () -> {
                  pair.forEach(node -> isReadyAndNeverWrong(rig, node));
                  return pair.stream().allMatch(Member::isReady);
                },
                30 * SECONDS));
    assertServeWithoutATime(scene);

    pair.getFirst().host().skewWallClock(0);
    rig.world().runFor(2 * SECONDS);
    assertAllShow(rig, 0, 3);
  }

  static LongStream seeds() {
    return LongStream.rangeClosed(1, 20);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void norDoesAnyNodeWhileTheMembersClocksHaveDriftedApart(long seed) {
    var scene = new Scene(start(seed, Settings.tiny(), 5));
    List<Member> drifting = scene.rig.health().inLedger("member");
    for (int i = 0; i < drifting.size(); i++) {
      for (int step = 0; step < 50 * (i + 1); step++) {
        drifting.get(i).host().pause();
        scene.world.runFor(SECONDS / 10);
        drifting.get(i).host().hideFromMonotonicClock(SECONDS / 10);
        drifting.get(i).host().skewWallClock(-100L * (step + 1));
        drifting.get(i).host().resume();
        scene.world.runFor(SECONDS / 10);
      }
    }
    scene.world.runFor(3 * SECONDS);
    assertServeWithoutATime(scene);

    drifting.subList(0, 2).forEach(member -> member.host().skewWallClock(0));
    scene.world.runFor(3 * SECONDS);
    assertAllShow(scene.rig, 0, 3);
  }

  @ParameterizedTest
  @CsvSource({"1", "2", "3", "4", "5", "6"})
  void twoClocksThatHaveLostTheTimeGoByTheRightOne(int seed) {
    Rig rig = Rig.start(new World(seed), Settings.tiny(), 3, 3);
    rig.health().await();
    List<Member> all = List.copyOf(rig.cluster().members());
    all.forEach(node -> node.host().losePower());
    all.get(0).host().skewWallClock(-World.EPOCH_MILLIS);
    all.get(1).host().skewWallClock(-World.EPOCH_MILLIS + 30_000L * (seed % 3));
    assertTrue(rig.world().runUntil(() -> areReadyAndNeverWrong(rig, all), 30 * SECONDS));
    rig.world().runFor(SECONDS);
    assertAllShow(rig, 0, 3);
  }

  @Test
  void aTimeThatOutvotedTheRightClockEndsWithItsMajority() {
    var scene = new Scene(start(Settings.tiny(), 3));
    List<Member> wrong = scene.rig.health().inLedger("member");
    wrong.forEach(node -> node.host().skewWallClock(-3_600_000));
    scene.world.runFor(3 * SECONDS);
    wrong.getFirst().host().skewWallClock(-7_200_000);
    scene.world.runFor(3 * SECONDS);
    assertServeWithoutATime(scene);
  }

  @Test
  void aTimeThatRoundsNoLongerTellIsForgotten() {
    Rig rig = start(Settings.tiny(), 3);
    rig.world()
        .network()
        .setWrapper((_, message) -> message instanceof TimedCut timed ? timed.tell() : message);
    rig.cluster().members().forEach(node -> node.host().skewWallClock(-3_600_000));
    rig.world().runFor(3 * SECONDS);
    assertAllShow(rig, -3_600_000, 1);
  }

  /** What it last heard of the third's clock stood still with its own. */
  @Test
  void aFrozenMemberThatReachesOnlyOneOtherAnswersForNoOldNow() {
    var scene = new Scene(start(Settings.tiny(), 3));
    scene.write(scene.rig.anyNode(), scene.newReadings(1));
    List<Member> apart = scene.rig.health().inLedger("member");
    var hosts = apart.stream().map(Member::host).toList();
    scene
        .world
        .network()
        .setFilter(
            (from, to, _) -> from.equals(to) || !hosts.contains(from) || !hosts.contains(to));
    freeze(scene.rig, apart.subList(0, 1), true);
    var offMillis = new ArrayList<Long>();
    for (int look = 0; look < 100; look++, scene.world.runFor(SECONDS / 10)) {
      scene.nodes().forEach(node -> askForNow(scene, node, offMillis::add));
    }
    assertFalse(offMillis.isEmpty());
    assertEquals(List.of(), offMillis.stream().filter(off -> Math.abs(off) > 1_000).toList());
  }

  @Test
  void aNodeKeepsTheTimeAsItBecomesAMember() {
    Rig rig = start(Settings.tiny(), 4);
    Member next = rig.health().inLedger("none").getFirst();
    next.host().skewWallClock(-YEAR);
    rig.world().runFor(2 * SECONDS);
    rig.cluster().remove(rig.health().inLedger("member").getFirst());
    var service = next.service().orElseThrow();
    assertFalse(
        rig.world()
            .runUntil(
                () -> Math.abs(service.now().toEpochMilli() - rig.world().nowMillis()) > 1_000,
                30 * SECONDS));
    assertTrue(rig.health().inLedger("leader", "member").contains(next));
  }

  @Test
  void aNodeThatKnowsNoSetClockCallsNoReadingEarly() {
    Rig rig = start(Settings.tiny(), 1);
    rig.anyNode().host().skewWallClock(-World.EPOCH_MILLIS);
    rig.world().runFor(SECONDS);
    var service = rig.anyNode().service().orElseThrow();
    assertThrows(Refusal.class, service::now);
    assertEquals(
        Refusal.Reason.UNAVAILABLE, assertThrows(Refusal.class, service::latestNow).reason());
  }

  @Test
  void oneOfAPairDoesNotTakeTheOthersWrongTimeWhenItRestarts() {
    var scene = new Scene(start(Settings.tiny(), 3));
    Rig rig = scene.rig;
    rig.cluster().remove(rig.health().inLedger("member").getFirst());
    rig.health().awaitPair(rig.world().nowNanos());
    List<Member> pair = List.copyOf(rig.cluster().members());
    freeze(rig, List.of(pair.getFirst()), true);
    rig.world().runFor(3 * SECONDS);
    pair.getLast().host().crash();
    assertFalse(rig.world().runUntil(() -> areReadyAndNeverWrong(rig, pair), 20 * SECONDS));
    assertServeWithoutATime(scene);
  }

  @ParameterizedTest
  @CsvSource({"3, true", "3, false", "9, true", "9, false"})
  void aMachineThatWasFrozenAnswersForNoOldNow(int nodes, boolean withItsWallClock) {
    var scene = new Scene(start(Settings.tiny().with("fanOut", 3), nodes));
    scene.write(scene.rig.anyNode(), scene.newReadings(1));
    var frozen = new ArrayList<>(scene.rig.health().inLedger("none"));
    frozen.add(scene.rig.health().inLedger("member").getFirst());
    freeze(scene.rig, frozen, withItsWallClock);
    var offMillis = new ArrayList<Long>();
    for (int look = 0; look < 300; look++, scene.world.runFor(SECONDS / 100)) {
      frozen.forEach(node -> askForNow(scene, node, offMillis::add));
    }
    assertFalse(offMillis.isEmpty());
    assertEquals(List.of(), offMillis.stream().filter(off -> Math.abs(off) > 1_000).toList());
    assertAllShow(scene.rig, 0, 1);
  }

  /** As a front end does. It says how far off the time was, for a query that is answered. */
  private static void askForNow(Scene scene, Member node, LongConsumer answered) {
    var service = node.service().orElseThrow();
    long askedAtNanos = scene.world.nowNanos();
    var _ =
        CompletableFuture.completedFuture(service)
            .thenApply(_ -> service.now().toEpochMilli() - scene.world.nowMillis())
            .thenAcceptBoth(
                service.aggregate(scene.dataset.name(), List.of(Buckets.of(Box.ALL))),
                (offMillis, _) -> {
                  service.confirmNow(scene.world.nowNanos() - askedAtNanos);
                  answered.accept(offMillis);
                });
  }

  private static void freeze(Rig rig, List<Member> nodes, boolean withWallClocks) {
    nodes.forEach(node -> node.host().pause());
    rig.world().runFor(4 * SECONDS);
    for (Member node : nodes) {
      node.host().hideFromMonotonicClock(4 * SECONDS);
      node.host().skewWallClock(withWallClocks ? -4_000 : 0);
      node.host().resume();
    }
  }

  private static boolean areReadyAndNeverWrong(Rig rig, List<Member> nodes) {
    return nodes.stream().filter(node -> isReadyAndNeverWrong(rig, node)).count() == nodes.size();
  }

  private static void assertServeWithoutATime(Scene scene) {
    Set<Flow.Urgency> urgencies = watchUrgencies(scene);
    for (int look = 0; look < 30; look++) {
      for (Member node : scene.nodes()) {
        var service = node.service().orElseThrow();
        Refusal refusal = assertThrows(Refusal.class, service::now);
        assertEquals(Refusal.Reason.UNAVAILABLE, refusal.reason());
        assertTrue(refusal.getMessage().contains("clocks"), refusal::getMessage);
        assertTrue(service.latestNow().toEpochMilli() > scene.world.nowMillis() - 1_000);
      }
      scene.world.runFor(SECONDS / 10);
    }
    for (Member node : scene.nodes()) {
      scene.write(node, scene.newReadings(1));
      scene.ask(node);
    }
    assertEquals(Set.of(Flow.Urgency.LIVE), urgencies);
  }

  private static Set<Flow.Urgency> watchUrgencies(Scene scene) {
    var urgencies = new HashSet<Flow.Urgency>();
    scene.swallow((_, message) -> {
      if (message instanceof Append append) {
        urgencies.add(append.flow().urgency());
      }
      return false;
    });
    return urgencies;
  }

  @Test
  void theStatusOfAPairDoesNotBlameTheRightClock() {
    Rig rig = start(Settings.tiny(), 3);
    rig.cluster().remove(rig.health().inLedger("member").getFirst());
    rig.health().awaitPair(rig.world().nowNanos());
    rig.anyNode().host().skewWallClock(3_605_000);
    rig.world().runFor(5 * SECONDS);
    assertFalse(rig.health().warns("behind the cluster's"));
    assertTrue(rig.health().warns("seconds apart"));
  }

  @ParameterizedTest
  @CsvSource({"1", "3", "5"})
  void allNodesFollowWhenAllClocksAreSet(int nodes) {
    Rig rig = start(Settings.tiny(), nodes);
    rig.cluster().members().forEach(node -> node.host().skewWallClock(YEAR));
    rig.world().runFor(2 * SECONDS);
    assertAllShow(rig, YEAR, 1);
  }

  private static Rig start(Settings settings, int nodes) {
    return start(1, settings, nodes);
  }

  private static Rig start(long seed, Settings settings, int nodes) {
    Rig rig = Rig.start(new World(seed), settings, nodes, nodes);
    rig.health().await();
    rig.world().runFor(2 * SECONDS);
    return rig;
  }

  private static void assertAllShow(Rig rig, long aheadMillis, int seconds) {
    for (int look = 0; look < 10 * seconds; look++) {
      for (Member node : rig.cluster().members()) {
        long shown = node.service().orElseThrow().now().toEpochMilli();
        long offMillis = shown - rig.world().nowMillis() - aheadMillis;
        assertTrue(Math.abs(offMillis) < 1_000, node + " is off by " + offMillis);
      }
      rig.world().runFor(SECONDS / 10);
    }
  }

  @Test
  void theStatusNamesTheNodeWhoseClockIsOff() {
    var world = new World(1);
    Rig rig = Rig.start(world, Settings.tiny(), 4, 4);
    rig.health().await();
    assertEquals(List.of(), rig.health().latest().orElseThrow().warnings());
    Member slow = rig.cluster().members().getLast();
    slow.host().skewWallClock(-3_605_000);
    world.runFor(5 * SECONDS);
    List<String> warnings = rig.health().latest().orElseThrow().warnings();
    assertEquals(1, warnings.size(), warnings::toString);
    assertTrue(
        warnings
            .getFirst()
            .matches("The clock of node " + slow.name() + " is 360\\d seconds behind.*"),
        warnings::toString);
  }
}
