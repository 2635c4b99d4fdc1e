package io.gridfold.sim;

import static io.gridfold.env.Tuning.SECONDS;
import static io.gridfold.sim.ForkScene.LIVE;
import static io.gridfold.sim.ForkScene.putBack;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.env.Voucher;
import io.gridfold.sim.cluster.Member;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A folder from a trial reaches the live cluster before that has written again. */
final class EarlyTrialTest {
  private final ForkScene scene = new ForkScene(1, 3);

  /** 2,100 cuts take a snapshot. */
  @ParameterizedTest
  @CsvSource({"0, 0", "1, 0", "2, 100", "0, 2100"})
  void theOthersGoOnAndItIsSetAside(int stricken, int cuts) {
    Member node = startWithATrialsFolder(scene, stricken, cuts, false);
    scene.assertServe(scene.nodes);
    scene.health.await(() -> scene.health.warns(node.name() + " has set aside"), "no warning");
    scene.write(node, LIVE);
    scene.assertServe(scene.nodes);
    scene.assertOnlyStopped(node);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void afterARebootTheyWaitUntilItIsEmptied(int stricken) {
    Member node = startWithATrialsFolder(scene, stricken, 0, true);
    assertAllWaitOver(node);
    node.host().crash();
    node.host().disk().wipe();
    scene.assertServe(scene.nodes);
  }

  /** They see just the same, but for the addresses. */
  @Test
  void twoOldDisksBesideANewOneWaitUntilOneIsPutBack() {
    var old = scene.copy(scene.nodes);
    scene.nodes.forEach(node -> node.host().crash());
    scene.awaitReady(scene.nodes);
    scene.write(scene.nodes.getFirst(), LIVE);
    scene.world.runFor(2 * SECONDS);
    var newer = scene.copy(scene.nodes);
    scene.restartVotersOn(List.of(old.get(0), old.get(1), newer.get(2)));
    assertAllWaitOver(scene.nodes.getLast());
    putBack(scene.nodes.getFirst(), ".*", newer.getFirst(), false);
    scene.assertServe(scene.nodes);
  }

  @Test
  void aTrialsFolderDoesNotReplaceTheHistoryOfAPair() {
    var pair = new ForkScene(1, 2);
    startWithATrialsFolder(pair, 1, 0, false);
    Member sound = pair.nodes.getFirst();
    for (int second = 0; second < 30; second++) {
      pair.world.runFor(SECONDS);
      pair.sum(sound)
          .ifPresent(sum -> assertEquals(pair.due, sum, "it answers from the trial's history"));
    }
    String why = sound.service().orElseThrow().whyUnready();
    assertTrue(why.contains("on an empty one"), why);
    pair.nodes.getLast().host().crash();
    pair.nodes.getLast().host().disk().wipe();
    pair.assertServe(pair.nodes);
  }

  /** The others need not hear from the fifth that only one folder has missed a start. */
  @ParameterizedTest
  @CsvSource({"5, false", "5, true", "3, false", "3, true"})
  void oneOldDiskHealsBesideAMemberThatIsGone(int nodes, boolean reboot) {
    var some = new Scene(1, Scene.oneTile(), nodes);
    List<Member> left = List.copyOf(some.nodes().subList(1, nodes));
    some.write(left.getFirst(), some.newReadings(5));
    var old = left.getFirst().host().disk().snapshot();
    left.getFirst().host().crash();
    some.rig.health().await();
    some.rig.cluster().remove(some.nodes().getFirst());
    if (nodes == 3) {
      some.rig.health().awaitPair(some.world.nowNanos());
    }
    left.forEach(node -> node.host().stop(reboot));
    left.getFirst().host().disk().rollBack(old);
    assertTrue(some.world.runUntil(() -> left.stream().allMatch(Member::isReady), 30 * SECONDS));
    left.forEach(some::ask);
  }

  /** As in a network of its own. The live machines' vouchers know nothing of its starts. */
  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void norIfItRanAtThoseAddressesOnOtherMachines(int restarts) {
    var pair = new ForkScene(1, 2);
    pair.nodes.forEach(pair::stop);
    var live = pair.copy(pair.nodes);
    List<Voucher> vouchers = List.of(Voucher.onHeap(), Voucher.onHeap());
    for (Member node : pair.nodes) {
      node.host().start(env -> copy(env.voucher(), vouchers.get(pair.nodes.indexOf(node))));
      node.host().reboot();
      pair.cluster.release(node);
    }
    pair.awaitReady(pair.nodes);
    pair.write(pair.nodes.getFirst(), ForkScene.OTHER);
    pair.nodes.forEach(pair::stop);
    putBack(pair.nodes.getFirst(), ".*", live.getFirst(), false);
    for (Member node : pair.nodes) {
      node.host().start(env -> copy(vouchers.get(pair.nodes.indexOf(node)), env.voucher()));
      node.host().crash();
      pair.cluster.release(node);
    }
    pair.world.runFor(20 * SECONDS);
    assertEquals(Optional.empty(), pair.sum(pair.nodes.getFirst()));
    for (int i = 0; i < restarts; i++) {
      pair.nodes.getLast().host().crash();
      pair.world.runFor(20 * SECONDS);
      assertEquals(Optional.empty(), pair.sum(pair.nodes.getFirst()));
    }
    pair.nodes.getLast().host().crash();
    pair.nodes.getLast().host().disk().wipe();
    pair.assertServe(pair.nodes);
  }

  private static void copy(Voucher from, Voucher to) {
    for (Voucher.Part part : Voucher.Part.values()) {
      to.write(part, from.read(part));
    }
  }

  @Test
  void norIfOnlyTheNamesOfThoseMachinesTell() {
    var pair = new ForkScene(1, 2);
    var live = pair.copy(pair.nodes);
    List<String> machines = pair.nodes.stream().map(Member::machine).toList();
    moveTo(pair, List.of("x", "y"));
    pair.restartVotersOn(live);
    pair.awaitReady(pair.nodes);
    pair.write(pair.nodes.getFirst(), ForkScene.OTHER);
    moveTo(pair, machines);
    pair.restartVotersOn(List.of(live.getFirst(), pair.copy(pair.nodes).getLast()));
    pair.world.runFor(20 * SECONDS);
    assertEquals(Optional.empty(), pair.sum(pair.nodes.getFirst()));
    pair.nodes.getLast().host().crash();
    pair.nodes.getLast().host().disk().wipe();
    pair.assertServe(pair.nodes);
  }

  /** Containers get new names at each start, and one node may return to its former machine. */
  @ParameterizedTest
  @CsvSource({"-new, -new", "'', -new", "-new, ''"})
  void oneOldDiskOfAPairHealsThoughItsMachinesChange(String first, String last) {
    var pair = new ForkScene(1, 2);
    var old = pair.copy(pair.nodes);
    List<String> machines = pair.nodes.stream().map(Member::machine).toList();
    moveTo(pair, List.of("x", "y"));
    pair.restartVotersOn(old);
    pair.awaitReady(pair.nodes);
    pair.write(pair.nodes.getFirst(), LIVE);
    moveTo(pair, List.of(machines.getFirst() + first, machines.getLast() + last));
    pair.restartVotersOn(List.of(old.getFirst(), pair.copy(pair.nodes).getLast()));
    pair.assertServe(pair.nodes);
  }

  private static void moveTo(ForkScene scene, List<String> machines) {
    scene.nodes.forEach(node -> node.setMachine(machines.get(scene.nodes.indexOf(node))));
  }

  /** These are the folders of a pair that ran on, and then had one disk put back. */
  @Test
  @ExpectedToFail("answers from the trial's history")
  void norIfTheTrialRanAtThePairsOwnAddresses() {
    var pair = new ForkScene(1, 2);
    var live = pair.copy(pair.nodes);
    pair.restartVotersOn(live);
    pair.awaitReady(pair.nodes);
    pair.write(pair.nodes.getFirst(), ForkScene.OTHER);
    pair.restartVotersOn(List.of(live.getFirst(), pair.copy(pair.nodes).getLast()));
    pair.world.runFor(20 * SECONDS);
    assertEquals(
        pair.due,
        pair.sum(pair.nodes.getFirst()).orElse(pair.due),
        "it answers from the trial's history");
  }

  private static Member startWithATrialsFolder(
      ForkScene scene, int stricken, int cuts, boolean reboot) {
    scene.nodes.forEach(scene::stop);
    var trial = scene.runTrial(cuts);
    scene.nodes.forEach(node -> node.host().stop(reboot));
    putBack(scene.nodes.get(stricken), ".*", trial.get(stricken), reboot);
    scene.nodes.forEach(scene.cluster::release);
    return scene.nodes.get(stricken);
  }

  private void assertAllWaitOver(Member odd) {
    scene.world.runFor(20 * SECONDS);
    scene.nodes.forEach(node -> assertEquals(Optional.empty(), scene.sum(node)));
    String why = scene.nodes.get(1).service().orElseThrow().whyUnready();
    assertTrue(why.contains("start " + odd.name() + " on an empty one"), why);
  }
}
