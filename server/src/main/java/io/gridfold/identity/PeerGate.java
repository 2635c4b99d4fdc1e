package io.gridfold.identity;

import io.gridfold.consensus.Consensus;
import io.gridfold.consensus.ConsensusMessage;
import io.gridfold.consensus.Group;
import io.gridfold.env.Message;
import io.gridfold.env.Network;
import io.gridfold.env.NodeId;
import io.gridfold.identity.IdentityMessage.AskCluster;
import io.gridfold.identity.IdentityMessage.FolderGreeting;
import io.gridfold.identity.IdentityMessage.Greeting;
import io.gridfold.identity.IdentityMessage.NameInUse;
import io.gridfold.identity.IdentityMessage.TellCluster;
import io.gridfold.identity.IdentityMessage.ThisIs;
import io.gridfold.identity.IdentityMessage.Whereabouts;
import io.gridfold.identity.IdentityMessage.WhoAreYou;
import io.gridfold.ledger.Context;
import io.gridfold.ledger.LeaderMessage.Join;
import io.gridfold.ledger.LedgerMessage.Entries;
import io.gridfold.ledger.LedgerMessage.LedgerImage;
import io.gridfold.ledger.map.ClusterMap;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Stands between the network and the rest of a node, and lets through only what comes from its own
 * cluster and from the one process that has each name. Owned by the main loop.
 */
public final class PeerGate {
  /**
   * What a node's folder says of it.
   *
   * @param clusterId 0 if it names none
   * @param map the one at the end of its own log, which is at {@code cut}
   * @param group the members that this log knows to be committed
   * @param stamps those beside that log
   */
  public record Remembered(
      long clusterId,
      List<Start> starts,
      long cut,
      ClusterMap map,
      Group group,
      Set<Long> stamps) {}

  private final Context context;
  private final Contacts contacts;
  private final Notices notices;
  private final OwnCluster cluster;
  private final OwnName name;
  private final Addresses addresses;
  private final Absent absent;
  private final RaftFence fence;
  private final Sightings sightings;
  private final NameHolders holders;
  private final Founding founding;
  private final Growth growth;
  private TrialWatch trials;
  private Network.Receiver roles = (_, _, _) -> {};

  /**
   * Make it before anything else listens to the view. {@code raft} starts Raft, given the way by
   * which it must send.
   */
  public PeerGate(
      Context context,
      Contacts contacts,
      String address,
      Remembered remembered,
      boolean staysAlone,
      Absent absent,
      Function<BiConsumer<NodeId, ConsensusMessage>, Consensus> raft) {
    this.context = context;
    this.contacts = contacts;
    this.absent = absent;
    notices = new Notices(context.loop());
    cluster = new OwnCluster(context, notices, remembered.clusterId());
    name = new OwnName(context, cluster, notices, address);
    addresses = new Addresses(context, contacts, address, remembered);
    trials = new TrialWatch(context, addresses, remembered, () -> consensus().known());
    fence = new RaftFence(context, cluster, name, absent, remembered.starts(), this::wrap, raft);
    sightings = new Sightings(context, contacts, cluster, name, addresses, fence::members);
    holders = new NameHolders(context, cluster, this::fromHolder, fence::onHolder);
    founding = new Founding(context, contacts, cluster, fence.consensus);
    growth = new Growth(context, contacts, staysAlone, notices, fence.consensus);
    context.view().onAdvance(name::onAdvance);
    context.view().onAdvance(cluster::onAdvance);
    context.view().onAdvance(addresses::onAdvance);
    context
        .view()
        .onAdvance(
            () -> absent.onAdvance(context.view(), trials.folderCut(), trials.storedGroup()));
    context.feed().onLevel(addresses::onEntries);
  }

  private IdentityMessage wrap(NodeId to, Greeting greeting) {
    return trials.wrap(to, greeting);
  }

  /** Goes on as if the start had read this from its log, which it could not. */
  public void takeBackLog(Remembered remembered) {
    addresses.recall(remembered);
    trials = new TrialWatch(context, addresses, remembered, () -> consensus().known());
    fence.takeBackLog();
  }

  /** An id as clients see it, or null for 0. */
  public static @Nullable String showClusterId(long clusterId) {
    return clusterId == 0 ? null : OwnCluster.show(clusterId);
  }

  public Consensus consensus() {
    return fence.consensus;
  }

  /** Starts delivery. Raft's messages go straight to it. */
  public void listen(Network.Receiver receiver) {
    roles = receiver;
    context.env().network().onDisconnected(this::onDisconnected);
    context.env().network().listen(this::receive);
    sightings.start();
    growth.start();
  }

  private void receive(NodeId from, long process, Message message) {
    switch (message) {
      case WhoAreYou ask -> name.onAsk(from, process, ask);
      case ThisIs answer -> holders.onAnswer(from, process, answer);
      case NameInUse news -> name.onNameInUse(news);
      case AskCluster ask -> context.env().network().send(from, process, founding.answer(ask));
      case TellCluster answer -> context.peers().receive(answer);

      default -> {
        if (from.equals(context.self())) {
          roles.receive(from, process, message);
        } else {
          holders.receive(from, process, message);
        }
      }
    }
  }

