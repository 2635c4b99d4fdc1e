package io.gridfold.sim;

import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.control.health.ControlMessage.TellSeen;
import io.gridfold.node.Assurances;
import io.gridfold.sim.cluster.Growing;
import io.gridfold.sim.cluster.LoneFounder;
import io.gridfold.sim.cluster.Member;
import io.gridfold.sim.world.SimDisk;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A ledger of one has no workers. It grows with the nodes that its founder's seeds name. */
final class GrowthTest {
  private final Scene scene = new Scene(1, Scene.oneTile(), 1);
  private final Member founder = scene.nodes().getFirst();
  private final SimDisk.Image whileAlone;

  GrowthTest() {
    write();
    whileAlone = founder.host().disk().snapshot();
  }

  @Test
  void joinersThatTheFounderDoesNotNameHoldNothingAndAnswerNothingAndAllSayWhatToSet() {
    List<Member> joiners = List.of(join("m1"), join("m2"));
    assertRefuse(joiners);
    write();
    scene.export(founder);
    assertEquals(1, scene.status().nodes().size());
    for (Member joiner : joiners) {
      String advice = "Restart n0 with `--seed " + joiner.host().address() + "`";
      assertSays(joiner, advice);
      assertTrue(scene.rig.health().warns(advice), scene.status().warnings()::toString);
      assertEquals(
          List.of(),
          joiner.host().disk().paths().stream()
              .filter(path -> path.matches("identity|(tiles|intake)/.*[0-9].*"))
              .toList());
    }
  }

  @Test
  void itWaitsUntilEverySeedRunsAndThenAnyNodeMayJoin() {
    var growing = new Growing(scene.rig.cluster(), scene.rig.health());
    Member late = growing.joiners().getLast();
    Member unnamed = join("m3");
    stop(late);
    founder.host().crash();
    assertRefuse(List.of(founder, growing.joiners().getFirst(), unnamed));
    assertSays(founder, "waits for its seeds [" + late.host().address() + "]");
    scene.rig.cluster().release(late);
    awaitThreeCopies();
    scene.finish();
  }

  @Test
  void aFounderWithOneSeedGrowsToAPairAndAnyThirdNodeThenVotes() {
    founder.setSeeds(List.of(join("m1")));
    founder.host().crash();
    awaitMembers(2);
    scene.finish();
    join("m2");
    awaitMembers(3);
    scene.finish();
  }

  @Test
  void seedsOnTheFoundersMachineGiveTheirVotesToOtherMachinesLater() {
    founder.setSeeds(List.of(join("m0"), join("m0")));
    founder.host().crash();
    awaitMembers(3);
    List<Member> others = List.of(join("m1"), join("m2"));
    scene.rig.health().await(() -> members().containsAll(others), "the votes stay on one machine");
    scene.finish();
  }

