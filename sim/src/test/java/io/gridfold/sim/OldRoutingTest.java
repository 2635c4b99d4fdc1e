package io.gridfold.sim;

import static io.gridfold.env.Tuning.MILLIS;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.intake.IntakeMessage;
import io.gridfold.ledger.TileSet;
import io.gridfold.sim.check.Dataset;
import io.gridfold.sim.client.Client.Outcome;
import java.util.BitSet;
import org.junit.jupiter.api.Test;

class OldRoutingTest {
  /** Every batch of one dataset comes as if its gateway's map had no tile yet. */
  @Test
  void rowsRoutedByAnOldMapReachTheirTileInAChunkWithOthers() {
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
                    1)
                : message);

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
}
