package io.gridfold.env;

/** The cluster uses features that this release lacks. It stops the node. */
public final class OutdatedReleaseException extends IllegalStateException {
  public OutdatedReleaseException(int clusterLevel, int ownLevel) {
    super(
        "the cluster uses feature level %d, and this release has only %d; upgrade this node"
            .formatted(clusterLevel, ownLevel));
  }
}
