package io.gridfold.sim;

import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.control.health.ControlMessage.TellSeen;
import io.gridfold.sim.cluster.Growing;
import io.gridfold.sim.cluster.Member;
import io.gridfold.sim.world.SimDisk;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A ledger whose members cannot tell that their disks are old learns it from the other nodes. */
final class RevivalTest {
  private final List<String> stops = new ArrayList<>();
  private Scene scene;
  private Member founder;

  @Test
  void twoOldDisksReviveNoFormerLedgerWhoseSuccessorsAreOutOfReach() {
    FormerMembers founders = replaceTheFounders();
    founders.rollBack(founders.drained, true);
    founders.startAlone();
    assertRefuse(founders.nodes);
    assertTrue(someoneSays(founders.nodes, "wait to hear from one of [n3, n4, n5]"));
  }

  @Test
  void norOneThatReachesOnlyANodeThatKnowsBetter() {
    FormerMembers founders = replaceTheFounders();
    founders.rollBack(founders.drained, true);
    scene.nodes().subList(3, 5).forEach(this::stop);
    scene.nodes().getLast().host().crash();
    founders.nodes.forEach(scene.rig.cluster()::release);
    assertRefuse(founders.nodes);
    assertTrue(someoneSays(founders.nodes, "node n5 has seen more"));
  }

  /** The manual says to delete it. With or without its name in use again, one old disk is borne. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDrainedNodesDeletedFolderIsNoSecondFault(boolean startedAgain) {
    FormerMembers founders = replaceTheFounders();
    Member deleted = founders.drained.getLast();
    deleted.host().disk().wipe();
    founders.rollBack(founders.drained.subList(0, 1), true);
    if (!startedAgain) {
      scene.rig.cluster().remove(deleted);
    }
    founders.startAlone();
    assertRefuse(founders.nodes.subList(0, 2));
  }

  @Test
  void membersThatAllRestartNeedOnlyOneOtherNode() {
    scene = new Scene(1, Scene.oneTile(), 5, 3);
    scene.write(scene.rig.anyNode(), scene.newReadings(5));
    stop(scene.nodes().getLast());
    scene.nodes().forEach(node -> node.host().losePower());
    scene.export(scene.nodes().getFirst());
    scene.finish();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void restartedMembersServeWhileAllOtherNodesAreAway(int rebooted) {
    List<Member> members = restartWithoutTheOthers(rebooted);
    assertTrue(
        scene.world.runUntil(() -> members.stream().allMatch(Member::isReady), 60 * SECONDS),
        "the members wait");
  }

  /** They see just what the former members in the first test see, who must not serve. */
  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void butWaitForOneOfThoseIfMostHaveRebooted(int rebooted) {
    List<Member> members = restartWithoutTheOthers(rebooted);
    assertRefuse(members);
    members.forEach(node -> node.host().crash());
    assertRefuse(members);
    scene.rig.cluster().release(scene.nodes().getLast());
    scene.export(members.getFirst());
  }

