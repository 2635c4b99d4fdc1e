package io.gridfold.identity;

import io.gridfold.env.NameTakenException;
import io.gridfold.env.NodeId;
import io.gridfold.env.Tuning;
import io.gridfold.identity.IdentityMessage.NameInUse;
import io.gridfold.identity.IdentityMessage.ThisIs;
import io.gridfold.identity.IdentityMessage.WhoAreYou;
import io.gridfold.ledger.Context;
import io.gridfold.ledger.map.NodeInfo;
import org.jspecify.annotations.Nullable;

/**
 * This process's hold on its name. It waits while others say that the name is in use, and stops
 * once the ledger has given it to a later process. Owned by the main loop.
 */
final class OwnName {
  /** How long a process that has been seen running must be silent before its name is taken. */
  private static final long WAIT_NANOS = 3 * Tuning.SECONDS;

  private final Context context;
  private final OwnCluster cluster;
  private final Notices notices;
  private final String address;
  private final long startedMillis;

  /** Unlike the view's, this outlasts being forgotten by the map. */
  private long incarnation;

  private @Nullable String inUseAt;
  private long toldAtNanos;

  OwnName(Context context, OwnCluster cluster, Notices notices, String address) {
    this.context = context;
    this.cluster = cluster;
    this.notices = notices;
    this.address = address;
    startedMillis = context.env().wallClock().millis();
  }

  /** The address of the process that this one waits for, or null. */
  @Nullable String waitsFor() {
    return incarnation == 0 && context.nowNanos() - toldAtNanos < WAIT_NANOS ? inUseAt : null;
  }

  void onAsk(NodeId from, long process, WhoAreYou ask) {
    // Another cluster's node is answered too, so that it knows whom it has met.
    var _ = cluster.accepts(from, ask.clusterId());
    var answer =
        new ThisIs(
            ask.round(), cluster.id(), incarnation, startedMillis, waitsFor() != null, address);
    context.env().network().send(from, process, answer);
  }

  void onNameInUse(NameInUse news) {
    ThisIs holder = news.holder();
    if (cluster.isOther(holder.clusterId())) {
      return;
    }
    notices.raise(
        "Two processes are named %s. The one at %s has the name, and the one at %s waits. Stop one."
            .formatted(news.name(), holder.address(), news.other().address()));
    if (news.name().equals(context.self()) && news.holderProcess() != context.view().bootNonce()) {
      if (incarnation != 0 && holder.incarnation() > incarnation) {
        throw new NameTakenException(context.self(), holder.address());
      }
      inUseAt = holder.address();
      toldAtNanos = context.nowNanos();
    }
  }

  /** It must run before anything else sees the view's new cut. */
  void onAdvance() {
    if (context.view().registeredAt() != 0) {
      incarnation = context.view().registeredAt();
    } else if (incarnation != 0
        && context.map().node(context.self()) instanceof NodeInfo other
        && other.bootNonce() != context.view().bootNonce()) {
      throw new NameTakenException(context.self(), other.address());
    }
  }
}
