package io.gridfold.sim;

import static io.gridfold.env.Tuning.MILLIS;
import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.consensus.ConsensusMessage.RaftHandOver;
import io.gridfold.control.health.ControlMessage.Heartbeats;
import io.gridfold.sim.cluster.Health;
import io.gridfold.sim.cluster.Member;
import io.gridfold.sim.cluster.Settings;
import io.gridfold.sim.world.Host;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The leader loses its way to sound nodes, and still reaches a majority of the voters. */
final class DeafLeaderTest {
  /** Longer than it takes to drop a voter, and to forget a node. */
  private static final long LONG_NANOS = 35 * SECONDS;

  /** Too few for five voters. */
  private int machines = 4;

  private Scene scene;
  private Health health;
  private Member leader;
  private Member near;
  private Member far;
  private List<Member> outside;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theOtherTwoServeOnceItsMachineDies(boolean oneWay) {
    start(3);
    scene.world.network().block(List.of(far.host()), List.of(leader.host()));
    if (!oneWay) {
      cut(leader, List.of(far));
    }
    assertFalse(scene.world.runUntil(() -> health.warns("only two members"), LONG_NANOS));
    scene.rig.cluster().holdDown(leader);
    leader.host().losePower();
    assertServe(List.of(near, far));
    finish();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nodesOutsideTheLedgerGoOnServing(boolean reachesBothVoters) {
    start(5);
    var lost = new ArrayList<>(outside);
    if (!reachesBothVoters) {
      lost.add(far);
    }
    cut(leader, lost);
    scene.world.runFor(2 * SECONDS);
    assertServe(lost);
    scene.world.runFor(LONG_NANOS);
    lost.forEach(node -> assertTrue(health.shows(node, "up"), node + " is not up"));
    assertServe(lost);
    finish();
  }

  @Test
  void soDoesOneWhoseHeartbeatsGoThroughARelay() {
    start(9);
    var leaves = new HashSet<Host>();
    scene
        .world
        .network()
        .setFilter((from, _, message) -> {
          if (message instanceof Heartbeats beats && beats.passOn()) {
            leaves.add(from);
          }
          return true;
        });
    scene.world.runFor(SECONDS);
    List<Member> lost = outside.stream().filter(node -> leaves.contains(node.host())).toList();
    assertFalse(lost.isEmpty());
    cut(leader, lost);
    assertServe(lost);
    finish();
  }

  @Test
  void aNodeRestartsAndAnotherJoins() {
    start(4);
    Member restarted = outside.getFirst();
    cut(leader, List.of(restarted));
    restarted.host().reboot();
    assertServe(List.of(restarted));
    scene.world.network().heal();
    health.await();

    leader = health.inLedger("leader").getFirst();
    Member joined =
        scene.rig.cluster().join("m4", List.of(health.inLedger("member").getFirst().host().id()));
    cut(leader, List.of(joined));
    assertServe(List.of(joined));
    finish();
  }

  @Test
  void aVoterThatAnotherReachesStaysThoughNoHandOverSucceeds() {
    start(3);
    scene.swallow((_, message) -> message instanceof RaftHandOver);
    cut(leader, List.of(far));
    assertFalse(scene.world.runUntil(() -> health.warns("only two members"), LONG_NANOS));
    assertEquals(List.of(leader), health.inLedger("leader"));
    finish();
  }

  @Test
  void whereEachVoterMissesANodeTheLeadStaysAndNobodyIsForgotten() {
    start(6, Scene.oneTile().with("fanOut", 36));
    cut(leader, List.of(outside.get(0)));
    cut(near, List.of(outside.get(1)));
    cut(far, List.of(outside.get(2)));
    assertEquals(0, handOversWithin(LONG_NANOS));
    assertTrue(health.of(outside.get(0)).isPresent());
    finish();
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 6})
  void theLeadMovesOnlyOnce(int machineCount) {
    machines = machineCount;
    start(machines + 1);
    cut(leader, outside);
    scene.world.runFor(3 * SECONDS);
    assertNotEquals(List.of(leader), health.inLedger("leader"));
    assertEquals(0, handOversWithin(LONG_NANOS));
  }

