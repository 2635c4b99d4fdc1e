package io.gridfold.ledger.map;

import io.gridfold.env.OutdatedReleaseException;

/**
 * What every node of a cluster understands. The ledger holds a level, which rises only when all
 * nodes have it. A release that is to run beside the one before it raises {@link #NEWEST}, and uses
 * nothing new until the map's header shows that level.
 */
public final class FeatureLevel {
  /** This release's. It talks to no peer below it, so no feature has to wait. */
  public static final int NEWEST = 3;

  private FeatureLevel() {}

  /** Stops a node that is older than its cluster. */
  static void checkKnown(int clusterLevel) {
    if (clusterLevel > NEWEST) {
      throw new OutdatedReleaseException(clusterLevel, NEWEST);
    }
  }
}
