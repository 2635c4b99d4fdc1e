package io.gridfold.sim;

import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.api.CertificateWarnings;
import io.gridfold.api.Refusal;
import io.gridfold.intake.IntakeMessage;
import io.gridfold.sim.cluster.Member;
import io.gridfold.sim.cluster.Settings;
import io.gridfold.sim.world.SimDisk;
import io.gridfold.tile.TileMessage;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An operator stops a node only when the cluster allows it, and then may even empty its disk. */
class MayStopTest {
  private Scene scene;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void neitherOfAPairMayStopUntilADamagedFileIsMendedAndAThirdIsBack(boolean bothRestart) {
    startWithSlowCopies();
    Member damaged = scene.nodes().get(0);
    Member emptied = scene.nodes().get(1);
    Member third = scene.nodes().get(2);
    stop(third);
    scene.rig.health().awaitPair(scene.world.nowNanos());

    restartDamaged(damaged);
    if (bothRestart) {
      emptied.host().crash();
    }
    assertTrue(scene.world.runUntil(damaged::isReady, 30 * SECONDS));
    assertSays("no majority", damaged, emptied);
    scene.rig.cluster().release(third);
    emptyOnceAllowed(damaged, emptied, third);
  }

  @Test
  void norOneOfThreeWhileAnotherHasYetToCheckItsFiles() {
    startWithSlowCopies();
    Member damaged = scene.nodes().get(0);
    restartDamaged(damaged);
    assertTrue(scene.world.runUntil(damaged::isReady, 30 * SECONDS));
    assertSays("two checked copies", damaged, scene.nodes().get(1));
    emptyOnceAllowed(damaged, scene.nodes().get(1), scene.nodes().get(2));
  }

  @Test
  void norJustAfterAnotherHasStopped() {
    scene = new Scene(1, Scene.oneTile(), 7);
    List<Member> others = scene.rig.health().inLedger("none");
    Member asked = others.getFirst();
    scene.write(asked, scene.newReadings(20));
    awaitLeave(asked, others.getLast());
    Member gone = scene.rig.health().inLedger("member").getFirst();
    stop(gone);
    assertSays(gone.name() + " does not answer", asked, others.getLast());
    String turn =
        "It is the turn of node %s, which has 30 seconds to stop after each yes."
            .formatted(others.getLast().name());
    assertEquals(List.of(turn), ask(asked, gone.name()).resultNow());
    awaitLeave(asked, gone);
    awaitLeave(asked, others.getLast());
  }

  @Test
  void norWhileANodeThatHoldsNothingIsDown() {
    scene = new Scene(1, Scene.oneTile().with("giveUpNanos", 60 * SECONDS), 3);
    Member asked = scene.nodes().getFirst();
    scene.write(asked, scene.newReadings(20));
    Member idle = scene.rig.cluster().join("m3", List.of(asked.host().id()));
    scene.rig.health().await();
    awaitLeave(asked, asked);
    stop(idle);
    assertSays(idle.name() + " does not answer", asked, asked);
    awaitLeave(asked, asked);
  }

  @Test
  void norWhileAnotherLacksAChunkThatWasJustAcknowledged() {
    scene = new Scene(1, Scene.oneTile().with("checkpointNanos", 600 * SECONDS), 3);
    scene.write(scene.rig.anyNode(), scene.newReadings(1));
    for (Member lacking : scene.nodes()) {
      Member leaver =
          scene.nodes().stream().filter(node -> !node.equals(lacking)).findAny().orElseThrow();
      awaitLeave(leaver, leaver);
      scene.swallow((to, message) ->
          to.equals(lacking.host())
              && (message instanceof IntakeMessage.StoreChunk
                  || message instanceof IntakeMessage.FetchedChunks));
      scene.write(leaver, scene.newReadings(1));
      assertSays("intake buffer", leaver, leaver);
      scene.swallow((_, _) -> false);
    }
  }

  @Test
  void norTheOnlyMemberThatBothOthersReach() {
    scene = new Scene(1, Scene.oneTile(), 3);
    Member bridge = scene.rig.health().inLedger("leader").getFirst();
    List<Member> apart = scene.rig.health().inLedger("member");
    var one = List.of(apart.getFirst().host());
    var other = List.of(apart.getLast().host());
    scene.write(bridge, scene.newReadings(20));
    scene.world.network().block(one, other);
    scene.world.network().block(other, one);
    scene.world.runFor(10 * SECONDS);
    assertSays("would reach no majority", bridge, bridge);
    awaitLeave(bridge, apart.getFirst());
    scene.world.network().heal();
    awaitLeave(bridge, bridge);
  }

