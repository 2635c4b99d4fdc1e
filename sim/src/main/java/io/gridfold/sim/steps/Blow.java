package io.gridfold.sim.steps;

import static io.gridfold.env.Tuning.SECONDS;

/** What happens to a trial's victims. */
public enum Blow {
  LOST_FOR_GOOD,
  /** Its machine loses power. */
  RESTARTED,
  /** Only its process ends, so it keeps its voucher. */
  CRASHED,
  /** It comes back with an empty disk. */
  DESTROYED,
  PAUSED,
  /** It reboots with the disk that it had before the task began. */
  ROLLED_BACK,
  /** The same with no reboot, so its voucher shows that the disk is old. */
  PUT_BACK,
  CUT_OFF;

  /** Long enough to be marked down, but not to be given up. */
  static final long AWAY_NANOS = 2 * SECONDS;

  /** Whether the victim must then hold a roll call. */
  boolean leavesItUnproven() {
    return this != PAUSED && this != CUT_OFF && this != CRASHED;
  }
}
