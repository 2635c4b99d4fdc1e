package io.gridfold.sim.steps;

import static io.gridfold.env.Tuning.SECONDS;

/** What happens to a trial's victims. */
public enum Blow {
  LOST_FOR_GOOD,
  RESTARTED,
  /** It comes back with an empty disk. */
  DESTROYED,
  PAUSED,
  /** It comes back with the disk that it had before the task began. */
  ROLLED_BACK,
  CUT_OFF;

  /** Long enough to be marked down, but not to be given up. */
  static final long AWAY_NANOS = 2 * SECONDS;

  boolean endsTheProcess() {
    return this != PAUSED && this != CUT_OFF;
  }
}