  /** A name that is not up, such as a seed's address, would be probed for ever. */
  private void onDisconnected(NodeId peer) {
    fence.consensus.onDisconnected(peer);
    if (context.map().isUp(peer)) {
      context.peers().disconnected(peer);
    }
  }

  private void fromHolder(NodeId from, long process, Message message) {
    context.peers().heard(from);
    absent.onReturn(from);
    switch (message) {
      case ConsensusMessage raft -> fence.receive(from, process, raft);
      case Whereabouts news -> sightings.onWhereabouts(from, news);
      case Greeting greeting -> {
        trials.forget(from);
        fence.onGreeting(from, process, greeting);
      }
      case FolderGreeting offer -> onFolderGreeting(from, process, offer);
      default -> {
        if (passes(from, message)) {
          if (message instanceof Join join) {
            growth.onJoin(join.node());
          }
          roles.receive(from, process, message);
        }
      }
    }
  }

  private void onFolderGreeting(NodeId from, long process, FolderGreeting offer) {
    Greeting greeting = offer.greeting();
    if (cluster.isOther(greeting.clusterId())
        || context.view().furthestChain().partsFrom(greeting.chain())
        || !trials.keepsOut(from, offer)) {
      fromHolder(from, process, greeting);
    } else {
      // Its folder may as well be the only new one, so the others must not go on without it.
      fence.onStarts(greeting);
    }
  }

  /** Other messages count only from a process that this cluster's map has registered. */
  private boolean passes(NodeId from, Message message) {
    return switch (message) {
      case Entries entries -> cluster.accepts(from, entries.clusterId());
      case LedgerImage image -> cluster.accepts(from, image.clusterId());
      case Join join -> cluster.accepts(from, join.clusterId()) && !addresses.isDisplaced();
      default -> true;
    };
  }

  /** Call it once the folder has passed every check. */
  public void onServing() {
    cluster.onServing();
  }

  /** Founds a cluster, and gives its id. */
  public void bootstrap(List<String> replaced, CompletableFuture<String> done) {
    founding.bootstrap(holders.heard(), replaced, done);
  }

  /** The cluster's id as clients see it, or null while this node is in none. For any thread. */
  public @Nullable String clusterId() {
    return cluster.joined();
  }

  /** The id of the cluster that this node has heard of, even if it has not joined. 0 for none. */
  public long knownClusterId() {
    return cluster.id();
  }

  /** Whether this node was given none of the addresses that its folder remembers. */
  public boolean isDisplaced() {
    return addresses.isDisplaced();
  }

  /** Whether another running process has this node's name. */
  public boolean isNameInUse() {
    return name.waitsFor() != null;
  }

  /** What an operator must do before this node can join, or null if it only needs its peers. */
  private @Nullable String obstacle() {
    if (name.waitsFor() instanceof String address) {
      return "another process named %s runs at %s, so this one waits until that has stopped"
          .formatted(context.self(), address);
    }
    if (trials.obstacle() instanceof String obstacle) {
      return obstacle;
    }
    if (fence.consensus.obstacle() instanceof String obstacle) {
      return obstacle;
    }
    if (founding.knowsOfOne()) {
      return growth.obstacle(addresses.own());
    }
    String waits = "this node's folder is empty, and it waits to hear of a cluster";
    List<NodeId> others =
        contacts.all().stream().filter(node -> !node.equals(context.self())).toList();
    return (others.isEmpty() ? waits : waits + " from " + others)
        + ". If there has never been one, found it with `gridfold bootstrap`. Otherwise check that"
        + " the folder is mounted, or give --seed with a node that runs";
  }

  /** Whether it keeps a member out of Raft. That can stop the ledger after it has joined, too. */
  public boolean awaitsOperator() {
    return trials.obstacle() != null;
  }

  /** Why a node that has not joined yet is waiting. */
  public String whyWaiting() {
    if (obstacle() instanceof String obstacle) {
      return obstacle;
    }
    String waits =
        "this node waits to join its cluster; check that the ledger's members run and can be reached, and what their /readyz says";
    if (!addresses.isDisplaced() && fence.consensus.awaited() instanceof String awaited) {
      return waits + ". " + awaited + adviceOnAbsent();
    }
    if (addresses.isDisplaced()) {
      return waits
          + ". It was given none of the addresses that its folder remembers, so it dials only "
          + contacts.all();
    }
    if (consensus().known().has(context.self())) {
      return waits + ". They are " + consensus().known().members() + adviceOnAbsent();
    }
    return context.map().nodes().isEmpty()
        ? waits
            + ", or give --seed with one of them. A lone founder must also name a node to grow with, as in `--seed "
            + addresses.own()
            + "`"
        : waits;
  }

  /** See {@link Absent#advice}. */
  public String adviceOnAbsent() {
    return absent.advice();
  }

  /** What an operator should look at, in sentences. */
  public List<String> warnings() {
    return notices.current();
  }
}
