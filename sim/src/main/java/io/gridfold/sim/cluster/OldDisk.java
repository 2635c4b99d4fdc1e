package io.gridfold.sim.cluster;

import static io.gridfold.env.Tuning.SECONDS;

import io.gridfold.sim.world.World;

/**
 * An operator who knows that a node has an old disk, and empties that if the node keeps asking for
 * it. No other node is helped, so one that asks in error never heals. The world owns it.
 */
public final class OldDisk {
  private static final int PATIENT_SECONDS = 5;

  private final World world;
  private final Member member;
  private int askedSeconds;

  private OldDisk(World world, Member member) {
    this.world = world;
    this.member = member;
  }

  /** Looks after the node until it is next ready. */
  public static void watch(World world, Member member) {
    world.after(SECONDS, new OldDisk(world, member)::look);
  }

  private void look() {
    String step = "put the newer one back, or start " + member.name() + " on an empty one";
    askedSeconds = member.waitsWith(step) ? askedSeconds + 1 : 0;
    if (askedSeconds > PATIENT_SECONDS) {
      world.meters().counter("old disks emptied by the operator", "").accept(1);
      member.host().crash();
      member.host().disk().wipe();
    } else if (!member.isReady()) {
      world.after(SECONDS, this::look);
    }
  }
}
