package io.gridfold.sim.identity;

import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.env.NodeId;
import io.gridfold.identity.Contacts;
import io.gridfold.sim.cluster.Member;
import io.gridfold.sim.world.Host;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** All restart, and the nodes outside the ledger have new addresses and no member as a seed. */
final class MovedOutsidersTest {
  private final Scene scene = new Scene(1, 3);
  private Member first;
  private Member second;

  /** Of those two. With a fifth machine they would be voters. */
  private List<String> machines = List.of("m0", "m1");

  /** They look just like the copies below, and the members cannot tell that their disks are new. */
  @ParameterizedTest
  @CsvSource({"n4, n3", "n4m, n3m"})
  void ifTheyAreGivenOnlyEachOtherTheMembersWaitUntilOneIsGivenAMember(String one, String other) {
    join();
    assertWaitUntilOneIsGivenAMember(seed(one), seed(other));
  }

  @Test
  void soTheyDoIfTheSeedHasLeftTheCluster() {
    joinThroughANodeThatLeaves();
    assertWaitUntilOneIsGivenAMember(seed("n3"), seed("n3"));
  }

  private void assertWaitUntilOneIsGivenAMember(Contacts ofFirst, Contacts ofSecond) {
    stopAll();
    Member moved = scene.copy(first, "m", ofFirst);
    scene.copy(second, "m", ofSecond);
    scene.assertRefuse(scene.founders, 10);
    scene.rig.cluster().remove(moved);
    assertServe(scene.rig.cluster().start(moved.host(), moved.machine(), seed("n0")));
  }

  @Test
  void theirSeedIsDrained() {
    Member drained = scene.rig.cluster().join("m3", List.of(new NodeId("n0")));
    joinThrough(drained);
    drain(drained);
    stopAll();
    scene.rig.cluster().release(drained);
    assertServe(scene.copy(first, "m", seed("n3")), scene.copy(second, "m", seed("n3")));
  }

  @Test
  void copiesThatAreGivenOnlyEachOtherNeverReachTheLiveCluster() {
    join();
    assertNeverReachTheLiveCluster(seed("n4m"), seed("n3m"));
  }

  @ParameterizedTest
  @CsvSource({"m0, m1", "m4, m5"})
  void norDoesOneThatIsGivenTheAddressFromWhichItsSeedHasMoved(String one, String other) {
    machines = List.of(one, other);
    Member seed = scene.rig.cluster().join("m3", List.of(new NodeId("n0")));
    joinThrough(seed);
    scene.rig.cluster().remove(seed);
    Member moved = scene.copy(seed, "m", scene.contacts(""));
    assertTrue(scene.world.runUntil(moved::isReady, 10 * SECONDS));
    scene.world.runFor(2 * SECONDS);
    assertNeverReachTheLiveCluster(seed("n3"), seed("n3"));
  }

  @Test
  void norOneThatIsGivenASeedThatHasLeft() {
    joinThroughANodeThatLeaves();
    assertNeverReachTheLiveCluster(seed("n3"), seed("n3"));
  }

  @Test
  void norAVotersCopyThatIsGivenASeedThatHasLeft() {
    machines = List.of("m4", "m5");
    joinThroughANodeThatLeaves();
    assertNeverReachTheLiveCluster(seed("n3"), seed("n3"));
  }

  private void assertNeverReachTheLiveCluster(Contacts ofFirst, Contacts ofSecond) {
    List<Host> live = List.copyOf(scene.world.hosts());
    var crossings = new ArrayList<String>();
    scene
        .world
        .network()
        .setFilter((from, to, message) ->
            !to.isUp()
                || live.contains(from) == live.contains(to)
                || crossings.add(from + " to " + to + ": " + message));
    scene.copy(first, "m", ofFirst);
    scene.copy(second, "m", ofSecond);
    scene.world.runFor(15 * SECONDS);
    assertEquals(
        List.of(), crossings.stream().limit(3).toList(), "a copy reaches the live cluster");
  }

  /** Once both have joined, each is the other's only seed. */
  private void join() {
    first = scene.rig.cluster().join("m3", List.of(new NodeId("n0")));
    second = scene.rig.cluster().join("m0", List.of(first.host().id()));
    scene.rig.health().await();
    scene.rig.cluster().remove(first);
    first = scene.rig.cluster().start(first.host(), first.machine(), seed("n4"));
    assertTrue(scene.world.runUntil(first::isReady, 10 * SECONDS));
    scene.world.runFor(SECONDS);
  }

  private void joinThroughANodeThatLeaves() {
    Member gone = scene.rig.cluster().join("m3", List.of(new NodeId("n0")));
    joinThrough(gone);
    drain(gone);
    scene.rig.cluster().remove(gone);
    scene.rig.health().await(() -> scene.rig.health().of(gone).isEmpty(), "it is not forgotten");
    List.of(first, second).forEach(node -> node.host().crash());
    scene.rig.health().await();
  }

  private void joinThrough(Member seed) {
    first = scene.rig.cluster().join(machines.getFirst(), List.of(seed.host().id()));
    second = scene.rig.cluster().join(machines.getLast(), List.of(seed.host().id()));
    scene.rig.health().await();
  }

  private void drain(Member node) {
    scene.rig.insist("a drain", outcome -> scene.rig.client().drain(first, node, outcome));
    scene.rig.health().await(() -> scene.rig.health().shows(node, "drained"), "the drain goes on");
  }

  private void stopAll() {
    scene.stop(first);
    scene.rig.cluster().members().forEach(scene::stop);
    scene.founders.forEach(scene.rig.cluster()::release);
  }

  private void awaitTheMembers() {
    assertTrue(
        scene.world.runUntil(() -> scene.founders.stream().allMatch(Member::isReady), 30 * SECONDS),
        "the members wait");
  }

  private void assertServe(Member... moved) {
    awaitTheMembers();
    scene.assertServe(List.of(moved));
  }

  private static Contacts seed(String host) {
    return new Contacts(Map.of(), List.of(Host.addressOf(new NodeId(host))));
  }
}