  @Test
  void norOneOfThreeWhileAnothersDiskStandsStill() {
    scene = new Scene(1, Scene.oneTile(), 3);
    Member asked = scene.rig.health().inLedger("leader").getFirst();
    List<Member> members = scene.rig.health().inLedger("member");
    scene.write(asked, scene.newReadings(20));
    awaitLeave(asked, members.getLast());
    members.getFirst().host().hangOneDiskCall();
    scene.world.runFor(40 * SECONDS);
    assertSays("stands still", asked, members.getLast());
    awaitLeave(asked, members.getFirst());
  }

  @Test
  void norWhileAnothersCertificateHasEnded() {
    scene = new Scene(1, Scene.oneTile(), 3);
    Member asked = scene.nodes().getFirst();
    Member ended = scene.nodes().getLast();
    ended.prepareWith(
        node -> node.setWarnings(List.of(CertificateWarnings.ended(ended.name(), Instant.EPOCH))));
    ended.host().crash();
    scene.world.runFor(10 * SECONDS);
    assertSays(ended.name() + " has a certificate", asked, asked);
    awaitLeave(asked, ended);
  }

  /** The third machine is gone for good, and the script goes by readiness alone. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whenBothOfAPairAreReadyEitherDiskMayGo(boolean bothRestart) {
    startWithSlowCopies();
    Member damaged = scene.nodes().get(0);
    Member emptied = scene.nodes().get(1);
    stop(scene.nodes().get(2));
    scene.rig.health().awaitPair(scene.world.nowNanos());
    restartDamaged(damaged);
    if (bothRestart) {
      emptied.host().crash();
    }
    assertTrue(scene.world.runUntil(() -> damaged.isReady() && emptied.isReady(), 120 * SECONDS));
    empty(emptied);
    scene.world.runFor(60 * SECONDS);
    scene.export(emptied);
    scene.rig.history().check();
  }

  @Test
  void whenOneOfARestartedPairIsReadyTheOthersDiskMayGo() {
    emptyTheLaterStartOfAPair(1, false);
  }

  /** Both are ready only for a moment, and only on some seeds. */
  @Test
  void orWhenBothAreThoughTheDamagedOneStartedFirst() {
    for (int seed = 1; seed <= 30; seed++) {
      emptyTheLaterStartOfAPair(seed, true);
    }
  }

  /** The third is up, but has an empty disk and gets no copy. */
  @Test
  void aNodeThatLacksTheTileCountsAsNoCopy() {
    startWithSlowCopies();
    Member damaged = scene.nodes().get(0);
    Member emptied = scene.nodes().get(1);
    Member third = scene.nodes().get(2);
    scene.swallow(
        (to, message) -> to.equals(third.host()) && message instanceof TileMessage.CopyOffer);
    empty(third);
    scene.world.runFor(10 * SECONDS);
    restartDamaged(damaged);
    assertTrue(scene.world.runUntil(damaged::isReady, 120 * SECONDS));
    empty(emptied);
    scene.world.runFor(60 * SECONDS);
    scene.export(emptied);
    scene.rig.history().check();
  }

  @Test
  void theLossOfOneOfThreeThatAreCheckingLeavesTheOthersReady() {
    scene =
        new Scene(
            1,
            Scene.oneTile().with("copyBytesPerSecond", 1L << 8).with("scrubNanos", 3_600 * SECONDS),
            3);
    scene.write(scene.rig.anyNode(), scene.newReadings(800));
    scene.awaitTrim();
    scene.nodes().forEach(node -> node.host().crash());
    assertTrue(
        scene.world.runUntil(() -> scene.nodes().stream().allMatch(Member::isReady), 10 * SECONDS));
    stop(scene.nodes().getLast());
    assertFalse(
        scene.world.runUntil(
            () ->
                !scene.nodes().subList(0, 2).stream().allMatch(Member::isReady)
                    && scene.rig.health().shows(scene.nodes().getLast(), "down"),
            5 * SECONDS));
    assertTrue(scene.rig.health().warns("still checking their files"));
  }

