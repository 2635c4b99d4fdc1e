package io.gridfold.sim;

import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.intake.IntakeMessage;
import io.gridfold.merge.MergeMessage;
import io.gridfold.sim.check.Reading;
import io.gridfold.sim.client.Client;
import io.gridfold.sim.cluster.Member;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

/** One tile of a dataset has lost a write, and takes no more. */
final class HeldNeighbourTest {
  private final Scene scene = new Scene(1, Scene.oneTile(), 5);

  @Test
  void writesToItsOtherTileGoOnAtTheSameMoment() {
    scene.write(scene.rig.anyNode(), scene.newReadings(5));
    // The horizon's fall gives the earlier times a tile of their own.
    for (long millis : new long[] {60_000, 0}) {
      scene.dataset.retain(millis);
      // A node that had not heard of the write names too early a cut, and asks for a resend.
      if (!setsRetention(millis)) {
        assertTrue(setsRetention(millis));
      }
    }
    long earlierMillis = scene.world.nowMillis() - 70_000;
    scene.awaitTrim();
    loseAWrite();
    scene.world.runFor(30 * SECONDS);

    Member gateway = scene.rig.anyNode();
    var held = new ArrayList<Boolean>();
    var other = new ArrayList<Boolean>();
    for (int i = 0; i < 5; i++) {
      var earlier = List.of(new Reading("car", earlierMillis, i, i, i));
      scene.rig.client().write(gateway, scene.dataset.newBatch(scene.newReadings(1)), held::add);
      scene.rig.client().write(gateway, scene.dataset.newBatch(earlier), other::add);
    }
    scene.world.runFor(6 * SECONDS);
    assertEquals(Collections.nCopies(5, false), held);
    assertEquals(Collections.nCopies(5, true), other);
  }

  private boolean setsRetention(long millis) {
    var set =
        Client.naming(scene.nodes().getFirst().service().orElseThrow()).setRetention("d", millis);
    assertTrue(scene.world.runUntil(set::isDone, 5 * SECONDS));
    return !set.isCompletedExceptionally();
  }

  private void loseAWrite() {
    var two = new TreeSet<String>();
    scene.swallow((to, message) ->
        switch (message) {
          case IntakeMessage.StoreChunk _ ->
              !(two.contains(to.id().name()) || (two.size() < 2 && two.add(to.id().name())));
          case IntakeMessage.FetchedChunks _, MergeMessage.Slices _ -> true;
          default -> false;
        });
    scene.write(scene.rig.anyNode(), scene.newReadings(5));
    two.forEach(name -> scene.rig.cluster().remove(scene.node(name)));
    scene.swallow((_, _) -> false);
  }
}
