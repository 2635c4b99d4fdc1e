package io.gridfold.sim.identity;

import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.identity.Contacts;
import io.gridfold.sim.cluster.Member;
import io.gridfold.sim.world.Host;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The ledger's members joined by seeds, so none was given another's address. */
final class MovedMembersTest {
  private final Scene scene = new Scene(1, 6, 3);
  private final List<Member> members = scene.nodes.subList(3, 6);

  @Test
  void afterAnOutageOneComesBackEmptyAtANewAddress() {
    scene.loseTheFounders();
    members.forEach(scene::stop);
    Member old = members.getLast();
    Member moved = scene.twin(old, "m", null, seed(members.get(0)));
    members.subList(0, 2).forEach(scene.rig.cluster()::release);
    scene.assertServe(List.of(moved, members.get(0), members.get(1)));
  }

  /** Each member is given another founder, and those are outside the ledger. */
  @Test
  void aWholeClusterMoves() {
    replaceTheFoundersAsMembers();
    scene.nodes.forEach(scene::stop);
    scene.assertServe(copyAll());
  }

  @Test
  void copiesForATrialFindEachOtherButNeverTheLiveCluster() {
    replaceTheFoundersAsMembers();
    List<Host> live = List.copyOf(scene.world.hosts());
    var crossings = new ArrayList<String>();
    scene
        .world
        .network()
        .setFilter((from, to, message) ->
            live.contains(from) == live.contains(to)
                || crossings.add(from + " to " + to + ": " + message));
    List<Member> trial = copyAll();
    // The audit follows one history, and the trial has its own.
    trial.forEach(scene.rig.cluster()::unwatch);
    for (int starts = 0; starts < 2; starts++) {
      scene.world.runFor(15 * SECONDS);
      trial.forEach(node -> assertTrue(node.isReady(), node.host() + " is not ready"));
      trial.forEach(node -> node.host().reboot());
    }
    assertEquals(List.of(), crossings.stream().limit(3).toList());
    scene.assertServe(scene.nodes);
  }

  private void replaceTheFoundersAsMembers() {
    var health = scene.rig.health();
    for (Member founder : scene.founders) {
      scene.stop(founder);
      health.await(() -> health.shows(founder, "given_up"), founder + " is not given up");
      health.await(
          () ->
              health.inLedger("leader", "member").size() == 3
                  && health.inLedger("none").contains(founder)
                  && health.latest().orElseThrow().tiles().stream()
                      .allMatch(tile -> tile.healthy().size() == 3),
          founder + " is not replaced");
    }
    scene.founders.forEach(scene.rig.cluster()::release);
    health.await();
    assertEquals(members, health.inLedger("leader", "member"));
    for (int i = 0; i < 50; i++) {
      scene.write(members.getFirst());
    }
  }

  private List<Member> copyAll() {
    var copies = new ArrayList<Member>();
    scene.founders.forEach(node -> copies.add(scene.copy(node, "m", scene.contacts("m"))));
    for (int i = 0; i < members.size(); i++) {
      copies.add(scene.copy(members.get(i), "m", seed(copies.get(i))));
    }
    return copies;
  }

  private static Contacts seed(Member node) {
    return new Contacts(Map.of(), List.of(node.host().address()));
  }
}
