package io.gridfold.node;

import io.gridfold.env.Pacer;
import io.gridfold.env.Tuning;
import io.gridfold.identity.PeerGate;
import io.gridfold.ledger.Context;
import io.gridfold.ledger.LeaderMessage.Join;
import io.gridfold.ledger.map.NodeInfo;
import io.gridfold.node.folder.FolderCheck;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Registers this start in the ledger, and logs why that takes long. Owned by the main loop. */
final class Registrar {
  private static final Logger LOG = LoggerFactory.getLogger(Registrar.class);
  private static final long REPEAT_NANOS = 200 * Tuning.MILLIS;
  private static final long FIRST_WARNING_NANOS = 3 * Tuning.SECONDS;
  private static final long WARN_AGAIN_NANOS = 30 * Tuning.SECONDS;

  private final Context context;
  private final PeerGate admission;
  private final FolderCheck folder;
  private final NodeInfo self;
  private final Pacer pacer;
  private long warnAtNanos;

  Registrar(Context context, NodeConfig config, PeerGate admission, FolderCheck folder) {
    this.context = context;
    this.folder = folder;
    this.admission = admission;
    self =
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
            false,
            false,
            config.kernel(),
            0,
            config.share());
    pacer = new Pacer(context.loop(), () -> REPEAT_NANOS, this::join);
    warnAtNanos = context.nowNanos() + FIRST_WARNING_NANOS;
  }

  /** Call it at the start, and whenever the view advances. */
  void wake() {
    if (!isDone()) {
      pacer.soon();
    }
  }

  private boolean isDone() {
    return context.view().isRegistered()
        && context.map().node(self.id()) instanceof NodeInfo mapped
        && !mapped.lacksDetailsOf(self);
  }

  private void join() {
    if (isDone()) {
      return;
    }
    if (!admission.isNameInUse()) {
      long clusterId = context.map().header().clusterId();
      var join =
          new Join(
              self.stamped(folder.stampToRegister()),
              context.view().chain().end(),
              clusterId,
              admission.isDisplaced());
      context.sendToLeader(join);
      if (context.missesLeader() && context.map().node(self.id()) == null) {
        context.map().header().voters().current().forEach(voter -> context.send(voter, join));
      }
    }
    if (!context.view().isRegistered() && context.nowNanos() - warnAtNanos > 0) {
      warnAtNanos = context.nowNanos() + WARN_AGAIN_NANOS;
      LOG.warn("Not ready: {}.", admission.whyWaiting());
    }
    pacer.later();
  }
}