  private List<Member> restartWithoutTheOthers(int rebooted) {
    scene = new Scene(1, Scene.oneTile(), 5, 3);
    scene.nodes().subList(3, 5).forEach(this::stop);
    for (int i = 0; i < 3; i++) {
      scene.nodes().get(i).host().stop(i < rebooted);
    }
    return scene.nodes().subList(0, 3);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void thoughTheOthersReachOnlyOneOfThem(int reached) {
    scene = new Scene(1, Scene.oneTile(), 5, 3);
    var outsiders = scene.nodes().subList(3, 5).stream().map(Member::host).toList();
    Member member = scene.nodes().get(reached);
    scene
        .world
        .network()
        .setFilter((from, to, _) ->
            outsiders.contains(from) == outsiders.contains(to)
                || List.of(from, to).contains(member.host()));
    scene.nodes().forEach(node -> node.host().losePower());
    assertTrue(scene.world.runUntil(member::isReady, 20 * SECONDS));
  }

  @Test
  void andNoneIfAllOfThoseAreOnOneMachine() {
    scene = new Scene(1, Scene.oneTile(), 4);
    scene.write(scene.rig.anyNode(), scene.newReadings(5));
    stop(scene.nodes().getLast());
    scene.nodes().forEach(node -> node.host().losePower());
    scene.export(scene.nodes().getFirst());
    scene.finish();
  }

  @Test
  void aGrownFounderRestartsWhileOneOfTheOthersIsAway() {
    foundAlone();
    grow();
    Member late = scene.nodes().getLast();
    scene.passCuts(founder, 40);
    stop(late);
    founder.host().crash();
    scene.export(founder);
    scene.passCuts(founder, 40);
    scene.finish();
  }

  @Test
  void membersWaitWhileTheOthersReadTheirFolders() {
    scene = new Scene(1, Scene.oneTile(), 5, 3);
    List<Member> members = scene.nodes().subList(0, 3);
    scene
        .world
        .network()
        .setWrapper((_, message) ->
            message instanceof TellSeen seen
                ? new TellSeen(seen.clusterId(), 0, 0, false, false, false, seen.chain())
                : message);
    members.forEach(node -> node.host().reboot());
    assertRefuse(members);
    scene.finish();
  }

  @Test
  void aLoneFounderOnAnOldFolderStopsOnceAWaitingJoinerSpeaks() {
    foundAlone();
    SimDisk.Image old = founder.host().disk().snapshot();
    scene.rig.cluster().join("m1", List.of(founder.host().id()));
    scene.write(founder, scene.newReadings(5));
    scene.passCuts(founder, 40);
    founder.host().disk().allowStops(stops::add);
    scene.rig.cluster().unwatch(founder);
    founder.host().reboot();
    founder.host().disk().rollBack(old);
    assertTrue(scene.world.runUntil(() -> !stops.isEmpty(), 3 * SECONDS));
    assertRefuse(List.of(founder));
  }

  @Test
  void aCopyOfALoneFoundersFolderAnswersNothingBesideIt() {
    foundAlone();
    grow();
    Member copy = scene.rig.cluster().startClone(founder);
    scene.rig.cluster().unwatch(copy);
    copy.host().disk().allowStops(_ -> {});
    scene.world.runFor(3 * SECONDS);
    scene.write(founder, scene.newReadings(5));
    assertRefuse(List.of(copy));
    scene.export(founder);
    scene.rig.history().check();
  }

  @Test
  void aLoneFounderWhoseLedgerIsGoneStops() {
    foundAlone();
    SimDisk disk = founder.host().disk();
    disk.allowStops(stops::add);
    founder.host().crash();
    disk.paths().stream().filter(path -> path.startsWith("ledger/")).forEach(disk::loseFile);
    assertRefuse(List.of(founder));
    assertFalse(stops.isEmpty(), "it waits");
    assertTrue(stops.getFirst().contains("ledger/log is missing"), stops::toString);
  }

  private FormerMembers replaceTheFounders() {
    scene = new Scene(1, Scene.oneTile().with("giveUpNanos", 10 * SECONDS), 6, 3);
    var founders = new FormerMembers(scene);
    founders.replace();
    return founders;
  }

  private void foundAlone() {
    scene = new Scene(1, Scene.oneTile(), 1);
    founder = scene.nodes().getFirst();
    scene.write(founder, scene.newReadings(5));
    scene.world.runFor(SECONDS);
  }

  private void grow() {
    var _ = new Growing(scene.rig.cluster(), scene.rig.health());
    founder.host().crash();
    scene.rig.health().await();
    scene.rig.health().await(() -> scene.replicas().size() == 3, "the tile is not copied");
  }

  private void assertRefuse(List<Member> some) {
    var answered = new ArrayList<Boolean>();
    for (int i = 0; i < 130; i++) {
      some.forEach(node -> scene.rig.client().exportAll(node, answered::add));
      scene.world.runFor(SECONDS / 4);
    }
    scene.world.runFor(5 * SECONDS);
    assertEquals(130 * some.size(), answered.size());
    assertFalse(answered.contains(true), "an outdated ledger answers");
  }

  private static boolean someoneSays(List<Member> some, String words) {
    return some.stream()
        .anyMatch(node -> node.service().orElseThrow().whyUnready().contains(words));
  }

  private void stop(Member node) {
    scene.rig.cluster().holdDown(node);
    node.host().crash();
  }
}
