package io.gridfold.node;

import io.gridfold.env.NodeId;
import io.gridfold.env.Pacer;
import io.gridfold.env.Tuning;
import io.gridfold.env.UnusableFolderException;
import io.gridfold.ledger.Change;
import io.gridfold.ledger.Context;
import io.gridfold.ledger.LeaderMessage.Join;
import io.gridfold.ledger.NodeInfo;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Registers this start in the ledger. Owned by the main loop. */
final class Registrar {
  private static final Logger LOG = LoggerFactory.getLogger(Registrar.class);
  private static final long REPEAT_NANOS = 200 * Tuning.MILLIS;
  private static final int TRIES_PER_WARNING = 50;

  private final Context context;
  private final NodeConfig config;
  private final long folderClusterId;
  private final Pacer pacer;
  private int tries;

  Registrar(Context context, NodeConfig config, @Nullable Identity found) {
    this.context = context;
    this.config = config;
    folderClusterId = found == null ? 0 : found.clusterId();
    pacer = new Pacer(context.loop(), () -> REPEAT_NANOS, this::check);
  }

  /** Call it at the start, and whenever the view advances. */
  void wake() {
    if (!context.view().isRegistered()) {
      pacer.soon();
    }
  }

  private void check() {
    Change.Header header = context.map().header();
    if (folderClusterId != 0 && header.clusterId() != 0 && header.clusterId() != folderClusterId) {
      throw new UnusableFolderException(
          "this node's folder holds data of another cluster",
          "Start it with an empty folder, or salvage the data with `gridfold recover`");
    }
    if (!context.view().isRegistered()) {
      join();
    }
  }

  private void join() {
    NodeId leader = context.view().leader();
    if (leader != null) {
      var node =
          new NodeInfo(
              config.self(),
              config.address(),
              config.url(),
              config.machine(),
              config.zone(),
              config.cores(),
              0,
              context.view().bootNonce(),
              NodeInfo.Health.UP,
              false);
      context.send(leader, new Join(node, context.view().cut()));
    }
    if (++tries % TRIES_PER_WARNING == 0) {
      LOG.warn(
          "still waiting to join; check that the ledger's members are running and can be reached");
    }
    pacer.later();
  }
}