  @Test
  void theFounderMayThenBeDrainedAndItsOldFolderFoundsNoRival() {
    grow();
    Member heir = join("m3");
    scene.rig.health().await();
    scene.rig.insist("a drain", outcome -> scene.rig.client().drain(heir, founder, outcome));
    scene.rig.health().await(() -> scene.rig.health().shows(founder, "drained"), "not drained");
    write();
    putBack(whileAlone, true);
    scene.export(founder);
    scene.rig.cluster().remove(founder);
    scene.finish();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFolderFromBeforeTheGrowthWaitsForTheSeedsAndThenCatchesUp(boolean reboots) {
    List<Member> joiners = grow();
    write();
    scene.awaitTrim();
    joiners.forEach(this::stop);
    putBack(whileAlone, reboots);
    assertRefuse(List.of(founder));
    assertSays(founder, "waits for its seeds");
    scene.finish();
  }

  /** It shows no less on an old folder, though only the late node has seen the last write. */
  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void norDoesAFounderWhileTheNodeThatKnowsBetterIsAway(boolean reboots, boolean alone) {
    List<Member> joiners = grow();
    SimDisk.Image old = alone ? whileAlone : founder.host().disk().snapshot();
    stop(joiners.getFirst());
    write();
    stop(joiners.getLast());
    putBack(old, reboots);
    scene.rig.cluster().release(joiners.getFirst());
    assertRefuse(List.of(founder, joiners.getFirst()));
    scene.finish();
  }

  /** The joiners follow the ledger, though its growth has not reached their logs. */
  @Test
  void anOldFounderThatHasYetToGrowStopsIfASeedHasSeenMore() {
    founder.setSeeds(List.of(join("m1"), join("m2")));
    write();
    scene.world.runFor(2 * SECONDS);
    scene.swallow((_, message) -> message instanceof TellSeen);
    var stops = new ArrayList<String>();
    founder.host().disk().allowStops(stops::add);
    putBack(whileAlone, true);
    assertRefuse(List.of(founder));
    scene.swallow((_, _) -> false);
    assertRefuse(List.of(founder));
    assertTrue(stops.getFirst().contains("lost its newest entries"), stops::toString);
  }

  /**
   * Its options are as old as its folder, and an operator has vouched for it in error. It begins a
   * fork, and then only the entries that the voters pass on can tell it.
   */
  @Test
  void aWholeMachineFromBeforeTheGrowthStopsAnsweringOnceTheOthersReachIt() {
    List<Member> joiners = grow();
    List<String> stops = startAForkAndReachIt();
    scene.world.runFor(5 * SECONDS);
    assertRefuse(List.of(founder));
    assertTrue(stops.toString().contains("lost its newest entries"), stops::toString);
    scene.write(joiners.getFirst(), scene.newReadings(5));
    joiners.forEach(scene::export);
    scene.rig.history().check();
  }

  private List<String> startAForkAndReachIt() {
    write();
    var stops = new ArrayList<String>();
    scene.rig.cluster().unwatch(founder);
    founder.host().disk().allowStops(stops::add);
    founder.setSeeds(List.of());
    founder.assure(new Assurances(List.of(), true, false));
    putBack(whileAlone, true);
    scene.world.network().isolate(List.of(founder.host()));
    scene.world.runFor(10 * SECONDS);
    scene.world.network().heal();
    return stops;
  }

  /** Nothing else in its folder shows what they told it. */
  @Test
  void itStaysStoppedThoughTheyNeverReachItAgain() {
    grow();
    List<String> stops = startAForkAndReachIt();
    assertTrue(scene.world.runUntil(() -> !stops.isEmpty(), 20 * SECONDS));
    scene.world.network().isolate(List.of(founder.host()));
    assertRefuse(List.of(founder));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anImageWithNoSeedsAnswersNothingOfItsOwnAndCatchesUp(boolean forgotten) {
    List<Member> joiners = grow();
    join("m3");
    scene.rig.health().await();
    write();
    stop(founder);
    scene.world.runFor(3 * SECONDS);
    if (forgotten) {
      assertTrue(scene.world.runUntil(() -> scene.status().nodes().size() == 3, 1_000 * SECONDS));
    }
    founder.setSeeds(List.of());
    putBack(whileAlone, true);
    scene.world.network().isolate(List.of(founder.host()));
    scene.rig.cluster().release(founder);
    scene.world.runFor(SECONDS);
    assertRefuse(List.of(founder));
    scene.world.network().heal();
    if (forgotten) {
      assertRefuse(List.of(founder));
      founder.setSeeds(joiners);
      founder.host().crash();
    }
    scene.export(founder);
    scene.finish();
  }

  /** The voucher that its first start leaves must not pass for one that has counted. */
  @Test
  void norDoesItServeIfNoCallReachesIt() {
    grow();
    write();
    founder.setSeeds(List.of());
    scene.world.network().isolate(List.of(founder.host()));
    putBack(whileAlone, true);
    for (int start = 0; start < 3; start++) {
      assertFalse(scene.world.runUntil(founder::isReady, 20 * SECONDS), "it serves");
      assertSays(founder, LoneFounder.QUESTION);
      founder.host().crash();
    }
  }

  @Test
  void aLoneNodeAsksAfterEachRebootButAfterNoRestart() {
    scene.rig.cluster().loneFounder().leave();
    for (int reboot = 0; reboot < 2; reboot++) {
      founder.host().losePower();
      assertFalse(scene.world.runUntil(founder::isReady, 20 * SECONDS));
      assertSays(founder, LoneFounder.QUESTION);
      founder.trustFolder();
      assertTrue(scene.world.runUntil(founder::isReady, 5 * SECONDS));
      for (int step = 1; step < 40; step += 2) {
        founder.host().crash();
        founder.host().crashAtDiskCall(step, false);
        scene.world.runFor(2 * SECONDS);
        founder.host().disarm();
        write();
      }
    }
    scene.export(founder);
  }

  @Test
  void aWordThatNoStartAskedForGoesIntoNoImage() {
    founder.trustFolder();
    scene.world.runFor(3 * SECONDS);
    SimDisk.Image image = founder.host().disk().snapshot();
    grow();
    write();
    founder.setSeeds(List.of());
    scene.world.network().isolate(List.of(founder.host()));
    putBack(image, true);
    assertFalse(scene.world.runUntil(founder::isReady, 20 * SECONDS), "it serves");
  }

  @Test
  void oneThatStaysAloneNeverAsksAndNeverGrows() {
    scene.rig.cluster().loneFounder().leave();
    for (boolean given : List.of(true, false)) {
      founder.assure(new Assurances(List.of(), false, given));
      founder.host().losePower();
      write();
    }
    List<Member> joiners = List.of(join("m1"));
    scene
        .rig
        .health()
        .await(() -> scene.rig.health().warns("has run with stay-alone"), "no warning");
    founder.setSeeds(joiners);
    assertStopsWith("can never grow");
    founder.setSeeds(List.of());
    scene.export(founder);
  }

  @Test
  void aFounderThatHasGrownRefusesToStayAlone() {
    grow();
    founder.assure(new Assurances(List.of(), false, true));
    assertStopsWith("has other nodes");
    founder.assure(Assurances.NONE);
    scene.finish();
  }

  private void assertStopsWith(String words) {
    var stops = new ArrayList<String>();
    founder.host().disk().allowStops(stops::add);
    founder.host().crash();
    assertFalse(scene.world.runUntil(founder::isReady, 10 * SECONDS));
    assertTrue(stops.getFirst().contains(words), stops::toString);
  }

  @Test
  void aFolderWhoseCopyHasGrownElsewhereAsksItsSeedsThoughItsVoucherMatches() {
    stop(founder);
    List<Member> joiners = List.of(join("m1"), join("m2"));
    founder.setSeeds(joiners);
    Member copy = scene.rig.cluster().startClone(founder);
    scene
        .rig
        .health()
        .await(
            () -> scene.status().tiles().stream().anyMatch(tile -> tile.healthy().size() == 3),
            "the copy does not grow");
    awaitMembers(3);
    scene.write(copy, scene.newReadings(5));
    scene.awaitTrim();
    scene.rig.cluster().remove(copy);
    joiners.forEach(this::stop);
    scene.rig.cluster().release(founder);
    assertRefuse(List.of(founder));
    scene.finish();
  }

  @Test
  void aGrownFoundersDamagedLogIsMadeGood() {
    grow();
    founder.host().losePower();
    founder.host().disk().loseFile("ledger/log");
    scene.finish();
  }

  private List<Member> grow() {
    var growing = new Growing(scene.rig.cluster(), scene.rig.health());
    founder.host().crash();
    awaitThreeCopies();
    return growing.joiners();
  }

  private void awaitThreeCopies() {
    scene
        .rig
        .health()
        .await(() -> scene.rig.cluster().replicas() == 3, "the cluster does not grow");
    scene.rig.health().await();
  }

  private void awaitMembers(int count) {
    scene.rig.health().await(() -> members().size() == count, "the ledger does not grow");
  }

  private List<Member> members() {
    return scene.rig.health().inLedger("leader", "member");
  }

  private Member join(String machine) {
    return scene.rig.cluster().join(machine, List.of(founder.host().id()));
  }

  private void write() {
    scene.write(founder, scene.newReadings(5));
  }

  private void putBack(SimDisk.Image old, boolean reboots) {
    founder.host().stop(reboots);
    founder.host().disk().rollBack(old);
  }

  private void stop(Member node) {
    scene.rig.cluster().holdDown(node);
    node.host().crash();
  }

  private static void assertSays(Member node, String words) {
    String why = node.service().orElseThrow().whyUnready();
    assertTrue(why.contains(words), why);
  }

  private void assertRefuse(List<Member> some) {
    var answered = new ArrayList<Boolean>();
    for (int i = 0; i < 200; i++) {
      some.forEach(node -> scene.rig.client().exportAll(node, answered::add));
      scene.world.runFor(SECONDS / 20);
    }
    scene.world.runFor(5 * SECONDS);
    assertEquals(200 * some.size(), answered.size());
    assertFalse(answered.contains(true), "one of " + some + " answers");
  }
}
