package io.gridfold.sim;

import static io.gridfold.env.Tuning.MILLIS;
import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.ledger.LeaderMessage;
import io.gridfold.ledger.LedgerMessage;
import io.gridfold.reading.Box;
import io.gridfold.reading.Buckets;
import io.gridfold.sim.client.Client.Scrutiny;
import io.gridfold.sim.cluster.Member;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Only a deletion or a retention drops readings, and only those that it is meant to. */
class NothingElseDropsRowsTest {
  @ParameterizedTest
  @ValueSource(longs = {200, 1_000, 8_000})
  void aLateCopyOfADeletionSparesTheDatasetThatWasMadeSince(long lateMillis) {
    var scene = new Scene(1, Scene.oneTile(), 3);
    Member gateway = scene.rig.health().inLedger("member").getFirst();
    scene.write(gateway, scene.newReadings(10));

    scene.world.network().setEcho(lateMillis * MILLIS);
    scene.rig.client().delete(gateway, scene.dataset);
    assertTrue(
        scene.world.runUntil(
            () -> scene.world.meters().count("client delete answered") == 1, SECONDS));
    scene.world.network().setEcho(0);
    scene.write(gateway, scene.newReadings(7));
    scene.world.runFor(lateMillis * MILLIS + SECONDS);

    assertEquals(7 + 1, count(scene, gateway));
    scene.finish();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void oneFastClockExpiresNothing(int fast) {
    var scene = new Scene(1, Scene.oneTile(), 4);
    Member node = scene.nodes().get(fast);
    scene.write(node, scene.newReadings(10));

    node.host().skewWallClock(7_200_000);
    scene.world.runFor(SECONDS);
    scene.rig.client().setRetention(node, scene.dataset, 3_600_000);
    scene.world.runFor(40 * SECONDS);

    assertEquals(1, scene.world.meters().count("client retain answered"));
    assertEquals(10 + 1, count(scene, node));
    scene.finish();
  }

  @Test
  void aDeletionThatASnapshotSkipsIsNotAnsweredAsIfThereWasNothingToDelete() {
    var scene = new Scene(1, Scene.oneTile().with("memoryBytes", 1L << 17), 4);
    Member gateway = scene.nodes().getLast();
    Member other = scene.nodes().getFirst();
    scene.write(gateway, scene.newReadings(10));
    scene.awaitTrim();
    boolean[] sent = {false};
    scene.swallow((to, message) -> {
      sent[0] |= message instanceof LeaderMessage.AdminCommand;
      return sent[0]
          && to.equals(gateway.host())
          && (message instanceof LedgerMessage.Entries
              || message instanceof LedgerMessage.LedgerImage);
    });

    scene.rig.client().delete(gateway, scene.dataset);
    scene.passCuts(other, 10);
    scene.swallow((_, _) -> false);
    scene.world.runFor(2 * SECONDS);

    assertEquals(1, scene.world.meters().count("client delete UNAVAILABLE"));
    scene.finish();
  }

  /** Each write also has its marker. */
  private static long count(Scene scene, Member node) {
    long[] count = {-1};
    scene.rig.insist(
        "a count",
        outcome ->
            scene
                .rig
                .client()
                .aggregate(
                    node,
                    scene.dataset,
                    List.of(Buckets.of(Box.ALL)),
                    Scrutiny.SCAN,
                    answer -> count[0] = answer.totals().getFirst().count(0),
                    outcome));
    return count[0];
  }
}