  private void emptyTheLaterStartOfAPair(long seed, boolean awaitsBoth) {
    startWithSlowCopies(seed);
    Member damaged = scene.nodes().get(0);
    Member emptied = scene.nodes().get(1);
    stop(scene.nodes().get(2));
    scene.rig.health().awaitPair(scene.world.nowNanos());
    restartDamaged(damaged);
    emptied.host().crash();
    assertTrue(scene.world.runUntil(() -> damaged.isReady() || emptied.isReady(), 30 * SECONDS));
    if (emptied.isReady()) {
      // The sound one must be the later start.
      emptied.host().crash();
    }
    assertTrue(
        scene.world.runUntil(
            () -> damaged.isReady() && (!awaitsBoth || emptied.isReady()), 120 * SECONDS));
    empty(emptied);
    scene.world.runFor(120 * SECONDS);
    var outcomes = new ArrayList<Boolean>();
    scene.rig.client().exportAll(emptied, outcomes::add);
    scene.world.runFor(60 * SECONDS);
    assertEquals(List.of(true), outcomes, "no sound copy is left");
    scene.rig.history().check();
  }

  @Test
  void norTwoThatAreAskedAboutAtOnce() {
    scene = new Scene(1, Scene.oneTile(), 3);
    Member one = scene.nodes().getFirst();
    Member other = scene.nodes().getLast();
    scene.write(one, scene.newReadings(20));
    awaitLeave(one, one);
    var first = one.service().orElseThrow().obstaclesToStopping(one.name());
    var second = ask(other, other.name());
    assertTrue(scene.world.runUntil(first::isDone, 5 * SECONDS));
    assertTrue(!first.resultNow().isEmpty() || !second.resultNow().isEmpty(), "both may stop");
  }

