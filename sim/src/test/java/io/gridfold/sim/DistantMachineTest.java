package io.gridfold.sim;

import static io.gridfold.env.Tuning.MILLIS;
import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.consensus.ConsensusMessage.RaftHandOver;
import io.gridfold.ledger.LedgerMessage.Follow;
import io.gridfold.sim.client.Rig;
import io.gridfold.sim.cluster.Member;
import io.gridfold.sim.world.Host;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** All that one machine sends or gets is late, but so steadily that it never falls silent. */
final class DistantMachineTest {
  private Scene scene;
  private int acknowledged;
  private int refused;

  @ParameterizedTest
  @CsvSource({"12, 1000, 10", "12, 1000, 3", "50, 1000, 10", "12, 2000, 10"})
  void itGivesUpTheLead(long usualMillis, long addedMillis, int withinSeconds) {
    scene = new Scene(1, Feed.settings(), 3);
    delay(List.of(), usualMillis, 0, 1);
    scene.world.runFor(5 * SECONDS);
    Member leader = scene.rig.health().inLedger("leader").getFirst();
    writeBeside(List.of(leader));
    delay(List.of(leader), usualMillis, addedMillis, withinSeconds);
    scene.world.runFor(10 * SECONDS);
    assertNoneIsRefusedFor(30);
    assertFalse(scene.rig.health().inLedger("leader").contains(leader));
  }

  /** In the last two seeds, the heir's votes take just longer than a ballot. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 14, 31})
  void noWriteIsRefusedUntilASlowLeaderIsReplaced(long seed) {
    scene = new Scene(seed, Feed.settings(), 3);
    delay(List.of(), 50, 0, 1);
    scene.world.runFor(5 * SECONDS);
    List<Member> leader = scene.rig.health().inLedger("leader");
    writeBeside(leader);
    delay(leader, 50, 1000, 10);
    assertNoneIsRefusedFor(20);
  }

  @ParameterizedTest
  @CsvSource({"3, 1000", "3, 700", "3, 2000", "6, 1000", "9, 1000"})
  void clientsThatWaitForEachReplyAreNotRefused(int nodes, long addedMillis) {
    scene = new Scene(1, Feed.settings(), nodes, 3);
    Member member = scene.rig.health().inLedger("member").getFirst();
    List<Member> slow = scene.rig.cluster().on(member.machine());
    writeBeside(slow);
    delay(slow, 0, addedMillis, 4);
    assertNoneIsRefusedFor(40);
  }

  @Test
  void itGetsNoLeadThoughItAloneReachesANode() {
    scene = new Scene(1, Feed.settings(), 4);
    Member slow = scene.rig.health().inLedger("member").getFirst();
    Member missed = scene.rig.health().inLedger("none").getFirst();
    List<Host> sound =
        scene.nodes().stream()
            .filter(node -> node != slow && node != missed)
            .map(Member::host)
            .toList();
    writeBeside(List.of(slow, missed));
    delay(List.of(slow), 0, 100, 1);
    scene.world.runFor(2 * SECONDS);
    scene.world.network().block(sound, List.of(missed.host()));
    scene.world.network().block(List.of(missed.host()), sound);
    var heirs = new ArrayList<Host>();
    scene
        .world
        .network()
        .setFilter((_, to, message) -> !(message instanceof RaftHandOver) || heirs.add(to));
    scene.world.runFor(20 * SECONDS);
    assertEquals(List.of(), heirs);
  }

  /** It still answers the nodes that take their cuts from it, which send no queries. */
  @ParameterizedTest
  @ValueSource(longs = {2, 4})
  void aMemberThatIsCutOffFromTheOthersHoldsUpNoWrite(long seed) {
    scene = new Scene(seed, Feed.settings(), 7);
    Member lost = scene.rig.health().inLedger("member").getFirst();
    List<Member> voters =
        scene.rig.health().inLedger("leader", "member").stream()
            .filter(node -> node != lost)
            .toList();
    List<Host> hosts = voters.stream().map(Member::host).toList();
    var feed = new Feed(scene.rig, "d", voters, Feed.USUAL_ROWS_PER_SECOND, 0);
    scene.world.runFor(3 * SECONDS);
    scene.world.network().block(hosts, List.of(lost.host()));
    scene.world.network().block(List.of(lost.host()), hosts);
    scene.world.runFor(5 * SECONDS);
    assertEquals(0, feed.refused(), feed::toString);
    feed.startCounting();
    scene.world.runFor(8 * SECONDS);
    assertEquals(0, feed.refused(), feed::toString);
    assertTrue(feed.millis(0.99) <= 50, feed::toString);
  }

