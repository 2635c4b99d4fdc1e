package io.gridfold.cli.node;

import io.gridfold.api.ClusterStatus.TileStatus;
import io.gridfold.env.DiskFullException;
import io.gridfold.http.HttpSettings;
import io.gridfold.http.Rehearsal;
import io.gridfold.node.Node;
import io.gridfold.runtime.ScratchEnv;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Chooses the {@link Rehearsal} of a node that has just started. A cluster with readings already
 * exercises all but the node's front end. An empty one exercises nothing, so a {@link StandIn}
 * takes its place.
 *
 * @param folder the stand-in's
 */
record RequestWarmUp(Node node, HttpSettings settings, Path folder) {
  private static final Logger LOG = LoggerFactory.getLogger(RequestWarmUp.class);

  /**
   * Waits until the node can serve, and rehearses.
   *
   * @param storeWarmUp null on a small node, which has no CPU to spare beside real work
   */
  void run(@Nullable Thread storeWarmUp) throws InterruptedException {
    Rehearsal.awaitReady(node.service(), Long.MAX_VALUE);
    if (node.awaitsLoad().join()) {
      onStandIn();
    } else if (storeWarmUp != null) {
      List<TileStatus> tiles = node.service().status().join().tiles();
      if (!tiles.isEmpty()) {
        Rehearsal.onCluster(settings, node.service(), tiles, storeWarmUp);
      }
    }
  }

  private void onStandIn() throws InterruptedException {
    LOG.info("The cluster is empty, so this node warms up on a stand-in, which keeps nothing.");
    try (var scratch = new ScratchEnv(folder)) {
      Rehearsal.onStandIn(settings, StandIn.start(scratch.env()));
    } catch (DiskFullException ignored) {
      // Real work then warms the node.
    }
  }
}