  @Test
  void nodesThatTakeTurnsAtBeingLateMoveNoLead() {
    start(12, Scene.oneTile().with("fanOut", 36));
    var offers = new ArrayList<Host>();
    scene
        .world
        .network()
        .setFilter((from, to, message) -> {
          int place = outside.stream().map(Member::host).toList().indexOf(from);
          long turnNanos = scene.world.nowNanos() + place * 150L * MILLIS;
          return message instanceof RaftHandOver
              ? offers.add(from)
              : place < 0
                  || !to.equals(leader.host())
                  || turnNanos % (1_350 * MILLIS) > 550 * MILLIS;
        });
    scene.world.runFor(10 * SECONDS);
    assertEquals(List.of(), offers);
  }

  @Test
  void aNodeThatIsAwayForAWhileMovesNoLead() {
    start(4);
    for (Member node : List.of(far, outside.getFirst())) {
      scene.rig.cluster().holdDown(node);
      node.host().reboot();
      assertEquals(0, handOversWithin(1_900 * MILLIS));
      scene.rig.cluster().release(node);
      assertEquals(0, handOversWithin(5 * SECONDS));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aMemberThatRestartsAndCannotVoteIsReplaced(boolean missesLeader) {
    start(4);
    Member missed = missesLeader ? leader : near;
    cut(missed, List.of(far));
    far.host().reboot();
    scene.world.runFor(LONG_NANOS);
    assertEquals(List.of(far), health.inLedger("none"));
    assertEquals(0, handOversWithin(LONG_NANOS));
    scene.rig.cluster().holdDown(missed);
    missed.host().losePower();
    assertServe(List.of(outside.getFirst(), far));
    finish();
  }

  @Test
  void orDroppedIfNoNodeCanReplaceIt() {
    start(3);
    cut(leader, List.of(far));
    far.host().reboot();
    health.awaitPair(scene.world.nowNanos());
    scene.world.runFor(LONG_NANOS);
    leader.host().reboot();
    scene.world.runFor(5 * SECONDS);
    assertServe(List.of(near, leader));
    finish();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNodeThatReachesOnlyOneVoterIsGivenUp(boolean reachesLeader) {
    start(5);
    Member lost = outside.getFirst();
    Member kept = reachesLeader ? leader : near;
    cut(lost, scene.nodes().stream().filter(node -> node != lost && node != kept).toList());
    health.await(() -> health.shows(lost, "given_up"), "it is not given up");
    health.await(() -> !scene.replicas().contains(lost), "it keeps its copy");
    assertEquals(0, handOversWithin(LONG_NANOS));
    assertFalse(scene.replicas().contains(lost));
    finish();
  }

  private void start(int nodes) {
    start(nodes, Scene.oneTile());
  }

  private void start(int nodes, Settings settings) {
    scene = new Scene(1, settings, nodes, Math.min(nodes, machines));
    scene.world.network().setEncoding(true);
    health = scene.rig.health();
    leader = health.inLedger("leader").getFirst();
    near = health.inLedger("member").getFirst();
    far = health.inLedger("member").getLast();
    outside = health.inLedger("none");
    scene.write(leader, scene.newReadings(20));
  }

  private void cut(Member node, List<Member> from) {
    List<Host> hosts = from.stream().map(Member::host).toList();
    scene.world.network().block(List.of(node.host()), hosts);
    scene.world.network().block(hosts, List.of(node.host()));
  }

  private int handOversWithin(long nanos) {
    var offers = new ArrayList<Host>();
    scene
        .world
        .network()
        .setFilter((from, _, message) -> !(message instanceof RaftHandOver) || offers.add(from));
    scene.world.runFor(nanos);
    return offers.size();
  }

  /** A dataset's first write needs the leader. */
  private void assertServe(List<Member> nodes) {
    for (Member node : nodes) {
      long sinceNanos = scene.world.nowNanos();
      var batch = scene.rig.history().dataset("new" + sinceNanos).newBatch(scene.newReadings(1));
      scene.rig.insist("a first write", outcome -> scene.rig.client().write(node, batch, outcome));
      scene.ask(node);
      assertTrue(scene.world.nowNanos() - sinceNanos < 10 * SECONDS, node + " took too long");
    }
  }

  private void finish() {
    scene.world.network().heal();
    scene.finish();
  }
}
