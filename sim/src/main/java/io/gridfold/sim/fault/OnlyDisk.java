package io.gridfold.sim.fault;

import static io.gridfold.env.Tuning.SECONDS;

import io.gridfold.sim.client.Rig;
import io.gridfold.sim.cluster.Member;
import io.gridfold.sim.world.SimDisk;
import io.gridfold.sim.world.World;
import java.util.ArrayList;
import java.util.List;

/**
 * Harms the disk of a node that has the only copy of something. It must then stop, or still give
 * every reading: the history fails on an answer with less. The world owns it.
 */
public final class OnlyDisk {
  private final Rig rig;
  private final Member member;
  private final List<String> stops = new ArrayList<>();

  public OnlyDisk(Rig rig, Member member) {
    this.rig = rig;
    this.member = member;
    member.host().disk().allowStops(stops::add);
  }

  /** Flips a bit of any one file or loses it, while the node runs or after it has lost power. */
  public void strike() {
    World world = rig.world();
    if (world.chance(0.5)) {
      member.host().losePower();
    }
    SimDisk disk = member.host().disk();
    String path = world.pick(disk.paths());
    if (world.chance(0.5)) {
      disk.flipBit(path);
    } else {
      disk.loseFile(path);
    }
  }

  /**
   * Runs the world until all is well again or the node has stopped, and gives each stop's reason.
   */
  public List<String> await() {
    World world = rig.world();
    world.runFor(3 * SECONDS);
    long sinceNanos = world.nowNanos();
    rig.health()
        .await(
            () -> !stops.isEmpty() || rig.health().problem(sinceNanos).isEmpty(),
            member + " neither stops nor heals");
    var outcomes = new ArrayList<Boolean>();
    rig.health()
        .await(
            () -> {
              rig.client().exportAll(member, outcomes::add);
              return !stops.isEmpty() || outcomes.contains(true);
            },
            member + " neither stops nor answers");
    return List.copyOf(stops);
  }
}
