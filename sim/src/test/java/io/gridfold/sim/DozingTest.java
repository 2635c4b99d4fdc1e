package io.gridfold.sim;

import static io.gridfold.env.Tuning.MILLIS;
import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.api.ClusterStatus.TileStatus;
import io.gridfold.control.health.ControlMessage.Heartbeats;
import io.gridfold.intake.IntakeMessage.AskProgress;
import io.gridfold.ledger.LedgerMessage.Entries;
import io.gridfold.ledger.LedgerMessage.Follow;
import io.gridfold.sim.cluster.Member;
import io.gridfold.sim.world.Host;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Forty-eight nodes under a feed to one tile, so that most of them hold nothing. */
class DozingTest {
  private static final int WATCHED_SECONDS = 4;

  private final Set<Host> leaves = new HashSet<>();
  private final Set<Host> subscribers = new HashSet<>();
  private final Map<Host, Integer> deliveries = new HashMap<>();
  private final Map<Host, Long> cuts = new HashMap<>();
  private Scene scene;
  private Feed feed;
  private List<Member> idle;

  @BeforeEach
  void start() {
    scene = new Scene(1, Feed.settings(), 48);
    Member gateway = scene.nodes().getFirst();
    scene.write(gateway, scene.newReadings(1));
    feed = new Feed(scene.rig, "d", List.of(gateway), 500, 0);
    scene.world.runFor(8 * SECONDS);
    scene
        .world
        .network()
        .setSpy((from, to, message) -> {
          switch (message) {
            case Heartbeats beats when beats.passOn() -> leaves.add(from);
            case Follow follow when follow.subscribe() -> subscribers.add(from);
            case Entries entries -> {
              deliveries.merge(to, 1, Integer::sum);
              cuts.merge(to, entries.firstCut() + entries.entries().size() - 1, Math::max);
            }
            default -> {}
          }
        });
    scene.world.runFor(WATCHED_SECONDS * SECONDS);
    idle =
        scene.nodes().stream()
            .filter(node -> leaves.contains(node.host()) && !subscribers.contains(node.host()))
            .toList();
    assertTrue(idle.size() >= 24, idle.size() + " nodes doze");
  }

  @AfterEach
  void everyAnswerWasExact() {
    feed.stop();
    assertEquals(0, feed.refused(), feed::toString);
    idle.forEach(scene::ask);
    assertTrue(scene.rig.history().check().exact() >= idle.size());
  }

  @Test
  void theCutsComeInAFewBatchesASecond() {
    for (Member node : idle) {
      assertTrue(deliveries.get(node.host()) <= 5 * WATCHED_SECONDS, deliveries::toString);
      assertTrue(scene.rig.history().highestCut() - cuts.get(node.host()) <= 15, cuts::toString);
    }
    assertTrue(scene.rig.history().highestCut() > 20 * WATCHED_SECONDS);
  }

  @Test
  void aRequestNeitherWaitsForABatchNorRousesItsNode() {
    for (Member node : idle) {
      long sinceNanos = scene.world.nowNanos();
      scene.write(node, scene.newReadings(1));
      assertTrue(scene.world.nowNanos() - sinceNanos < 100 * MILLIS, node + " wrote slowly");
      scene.world.runFor(170 * MILLIS);
      sinceNanos = scene.world.nowNanos();
      scene.ask(node);
      assertTrue(scene.world.nowNanos() - sinceNanos < 30 * MILLIS, node + " answered slowly");
      assertTrue(!subscribers.contains(node.host()), node + " was roused");
    }
  }

  @Test
  void refusedWritesRouseNoGateway() {
    feed.stop();
    scene.swallow((_, message) -> message instanceof AskProgress);
    var flood = new Feed(scene.rig, "d", idle, 20_000, 0);
    scene.world.runFor(8 * SECONDS);
    flood.stop();
    scene.swallow((_, _) -> false);
    assertTrue(scene.world.meters().count("client write OVERLOADED") > 1_000, flood::toString);
    assertTrue(
        idle.stream().filter(node -> subscribers.contains(node.host())).count() <= 6,
        subscribers::toString);
  }

  @Test
  void aChangeOfTheMapReachesAllAtOnce() {
    feed.stop();
    long before = scene.rig.history().highestCut();
    writeTo("new");
    scene.world.runFor(50 * MILLIS);
    idle.forEach(other -> assertTrue(cuts.get(other.host()) > before, other + " has no news"));
  }

  @Test
  void aNodeThatIsGivenATileSubscribes() {
    for (Member leaving : scene.nodes().stream().filter(node -> !idle.contains(node)).toList()) {
      scene.rig.insist(
          "a drain", outcome -> scene.rig.client().drain(idle.getFirst(), leaving, outcome));
    }
    scene
        .rig
        .health()
        .await(() -> scene.replicas().stream().allMatch(idle::contains), "the tile stays");
    subscribers.clear();
    scene.world.runFor(SECONDS);
    List<Member> voters = scene.rig.health().inLedger("leader", "member");
    for (Member node : scene.replicas()) {
      assertTrue(subscribers.contains(node.host()) || voters.contains(node), node + " dozes");
    }
  }

  /** Some of so many tiles' nodes are no relays and have no stream. */
  @Test
  void aNodeWhoseTilesRestDozesUntilALateRowComes() {
    IntStream.range(0, 8).forEach(number -> writeTo("old" + number));
    scene.world.runFor(70 * SECONDS);
    subscribers.clear();
    scene.world.runFor(SECONDS);
    int resting = 0;
    for (TileStatus tile : scene.status().tiles()) {
      List<Member> dozing =
          tile.replicas().stream()
              .map(scene::node)
              .filter(node -> leaves.contains(node.host()) && !subscribers.contains(node.host()))
              .toList();
      resting += dozing.size();
      writeTo(tile.dataset());
      scene.world.runFor(20 * MILLIS);
      dozing.forEach(node -> assertTrue(subscribers.contains(node.host()), node + " dozes"));
    }
    assertTrue(resting >= 3, resting + " holders doze");
  }

  private void writeTo(String dataset) {
    var batch = scene.rig.history().dataset(dataset).newBatch(scene.newReadings(1));
    scene.rig.insist(
        "a write", outcome -> scene.rig.client().write(idle.getFirst(), batch, outcome));
  }

  @Test
  void nodesWhoseRelaysArePausedStayUp() {
    scene.nodes().stream()
        .filter(node -> !leaves.contains(node.host()) && subscribers.contains(node.host()))
        .filter(node -> !scene.replicas().contains(node))
        .limit(2)
        .forEach(relay -> {
          relay.host().pause();
          scene.world.after(6 * SECONDS, relay.host()::resume);
        });
    assertTrue(
        !scene.world.runUntil(
            () -> idle.stream().anyMatch(node -> !scene.rig.health().shows(node, "up")),
            8 * SECONDS));
  }
}
