package io.gridfold.sim;

import static io.gridfold.env.Tuning.MILLIS;
import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.sim.cluster.Member;
import io.gridfold.sim.cluster.Settings;
import io.gridfold.tile.TileMessage;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CopySourcesTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void anEmptiedNodeTakesMostTilesFromThePeerThatSendsFaster(int slowIndex) {
    var scene = new Scene(1, Settings.tiny(), 3);
    Member emptied = scene.nodes().getLast();
    String slow = scene.nodes().get(slowIndex).name();
    scene.feed(emptied, 20 * SECONDS);
    scene.awaitTrim();
    int[] steps = {0, 0};
    scene
        .world
        .network()
        .setDelay((from, _, message) -> {
          if (!(message instanceof TileMessage.FileBytes)) {
            return 0;
          }
          boolean isSlow = from.toString().equals(slow);
          steps[isSlow ? 1 : 0]++;
          return isSlow ? 200 * MILLIS : 0;
        });

    emptied.host().crash();
    emptied.host().disk().wipe();
    scene.world.runFor(SECONDS);
    scene.finish();

    assertTrue(steps[0] > 4 * steps[1], steps[0] + " steps against " + steps[1]);
  }
}
