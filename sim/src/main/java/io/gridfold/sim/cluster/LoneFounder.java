package io.gridfold.sim.cluster;

import static io.gridfold.env.Tuning.MILLIS;

import io.gridfold.sim.world.World;

/**
 * An operator who tells a lone founder that its cluster has not grown, whenever it asks, until it
 * is first given seeds. The world owns it.
 */
public final class LoneFounder {
  public static final String QUESTION = "cannot tell whether its cluster has grown";

  private final World world;
  private boolean away;

  LoneFounder(World world) {
    this.world = world;
  }

  /** From now on nobody answers. */
  public void leave() {
    away = true;
  }

  void onStart(Member member) {
    away |= !member.contacts().seeds().isEmpty();
    look(member, member.host().starts());
  }

  private void look(Member member, long start) {
    if (away || member.host().starts() != start || member.serves()) {
      return;
    }
    if (member.waitsWith(QUESTION)) {
      member.trustFolder();
    }
    world.after(500 * MILLIS, () -> look(member, start));
  }
}
