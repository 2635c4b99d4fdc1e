package io.gridfold.ledger;

import io.gridfold.api.Refusal;
import io.gridfold.api.Refusal.Reason;
import io.gridfold.ledger.map.TileHold;

/** The refusals that several roles give. */
public final class Refusals {
  private Refusals() {}

  public static Refusal noDataset(String name) {
    return new Refusal(Reason.NOT_FOUND, "there is no dataset named " + name);
  }

  /** Why a tile that is held refuses writes, and perhaps queries. */
  public static String held(TileHold hold) {
    return hold.lacksReadings()
        ? "no running node has some acknowledged readings of tile "
            + hold.tile()
            + "; the status names them, and says what to do"
        : "tile " + hold.tile() + " takes no writes until it has two copies again; see the status";
  }

  public static Refusal noMajority() {
    return new Refusal(
        Reason.UNAVAILABLE, "this node cannot reach a majority of the ledger's members");
  }

  /** The given refusal, unless the node is cut off, which is then the truer cause. */
  public static Refusal unlessCutOff(Context context, Reason reason, String why) {
    return context.freshness().isInTouch() ? new Refusal(reason, why) : noMajority();
  }

  /** For a change: the given refusal, unless the ledger cannot commit, which is the truer cause. */
  public static Refusal unlessStalled(Context context, Reason reason, String why) {
    return context.freshness().canCommit()
        ? new Refusal(reason, why)
        : unlessCutOff(
            context,
            Reason.UNAVAILABLE,
            "the ledger has no leader, so nothing can be stored; check that its members are running, reach each other and have room on their disks");
  }
}
