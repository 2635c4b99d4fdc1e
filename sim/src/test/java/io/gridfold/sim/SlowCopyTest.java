package io.gridfold.sim;

import static io.gridfold.env.Tuning.MILLIS;
import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.sim.client.Rig;
import io.gridfold.sim.cluster.Member;
import io.gridfold.sim.cluster.Settings;
import io.gridfold.sim.world.Host;
import io.gridfold.sim.world.World;
import io.gridfold.tile.TileMessage;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

/** A tile takes longer to copy than the buffer, or the leader, waits for it. */
class SlowCopyTest {
  private static final Settings SETTINGS =
      Scene.oneTile().with("copyBytesPerSecond", 131_072L).with("bufferBytes", 32_768L);

  private final Set<Host> senders = new LinkedHashSet<>();

  @Test
  void itGetsItsThirdCopyWhileTheFeedGoesOn() {
    Scene scene = loseAReplicaUnderAFeed(SETTINGS, 1L << 30);
    assertTrue(scene.world.meters().count("gridfold_tile_copies_total") > 1, "one copy did it");
    scene.finish();
  }

  @Test
  @ExpectedToFail("healthy replicas")
  void evenOnADiskThatCannotHoldItTwice() {
    loseAReplicaUnderAFeed(SETTINGS, 3_000_000);
  }

  @Test
  @ExpectedToFail("healthy replicas")
  void orIfItGrowsNearlyAtThePaceOfCopying() {
    loseAReplicaUnderAFeed(SETTINGS.with("copyBytesPerSecond", 65_536L), 1L << 30);
  }

  @Test
  void aPeerThatSendsItMoreSlowlyThanItGrowsIsLeftForAnother() {
    Scene scene = withSlowSenders(1);
    List<Member> replicas = scene.replicas();
    scene.rig.cluster().remove(replicas.getLast());

    scene.feed(replicas.getFirst(), 40 * SECONDS);
    assertEquals(3, scene.status().tiles().getFirst().healthy().size());
    scene.finish();
  }

  @Test
  void andTwoSuchPeersForTheThird() {
    Scene scene = withSlowSenders(2);
    Member leaver = scene.replicas().getLast();
    scene.rig.insist("a drain", outcome -> scene.rig.client().drain(leaver, leaver, outcome));

    for (int i = 0; i < 70 && senders.size() < 3; i++) {
      scene.feed(leaver, SECONDS);
    }
    assertEquals(3, senders.size());
  }

  @Test
  void oneThatIsLateForAThirdZonePutsTheTileOnOnlyOneMoreNode() {
    Scene scene = inTwoZones();
    Member late = joinAndGetNothing(scene);
    scene.world.runFor(40 * SECONDS);
    assertEquals(List.of(late.name()), scene.status().tiles().getFirst().incoming());
    assertTrue(scene.replicas().size() <= 4, scene.replicas()::toString);

    scene.swallow((_, _) -> false);
    scene
        .rig
        .health()
        .await(
            () -> scene.replicas().size() == 3 && scene.replicas().contains(late),
            "it does not move");
    scene.finish();
  }

  @Test
  void norDoesOneThatHasLostItsRoomKeepALostReplica() {
    Scene scene = inTwoZones();
    Member late = joinAndGetNothing(scene);
    scene
        .rig
        .health()
        .await(() -> !scene.status().tiles().getFirst().incoming().isEmpty(), "no copy begins");
    late.host().disk().fill(3 * Scene.oneTile().tuning().reserveBytes());
    Member lost = scene.replicas().getLast();
    scene.rig.cluster().remove(lost);
    scene
        .rig
        .health()
        .await(
            () -> !scene.status().tiles().getFirst().replicas().contains(lost.name()),
            "the lost replica stays");
  }

  /** So many of the peers that first send a copy's bytes are slow to. */
  private Scene withSlowSenders(int slow) {
    var scene = new Scene(1, SETTINGS, 4);
    scene.write(scene.rig.anyNode(), scene.newReadings(400));
    scene.awaitTrim();
    scene
        .world
        .network()
        .setDelay((from, _, message) -> {
          if (!(message instanceof TileMessage.FileBytes)) {
            return 0;
          }
          senders.add(from);
          return senders.stream().limit(slow).anyMatch(from::equals) ? 50 * MILLIS : 0;
        });
    return scene;
  }

  private static Scene inTwoZones() {
    UnaryOperator<String> zones =
        machine -> machine.equals("new") ? "third" : "zone" + machine.hashCode() % 2;
    var scene = new Scene(Rig.start(new World(1), Scene.oneTile(), 6, 6, zones));
    scene.write(scene.rig.anyNode(), scene.newReadings(100));
    scene.awaitTrim();
    return scene;
  }

  private static Member joinAndGetNothing(Scene scene) {
    Member late = scene.rig.cluster().join("new", List.of(scene.rig.anyNode().host().id()));
    scene.swallow(
        (to, message) -> to.equals(late.host()) && message instanceof TileMessage.FileBytes);
    return late;
  }

  /** The tile grows from 1.1 to 2.6 MB meanwhile. */
  private static Scene loseAReplicaUnderAFeed(Settings settings, long spareBytes) {
    var scene = new Scene(1, settings, 4);
    for (int i = 0; i < 40; i++) {
      scene.write(scene.rig.anyNode(), scene.newReadings(100));
    }
    scene.awaitTrim();
    List<Member> replicas = scene.replicas();
    scene.nodes().stream()
        .filter(node -> !replicas.contains(node))
        .forEach(spare -> spare.host().disk().fill(spareBytes));
    scene.rig.cluster().remove(replicas.getLast());

    scene.feed(replicas.getFirst(), 30 * SECONDS);
    assertEquals(3, scene.status().tiles().getFirst().healthy().size(), "healthy replicas");
    return scene;
  }
}
