package io.gridfold.sim.identity;

import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.consensus.ConsensusMessage;
import io.gridfold.identity.Contacts;
import io.gridfold.identity.IdentityMessage.Whereabouts;
import io.gridfold.sim.cluster.Member;
import io.gridfold.sim.world.Host;
import io.gridfold.sim.world.SimDisk;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A folder that starts at other addresses never dials those that it remembers. */
@Execution(ExecutionMode.CONCURRENT)
class CopiedFolderTest {
  private static Scene withSnapshots(int nodes) {
    var scene = new Scene(1, nodes);
    for (int i = 0; i < 50; i++) {
      scene.write(scene.nodes.getFirst());
    }
    return scene;
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void copiesForATrialNeverReachTheLiveCluster(int copied) {
    Scene scene = withSnapshots(4);
    List<Host> live = List.copyOf(scene.world.hosts());
    var crossings = new ArrayList<String>();
    scene
        .world
        .network()
        .setFilter((from, to, message) ->
            live.contains(from) == live.contains(to)
                || crossings.add(from + " to " + to + ": " + message));
    var trial = new ArrayList<Member>();
    for (Member node : scene.founders) {
      SimDisk.Image image = trial.size() < copied ? node.host().disk().snapshot() : null;
      trial.add(scene.twin(node, "t", image, scene.contacts("t")));
    }
    // The audit follows one history, and the trial has its own.
    trial.forEach(scene.rig.cluster()::unwatch);
    for (int starts = 0; starts < 2; starts++) {
      scene.world.runFor(15 * SECONDS);
      trial.forEach(node -> assertEquals(copied > 1, node.isReady()));
      trial.forEach(node -> node.host().reboot());
    }
    assertEquals(List.of(), crossings.stream().limit(3).toList());
    scene.assertServe(scene.nodes);
  }

  /** A peer vouches for the map that it sends, and not for the one that the folder has. */
  @ParameterizedTest
  @ValueSource(ints = {20, 2_100})
  void aCopyThatFetchesTheLedgerDialsNothingByItsOldMap(int missedCuts) {
    Scene scene = withSnapshots(4);
    List<Host> live = List.copyOf(scene.world.hosts());
    SimDisk.Image image = scene.founders.getLast().host().disk().snapshot();
    var trial =
        scene.founders.stream().map(node -> scene.copy(node, "t", scene.contacts("t"))).toList();
    trial.forEach(scene.rig.cluster()::unwatch);
    Member late = trial.getLast();
    assertTrue(scene.world.runUntil(() -> trial.stream().allMatch(Member::isReady), 15 * SECONDS));
    scene.world.runFor(SECONDS);
    scene.stop(late);
    scene.world.runFor(SECONDS);
    for (int i = 0; i < missedCuts; i++) {
      scene.call(trial.getFirst(), service -> service.create("same")).join();
    }

    var crossings = new ArrayList<String>();
    scene
        .world
        .network()
        .setFilter((from, to, message) -> {
          if (live.contains(from) != live.contains(to)) {
            crossings.add(from + " to " + to + ": " + message);
          }
          // Otherwise it would learn the members' addresses from those themselves.
          return !(to.id().equals(late.host().id())
              && (message instanceof ConsensusMessage || message instanceof Whereabouts));
        });
    var seedOnly = new Contacts(Map.of(), List.of(trial.getFirst().host().address()));
    Member again = scene.twin(late, "u", image, seedOnly);
    scene.rig.cluster().unwatch(again);
    again.host().setStalls(0.5, SECONDS);
    scene.world.runFor(10 * SECONDS);
    assertEquals(List.of(), crossings.stream().limit(3).toList());
  }

  @Test
  void aStoppedNodeMoves() {
    Scene scene = withSnapshots(3);
    Member old = scene.founders.getLast();
    scene.rig.cluster().remove(old);
    var seedOnly = new Contacts(Map.of(), List.of(scene.founders.getFirst().host().address()));
    Member moved = scene.copy(old, "m", seedOnly);
    assertTrue(scene.world.runUntil(moved::isReady, 5 * SECONDS));
    scene.stop(scene.founders.getFirst());
    scene.assertServe(List.of(moved));
  }

  @Test
  void aWholeClusterMoves() {
    Scene scene = withSnapshots(5);
    scene.nodes.forEach(scene::stop);
    var moved = new ArrayList<Member>();
    for (Member node : scene.nodes) {
      Contacts contacts =
          scene.founders.contains(node)
              ? scene.contacts("m")
              : new Contacts(Map.of(), List.of(moved.getFirst().host().address()));
      moved.add(scene.copy(node, "m", contacts));
    }
    scene.assertServe(moved);
    moved.forEach(node -> node.host().losePower());
    scene.assertServe(moved);
  }

  @Test
  void membersWhoseSeedsHaveAllLeftStillFindEachOther() {
    Scene scene = withSnapshots(6);
    scene.loseTheFounders();
    List<Member> rest = scene.nodes.subList(3, 6);
    for (int i = 0; i < 50; i++) {
      scene.write(rest.getFirst());
    }
    rest.forEach(node -> node.host().losePower());
    scene.assertServe(rest);
  }
}