  @Test
  void aYesOutlivesItsLeaderAndEndsWithTheRestart() {
    scene = new Scene(1, Scene.oneTile(), 3);
    Member leader = scene.rig.health().inLedger("leader").getFirst();
    Member one = scene.rig.health().inLedger("member").getFirst();
    Member other = scene.rig.health().inLedger("member").getLast();
    awaitLeave(one, one);
    leader.host().crash();
    scene.world.runFor(8 * SECONDS);
    assertSays("the turn of node " + one.name(), other, other);
    one.host().crash();
    scene.world.runFor(8 * SECONDS);
    assertEquals(List.of(), ask(other, other.name()).resultNow());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aYesForASilentNodeHoldsThoughItComesBack(boolean restarts) {
    scene = new Scene(1, Scene.oneTile(), 3);
    Member one = scene.rig.health().inLedger("member").getFirst();
    Member other = scene.rig.health().inLedger("member").getLast();
    one.host().pause();
    scene.world.runFor(6 * SECONDS);
    awaitLeave(other, one);
    if (restarts) {
      one.host().crash();
    } else {
      one.host().resume();
    }
    scene.world.runFor(12 * SECONDS);
    assertSays("the turn of node " + one.name(), other, other);
  }

  @Test
  void soDoesOneForANodeThatHasJustEnded() {
    scene = new Scene(1, Scene.oneTile(), 3);
    Member one = scene.rig.health().inLedger("member").getFirst();
    Member other = scene.rig.health().inLedger("member").getLast();
    awaitLeave(other, one);
    one.host().pause();
    assertEquals(List.of(), ask(other, one.name()).resultNow());
    one.host().crash();
    scene.world.runFor(12 * SECONDS);
    assertSays("the turn of node " + one.name(), other, other);
  }

  @Test
  void itOutlivesTheRestartsOfBothOtherNodes() {
    scene = new Scene(1, Scene.oneTile(), 3);
    Member leader = scene.rig.health().inLedger("leader").getFirst();
    Member one = scene.rig.health().inLedger("member").getFirst();
    Member other = scene.rig.health().inLedger("member").getLast();
    awaitLeave(one, one);
    // So that it does not take the lead.
    one.host().pause();
    leader.host().crash();
    other.host().crash();
    scene.world.runFor(2 * SECONDS);
    one.host().resume();
    scene.world.runFor(10 * SECONDS);
    assertSays("the turn of node " + one.name(), other, other);
  }

  @Test
  void oneWhoKeepsAskingHoldsUpNoOtherForLong() {
    scene = new Scene(1, Scene.oneTile(), 3);
    Member watched = scene.nodes().getFirst();
    Member leaver = scene.nodes().getLast();
    awaitLeave(watched, watched);
    long dueNanos = scene.world.nowNanos() + 70 * SECONDS;
    while (!ask(leaver, leaver.name()).resultNow().isEmpty()) {
      assertTrue(scene.world.nowNanos() < dueNanos, "its turn never comes");
      var _ = ask(watched, watched.name());
    }
    assertSays("the turn of node " + leaver.name(), watched, watched);
  }

  /** The other members of an idle cluster have not pinged each other, so each is asked twice. */
  @Test
  void aHealthyClusterSaysYesHoweverLongANodeTakesToCountAsDown() {
    scene =
        new Scene(
            1,
            Scene.oneTile().with("downNanos", 90 * SECONDS).with("giveUpNanos", 600 * SECONDS),
            3);
    Member leader = scene.rig.health().inLedger("leader").getFirst();
    scene.write(leader, scene.newReadings(20));
    scene.world.runFor(60 * SECONDS);
    assertEquals(List.of(), ask(leader, leader.name()).resultNow());
  }

  @Test
  void norALoneNode() {
    scene = new Scene(1, Scene.oneTile(), 1);
    assertSays("no majority", scene.rig.anyNode(), scene.rig.anyNode());
  }

  @Test
  void anUnknownNameAndANodeWithoutAMajorityGetNoVerdict() {
    scene = new Scene(1, Scene.oneTile(), 3);
    Member asked = scene.nodes().getFirst();
    assertEquals(
        Refusal.Reason.NOT_FOUND, ((Refusal) ask(asked, "nobody").exceptionNow()).reason());
    scene.nodes().subList(1, 3).forEach(this::stop);
    assertEquals(
        Refusal.Reason.UNAVAILABLE, ((Refusal) ask(asked, asked.name()).exceptionNow()).reason());
  }

  @ParameterizedTest
  @CsvSource({"1, 3", "2, 4", "3, 7"})
  void everyDiskMayBeEmptiedInTurnUnderAFeed(long seed, int nodes) {
    scene = new Scene(seed, Settings.tiny(), nodes);
    for (int i = 0; i < nodes; i++) {
      Member leaver = scene.nodes().get(i);
      Member asked = scene.nodes().get((i + 1) % nodes);
      scene.feed(asked, SECONDS / 2);
      awaitLeave(asked, leaver);
      empty(leaver);
    }
    scene.finish();
  }

  private void startWithSlowCopies() {
    startWithSlowCopies(1);
  }

  private void startWithSlowCopies(long seed) {
    scene = new Scene(seed, Scene.oneTile().with("copyBytesPerSecond", 1L << 12), 3);
    for (int i = 0; i < 40; i++) {
      scene.write(scene.nodes().get(1), scene.newReadings(20));
    }
    scene.awaitTrim();
  }

  private static void restartDamaged(Member node) {
    node.host().crash();
    SimDisk disk = node.host().disk();
    disk.flipBit(segments(disk).getFirst());
  }

  private static List<String> segments(SimDisk disk) {
    return disk.paths().stream().filter(path -> path.matches(".*\\.(segment|slab|head)")).toList();
  }

  /** The third loses its segments too, so all rests on the one that was damaged. */
  private void emptyOnceAllowed(Member damaged, Member leaver, Member third) {
    awaitLeave(damaged, leaver);
    empty(leaver);
    third.host().crash();
    segments(third.host().disk()).forEach(third.host().disk()::loseFile);
    assertTrue(scene.world.runUntil(leaver::isReady, 120 * SECONDS), "no sound copy is left");
    scene.export(leaver);
    scene.rig.history().check();
  }

  private void awaitLeave(Member asked, Member leaver) {
    long endNanos = scene.world.nowNanos() + 600 * SECONDS;
    for (var said = ask(asked, leaver.name());
        said.isCompletedExceptionally() || !said.resultNow().isEmpty();
        said = ask(asked, leaver.name())) {
      assertTrue(scene.world.nowNanos() < endNanos, leaver + " may never stop");
    }
  }

  private void assertSays(String words, Member asked, Member leaver) {
    String said = String.join(" ", ask(asked, leaver.name()).resultNow());
    assertTrue(said.contains(words), said);
  }

  private CompletableFuture<List<String>> ask(Member asked, String leaver) {
    var obstacles = asked.service().orElseThrow().obstaclesToStopping(leaver);
    assertTrue(scene.world.runUntil(obstacles::isDone, 5 * SECONDS));
    return obstacles;
  }

  private static void empty(Member node) {
    node.host().reboot();
    node.host().disk().wipe();
  }

  private void stop(Member node) {
    scene.rig.cluster().holdDown(node);
    node.host().crash();
  }
}
