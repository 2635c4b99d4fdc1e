package io.gridfold.node.folder;

import io.gridfold.env.NodeId;
import io.gridfold.env.Pacer;
import io.gridfold.env.Tuning;
import io.gridfold.identity.PeerGate;
import io.gridfold.ledger.Context;
import io.gridfold.ledger.LedgerMessage.AskChain;
import io.gridfold.ledger.LedgerMessage.TellChain;
import io.gridfold.ledger.cut.Chain;
import io.gridfold.ledger.map.NodeInfo;
import io.gridfold.ledger.map.Voters;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stops a node whose view or folder is of another fork than most of the voters. Such a node takes
 * none of their entries and ends no round, so it answers nothing even before it knows. Nobody stops
 * for what a minority says, or one disk alone. Owned by the main loop.
 */
public final class ForkWatch {
  private static final Logger LOG = LoggerFactory.getLogger(ForkWatch.class);
  private static final long ASK_NANOS = 500 * Tuning.MILLIS;
  private static final long WARN_NANOS = 30 * Tuning.SECONDS;

  private final Context context;
  private final PeerGate admission;
  private final FolderKeeper keeper;
  private final Stamps found;
  private final Pacer warner;

  /** When each node last showed another fork. */
  private final Map<NodeId, Long> differing = new TreeMap<>();

  public ForkWatch(Context context, PeerGate admission, FolderKeeper keeper, Stamps found) {
    this.context = context;
    this.admission = admission;
    this.keeper = keeper;
    this.found = found;
    warner = new Pacer(context.loop(), () -> WARN_NANOS, this::warn);
  }

  public void start() {
    context.loop().every(ASK_NANOS, this::ask);
  }

  /** A chain can be long, so it is sent only if the asker's may not be a part of it. */
  public void onAsk(NodeId from, AskChain ask) {
    Chain own = context.view().furthestChain();
    if (ask.clusterId() == admission.knownClusterId() && !own.holds(ask.end())) {
      context.send(from, new TellChain(own, context.map().node(from)));
    }
  }

  public void onTell(NodeId from, TellChain tell) {
    Chain own = context.view().furthestChain();
    if (!own.partsFrom(tell.chain())) {
      return;
    }
    differing.put(from, context.nowNanos());
    List<NodeId> voters = voters();
    if (voters.stream().filter(differing::containsKey).count()
        < Math.max(2, Voters.majority(voters.size()))) {
      warner.soon();
    } else if (tell.asker() instanceof NodeInfo known && isThisFolder(known)) {
      keeper.condemn("this node has another cut " + own.cut());
    } else {
      keeper.disown();
    }
  }

  /** Null unless some voter is of another fork. */
  public @Nullable String whyWaiting() {
    return differing.isEmpty()
        ? null
        : ("this node and %s have different forks of the ledger, as after a trial on copied"
                + " folders. Start whichever has the wrong one on an empty folder")
            .formatted(differing.keySet());
  }

  private boolean isThisFolder(NodeInfo registered) {
    return context.view().isRegistered()
        ? registered.bootNonce() == context.view().bootNonce()
        : registered.stamp() == context.view().bootNonce()
            || found.has(FolderPart.LEDGER, registered.stamp());
  }

  private List<NodeId> voters() {
    List<NodeId> stored = admission.consensus().known().voters();
    return context.view().isRegistered() || stored.isEmpty()
        ? context.map().header().voters().current()
        : stored;
  }

  private void ask() {
    differing.values().removeIf(atNanos -> context.nowNanos() - atNanos > 2 * ASK_NANOS);
    Chain own = context.view().furthestChain();
    if (own.cut() > 0 && !context.freshness().isInTouch()) {
      var ask = new AskChain(admission.knownClusterId(), own.end());
      voters().forEach(voter -> context.send(voter, ask));
    }
  }

  private void warn() {
    if (whyWaiting() instanceof String why) {
      LOG.warn("Not ready: {}.", why);
    }
  }
}
