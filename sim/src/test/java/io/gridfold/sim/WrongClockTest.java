package io.gridfold.sim;

import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.sim.client.Rig;
import io.gridfold.sim.cluster.Member;
import io.gridfold.sim.cluster.Settings;
import io.gridfold.sim.world.World;
import java.util.List;
import org.junit.jupiter.api.Test;

class WrongClockTest {
  @Test
  void theStatusNamesTheNodeWhoseClockIsOff() {
    var world = new World(1);
    Rig rig = Rig.start(world, Settings.tiny(), 4, 4);
    rig.health().await();
    assertEquals(List.of(), rig.health().latest().orElseThrow().warnings());
    Member slow = rig.cluster().members().getLast();
    slow.host().skewWallClock(-3_605_000);
    world.runFor(5 * SECONDS);
    List<String> warnings = rig.health().latest().orElseThrow().warnings();
    assertEquals(1, warnings.size(), warnings::toString);
    assertTrue(
        warnings
            .getFirst()
            .matches("The clock of node " + slow.name() + " is 360\\d seconds behind.*"),
        warnings::toString);
  }
}
