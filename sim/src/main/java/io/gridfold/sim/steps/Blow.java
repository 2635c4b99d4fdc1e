package io.gridfold.sim.steps;

import static io.gridfold.env.Tuning.SECONDS;

import io.gridfold.sim.cluster.Cluster;
import io.gridfold.sim.cluster.Member;

/** What happens to a trial's victims. */
enum Blow {
  LOST_FOR_GOOD,
  RESTARTED,
  /** It comes back with an empty disk. */
  DESTROYED,
  PAUSED;

  /** Long enough to be marked down, but not to be given up. */
  static final long AWAY_NANOS = 2 * SECONDS;

  void strike(Cluster cluster, Member victim) {
    switch (this) {
      case LOST_FOR_GOOD -> {
        cluster.remove(victim);
        victim.host().disk().wipe();
      }
      case RESTARTED -> victim.host().losePower();
      case DESTROYED -> {
        cluster.holdDown(victim);
        victim.host().crash();
        victim.host().disk().wipe();
        cluster.world().after(AWAY_NANOS, () -> cluster.release(victim));
      }
      case PAUSED -> {
        victim.host().pause();
        cluster.world().after(AWAY_NANOS, victim.host()::resume);
      }
    }
  }
}
