package io.gridfold.sim.identity;

import static io.gridfold.env.Tuning.MILLIS;
import static io.gridfold.env.Tuning.SECONDS;
import static java.util.stream.Collectors.toSet;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.api.Refusal;
import io.gridfold.api.Service;
import io.gridfold.identity.Contacts;
import io.gridfold.identity.IdentityMessage.AskCluster;
import io.gridfold.identity.IdentityMessage.TellCluster;
import io.gridfold.identity.IdentityMessage.TellEmpty;
import io.gridfold.ledger.LeaderMessage.Join;
import io.gridfold.sim.client.Workload;
import io.gridfold.sim.cluster.Member;
import io.gridfold.sim.cluster.Settings;
import io.gridfold.sim.world.Host;
import io.gridfold.sim.world.SimDisk;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Empty folders are never taken for a new cluster, and two clusters never mix. */
@Execution(ExecutionMode.CONCURRENT)
class FoundingTest {
  static LongStream seeds() {
    return LongStream.rangeClosed(1, 8);
  }

  private static Scene loseEveryFounder(long seed) {
    var scene = new Scene(seed, 6);
    scene.loseTheFounders();
    return scene;
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void theReplacementsOfAllTheFoundersWaitUntilTheyAreGivenASeed(long seed) {
    Scene scene = loseEveryFounder(seed);
    var workload = new Workload(scene.rig.cluster(), scene.rig.client(), scene.rig.history());
    List<Member> unseeded =
        scene.founders.stream()
            .map(old -> scene.twin(old, "b", null, scene.contacts("b")))
            .toList();
    scene.assertRefuse(unseeded, 5);
    assertNull(Scene.service(unseeded.getFirst()).clusterId());
    assertTrue(Scene.service(unseeded.getFirst()).whyUnready().contains("gridfold bootstrap"));
    assertTrue(scene.warnings(unseeded.getFirst()).contains("--seed"));
    unseeded.forEach(scene.rig.cluster()::remove);

    Contacts seeded = scene.contacts("c", scene.nodes.getLast());
    List<Member> replacements =
        scene.founders.stream().map(old -> scene.twin(old, "c", null, seeded)).toList();
    scene.world.runFor(SECONDS);
    scene.assertNotFounded(replacements.getFirst(), Refusal.Reason.INVALID, "knows of a cluster");
    workload.stop();
    scene.assertServe(replacements);
  }

  /** Whatever runs at its address by then would hear of the cluster, with no way to join it. */
  @ParameterizedTest
  @MethodSource("seeds")
  void nobodyCallsANodeThatHasBeenForgotten(long seed) {
    Scene scene = loseEveryFounder(seed);
    scene.world.runFor(SECONDS);
    var called = new HashSet<Host>();
    scene.world.network().setSpy((_, to, _) -> called.add(to));
    scene.world.runFor(5 * SECONDS);
    assertEquals(scene.nodes.stream().skip(3).map(Member::host).collect(toSet()), called);
  }

  @Test
  void aSeedThatDoesNotAnswerMayKnowOfACluster() {
    Scene scene = loseEveryFounder(1);
    Member seed = scene.nodes.getLast();
    scene.stop(seed);
    List<Member> replacements =
        scene.founders.stream()
            .map(old -> scene.twin(old, "b", null, scene.contacts("b", seed)))
            .toList();
    scene.world.runFor(SECONDS);
    scene.assertNotFounded(
        replacements.getFirst(), Refusal.Reason.UNAVAILABLE, seed.host().address());
    scene.assertRefuse(replacements, 3);
  }

  private static List<SimDisk.Image> unmountAll(Scene scene) {
    scene.founders.forEach(node -> node.host().crash());
    var volumes = scene.founders.stream().map(node -> node.host().disk().snapshot()).toList();
    scene.founders.forEach(node -> node.host().disk().wipe());
    return volumes;
  }

  private static void mount(Member node, SimDisk.Image volume) {
    node.host().crash();
    node.host().disk().rollBack(volume);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void nodesThatStartBeforeTheirVolumesAreMountedWaitForThem(int nodes) {
    var scene = new Scene(1, nodes);
    List<SimDisk.Image> volumes = unmountAll(scene);
    scene.assertRefuse(scene.founders, 5);

    mount(scene.founders.getFirst(), volumes.getFirst());
    if (nodes > 1) {
      scene.assertRefuse(scene.founders, 5);
      scene.assertNotFounded(
          scene.founders.getLast(), Refusal.Reason.INVALID, "knows of a cluster");
      String why = Scene.service(scene.founders.getLast()).whyUnready();
      assertTrue(why.contains("--seed") && !why.contains("bootstrap"), why);
      mount(scene.founders.get(1), volumes.get(1));
    }
    scene.assertServe(scene.founders);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aFolderSurvivesMeetingAClusterThatWasFoundedByMistake(long seed) {
    var scene = new Scene(seed, 3);
    Member first = scene.founders.getFirst();
    Member last = scene.founders.getLast();
    String real = Scene.service(first).clusterId();
    List<SimDisk.Image> volumes = unmountAll(scene);
    scene.world.runFor(SECONDS);
    String mistaken = scene.call(last, node -> node.bootstrap(List.of(real))).resultNow();
    assertNotEquals(real, mistaken);
    for (int i = 0; i < 60; i++) {
      String dataset = "other" + i;
      scene.call(last, service -> service.create(dataset)).resultNow();
    }

    mount(first, volumes.getFirst());
    scene.assertRefuse(List.of(first), 5);
    assertEquals(real, Scene.service(first).clusterId());
    String warnings = scene.warnings(first);
    assertTrue(warnings.contains(mistaken) && warnings.contains("Keep every folder"), warnings);
    assertTrue(scene.warnings(last).contains(real));

    // With one of the other volumes lost, all rests on this folder being as it was.
    mount(scene.founders.get(1), volumes.get(1));
    last.host().crash();
    last.host().disk().wipe();
    scene.assertServe(scene.founders);
  }

  @Test
  void noClusterIsFoundedWhileOneMachineRemembersAnother() {
    var scene = new Scene(1, 3);
    Member first = scene.founders.getFirst();
    String real = Scene.service(first).clusterId();
    unmountAll(scene);
    scene.world.runFor(SECONDS);
    scene.founders.subList(0, 2).forEach(node -> node.host().reboot());
    scene.world.runFor(SECONDS);
    scene.assertNotFounded(first, Refusal.Reason.INVALID, "--replace " + real);
    assertTrue(
        scene.call(first, node -> node.bootstrap(List.of("0123"))).isCompletedExceptionally());
  }

  @Test
  void norWithAFounderThatAnswersAsIfItWereNone() {
    var scene = new Scene(1, 3);
    scene.founders.forEach(node -> node.host().reboot());
    unmountAll(scene);
    scene
        .world
        .network()
        .setWrapper((_, message) ->
            message instanceof TellEmpty tell && tell.node().name().equals("n2")
                ? new TellCluster(tell.call(), tell.node(), false, tell.founders())
                : message);
    scene.world.runFor(SECONDS);
    scene.assertNotFounded(
        scene.founders.getFirst(),
        Refusal.Reason.INVALID,
        "n2 does not count itself among the founders");
  }

  @Test
  void thatClusterWarnsOfANodeThatIsNoFounder() {
    var scene = new Scene(1, 4);
    Member joiner = scene.nodes.getLast();
    String real = Scene.service(joiner).clusterId();
    scene.stop(joiner);
    unmountAll(scene);
    scene.world.runFor(SECONDS);
    scene.call(scene.founders.getFirst(), node -> node.bootstrap(List.of(real))).resultNow();
    scene.rig.cluster().release(joiner);
    for (int look = 0; look < 3; look++) {
      scene.world.runFor(10 * SECONDS);
      scene.founders.forEach(node -> assertTrue(scene.warnings(node).contains(real)));
    }
  }

  /** Either outcome would do: the founding is refused, or it ends and the two clusters warn. */
  @Test
  void noFounderExitsIfItsOldClusterCallsAmidTheFounding() {
    for (int seed = 1; seed <= 5; seed++) {
      var scene = new Scene(seed, 4);
      Member first = scene.founders.getFirst();
      Host old = scene.nodes.getLast().host();
      old.pause();
      unmountAll(scene);
      scene.nodes.forEach(scene.rig.cluster()::unwatch);
      scene.world.runFor(3 * SECONDS);
      first
          .host()
          .run(() -> {
            var _ = Scene.service(first).bootstrap(List.of(Service.ANY_CLUSTER));
          });
      scene.world.runFor(5 * MILLIS);
      old.resume();
      scene.world.runFor(10 * SECONDS);
      String real = Scene.service(scene.nodes.getLast()).clusterId();
      for (Member founder : scene.founders) {
        assertEquals(first.isReady(), founder.isReady());
        assertTrue(!founder.isReady() || scene.warnings(founder).contains(real));
      }
    }
  }

  @Test
  void butOneWhoseFoundingHasStalledStopsRatherThanMixTwoClusters() {
    var scene = new Scene(1, 4);
    Member first = scene.founders.getFirst();
    Host old = scene.nodes.getLast().host();
    old.pause();
    unmountAll(scene);
    scene.nodes.forEach(scene.rig.cluster()::unwatch);
    scene.world.runFor(3 * SECONDS);
    scene
        .world
        .network()
        .setFilter((from, to, message) ->
            from.equals(old)
                || to.equals(old)
                || message instanceof AskCluster
                || message instanceof TellEmpty);
    first
        .host()
        .run(() -> {
          var _ = Scene.service(first).bootstrap(List.of(Service.ANY_CLUSTER));
        });
    var stops = new ArrayList<String>();
    scene.founders.forEach(founder -> founder.host().disk().allowStops(stops::add));
    scene.world.runFor(5 * SECONDS);
    old.resume();
    scene.world.runFor(6 * SECONDS);
    scene.world.network().setFilter((_, _, _) -> true);
    scene.world.runFor(30 * SECONDS);
    assertTrue(stops.getFirst().contains("but its ledger to cluster"), stops::toString);

    // The manual's remedy.
    scene.stop(scene.nodes.getLast());
    unmountAll(scene);
    stops.clear();
    scene.world.runFor(3 * SECONDS);
    String cluster =
        scene.call(first, node -> node.bootstrap(List.of(Service.ANY_CLUSTER))).resultNow();
    assertTrue(
        scene.world.runUntil(() -> scene.founders.stream().allMatch(Member::isReady), 30 * SECONDS),
        stops::toString);
    scene.founders.forEach(node -> assertEquals(cluster, Scene.service(node).clusterId()));
    assertEquals(List.of(), stops);
  }

  @Test
  void onlyAFounderFoundsAndOnlyWithAllTheOthers() {
    var scene = new Scene(1, 4);
    Member first = scene.founders.getFirst();
    Member joiner = scene.nodes.getLast();
    scene.assertNotFounded(first, Refusal.Reason.INVALID, "knows of a cluster");

    unmountAll(scene);
    scene.stop(joiner);
    joiner.host().disk().wipe();
    scene.rig.cluster().release(joiner);
    scene.stop(scene.founders.getLast());
    scene.world.runFor(SECONDS);
    scene.assertNotFounded(joiner, Refusal.Reason.INVALID, "not a founder");
    scene.assertNotFounded(first, Refusal.Reason.UNAVAILABLE, "[n2]");

    scene.rig.cluster().release(scene.founders.getLast());
    scene.world.runFor(SECONDS);
    String id = scene.call(first, node -> node.bootstrap(List.of(Service.ANY_CLUSTER))).resultNow();
    assertTrue(scene.world.runUntil(joiner::isReady, 10 * SECONDS));
    assertEquals(id, Scene.service(joiner).clusterId());
  }

  /** Each is given host names and registers a number, so none knows an address in the map. */
  @Test
  void foundersThatAreGivenOtherNamesForTheirAddressesJoinAfterTheirLeader() {
    var scene = new Scene(1, 3);
    scene.founders.forEach(scene::stop);
    List<Member> founders =
        scene.founders.stream()
            .map(old -> scene.twin(old, "b", null, scene.contacts("-alias")))
            .toList();
    for (Member founder : founders) {
      scene.rig.cluster().unwatch(founder);
      // Tiny settings would soon give a node up, and any change to the nodes ends the stall.
      founder.resize(Settings.standard(256L << 20));
      founder.host().configurePeers(scene.contacts("b").founders().values());
    }
    scene.world.runFor(SECONDS);
    Member first = founders.getFirst();
    first
        .host()
        .run(() -> {
          var _ = Scene.service(first).bootstrap(List.of());
        });
    assertReadyAfterLateJoins(scene, founders);

    founders.forEach(founder -> founder.host().reboot());
    assertReadyAfterLateJoins(scene, founders);
  }

  private static void assertReadyAfterLateJoins(Scene scene, List<Member> founders) {
    scene.world.network().setFilter((_, _, message) -> !(message instanceof Join));
    scene.world.runFor(3 * SECONDS);
    scene.world.network().setFilter((_, _, _) -> true);
    assertTrue(
        scene.world.runUntil(() -> founders.stream().allMatch(Member::isReady), 10 * SECONDS));
  }
}