  /** A tile on the other node of that machine then waits for one that follows the lost member. */
  @ParameterizedTest
  @CsvSource({"2, 5", "2, 10"})
  void aMachineWithTwoNodesThatIsCutOffAfterADrainHoldsNoWriteForASecond(
      long seed, long linkMillis) {
    var settings = Feed.settings().with("tileRowsPerSecond", 150).with("pageBytes", 1 << 10);
    scene = new Scene(seed, settings, 7, 4);
    Rig rig = scene.rig;
    delay(List.of(), linkMillis, 0, 1);
    Member member = rig.health().inLedger("member").getFirst();
    List<Member> lost = rig.cluster().on(member.machine());
    List<Member> sound = scene.nodes().stream().filter(node -> !lost.contains(node)).toList();
    var feed = new Feed(rig, "d", sound, 600, 0);
    scene.world.runFor(3 * SECONDS);
    Member leaver =
        rig.health().inLedger("none").stream().filter(sound::contains).toList().getFirst();
    rig.insist("a drain", outcome -> rig.client().drain(member, leaver, outcome));
    rig.health().await(() -> rig.health().shows(leaver, "drained"), "the drain goes on");

    // The worst moment is just after it has answered a follower's renewal.
    List<Host> followers = sound.stream().filter(node -> node != leaver).map(Member::host).toList();
    var renewed = new AtomicBoolean();
    scene
        .world
        .network()
        .setFilter((from, to, message) -> {
          renewed.compareAndSet(
              false,
              message instanceof Follow follow
                  && follow.subscribe()
                  && to == member.host()
                  && followers.contains(from));
          return true;
        });
    assertTrue(scene.world.runUntil(renewed::get, SECONDS));
    scene.world.runFor((2 * linkMillis + 2) * MILLIS);
    feed.startCounting();
    List<Host> inside = lost.stream().map(Member::host).toList();
    List<Host> outside = sound.stream().map(Member::host).toList();
    scene.world.network().block(inside, outside);
    scene.world.network().block(outside, inside);
    scene.world.runFor(3 * SECONDS);
    assertEquals(0, feed.refused(), feed::toString);
    assertTrue(feed.millis(1) < 1_000, feed::toString);
  }

  private void delay(List<Member> slow, long usualMillis, long addedMillis, int withinSeconds) {
    List<Host> hosts = slow.stream().map(Member::host).toList();
    long sinceNanos = scene.world.nowNanos();
    scene
        .world
        .network()
        .setDelay((from, to, _) -> {
          long grownMillis =
              addedMillis * (scene.world.nowNanos() - sinceNanos) / (withinSeconds * SECONDS);
          boolean crosses = hosts.contains(from) != hosts.contains(to);
          return (usualMillis + (crosses ? Math.min(addedMillis, grownMillis) : 0)) * MILLIS;
        });
  }

  /** Every node gets one client, which waits for each reply. Only the sound nodes' are counted. */
  private void writeBeside(List<Member> slow) {
    scene.write(scene.rig.anyNode(), scene.newReadings(1));
    scene.nodes().forEach(node -> write(node, slow.contains(node) ? 0 : 1));
    scene.world.runFor(5 * SECONDS);
  }

  private void write(Member node, int weight) {
    scene
        .rig
        .client()
        .write(
            node,
            scene.dataset.newBatch(scene.newReadings(4)),
            stored -> {
              acknowledged += stored ? weight : 0;
              refused += stored ? 0 : weight;
              scene.world.after(200 * MILLIS, () -> write(node, weight));
            });
  }

  private void assertNoneIsRefusedFor(int seconds) {
    acknowledged = 0;
    refused = 0;
    scene.world.runFor(seconds * SECONDS);
    assertEquals(0, refused, "refused beside " + acknowledged + " that were acknowledged");
    assertTrue(acknowledged > seconds / 2, acknowledged + " were acknowledged");
  }
}
