package io.gridfold.sim.steps;

/** What a cluster is in the middle of when a trial's fault comes. */
enum Task {
  JOIN,
  /** Of a node that is not in the ledger. */
  DRAIN,
  /** The drain of a ledger member. */
  HAND_OVER,
  HAND_OVER_BY_THE_LEADER,
  /** After a node that is not in the ledger is lost for good. */
  REPAIR,
  /** After a ledger member is. */
  LEDGER_REPAIR;

  boolean isOfAnOutsider() {
    return this == DRAIN || this == REPAIR;
  }

  boolean isRepair() {
    return this == REPAIR || this == LEDGER_REPAIR;
  }
}
