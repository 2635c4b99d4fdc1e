package io.gridfold.sim;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.sim.load.Collapse;
import io.gridfold.sim.load.ManyMachines;
import io.gridfold.sim.world.World;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A small size of the drill. */
class ManyMachinesTest {
  @Test
  void aQueryMostlyAsksOneNodeAndALostMachineCostsNoRequest() {
    Collapse.Result result = ManyMachines.LOST_MACHINE.run(new World(1), 13, 1);
    assertEquals(List.of(), result.misses());
    assertTrue(result.report().get("answers equal to a scan") > 0, result::toString);
    assertTrue(result.report().get("before: reads sent for 100 queries") < 100, result::toString);
  }

  @Test
  @ExpectedToFail("flood, later")
  void smallNodesServeOnInAFlood() {
    assertEquals(List.of(), ManyMachines.ENDLESS_FLOOD.run(new World(1), 3, 1).misses());
  }

  /** The machines are three quarters busy before it gathers. */
  @Test
  @ExpectedToFail("small queries: ")
  void aCrowdCostsNoQuery() {
    assertEquals(List.of(), ManyMachines.CROWD.run(new World(1), 7, 10).misses());
  }
}
