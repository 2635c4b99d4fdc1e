package io.gridfold.sim;

import static io.gridfold.env.Tuning.MILLIS;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.intake.Chunk;
import io.gridfold.intake.IntakeMessage;
import io.gridfold.ledger.map.ChunkKey;
import io.gridfold.ledger.map.TileSet;
import io.gridfold.sim.check.Dataset;
import io.gridfold.sim.client.Client.Outcome;
import io.gridfold.sim.cluster.Member;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import org.junit.jupiter.api.Test;

class OldRoutingTest {
  /** Every batch of one dataset comes as if its gateway's map had no tile yet. */
  private static Scene withAnOldMap() {
    var scene = new Scene(1, Scene.oneTile(), 3);
    scene.write(scene.rig.anyNode(), scene.newReadings(1));
    scene.passCuts(scene.rig.anyNode(), 5);
    scene
        .world
        .network()
        .setWrapper((_, message) ->
            message instanceof IntakeMessage.Append append && append.tiles().contains(1)
                ? new IntakeMessage.Append(
                    append.batch(),
                    append.stream(),
                    append.flow(),
                    append.requests(),
                    TileSet.of(new BitSet()),
                    1,
                    append.onBeat())
                : message);
    return scene;
  }

  @Test
  void rowsRoutedByAnOldMapReachTheirTileInAChunkWithOthers() {
    Scene scene = withAnOldMap();
    for (int i = 0; i < 200; i++) {
      Dataset dataset = i % 8 == 0 ? scene.dataset : scene.rig.history().dataset("other");
      scene
          .rig
          .client()
          .write(scene.rig.anyNode(), dataset.newBatch(scene.newReadings(1)), Outcome.IGNORE);
      scene.world.runFor(MILLIS);
    }

    scene.finish();
    assertTrue(scene.world.meters().count("client write answered") > 200);
  }

  @Test
  void rowsRoutedByAnOldMapReachTheirTileThoughANewerBatchEndsTheChunk() {
    Scene scene = withAnOldMap();
    var mixed = new HashSet<ChunkKey>();
    scene
        .world
        .network()
        .setSpy((_, _, message) -> {
          // The dataset with the old map was made first, and so has the lower id.
          if (message instanceof IntakeMessage.StoreChunk(ChunkKey key, Chunk chunk)
              && chunk.parts().getFirst().dataset() < chunk.parts().getLast().dataset()) {
            mixed.add(key);
          }
        });

    var datasets = List.of(scene.dataset, scene.rig.history().dataset("other"));
    for (int tries = 0; mixed.size() < 5; tries++) {
      assertTrue(tries < 500, "only " + mixed.size() + " chunks end with the newer batch");
      for (Member node : scene.nodes()) {
        for (Dataset dataset : datasets) {
          scene.rig.client().write(node, dataset.newBatch(scene.newReadings(1)), Outcome.IGNORE);
        }
        // No other chunk of the same cut may name the tile.
        scene.world.runFor(50 * MILLIS);
      }
    }
    scene.finish();
  }
}
