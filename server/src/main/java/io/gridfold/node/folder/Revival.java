package io.gridfold.node.folder;

import io.gridfold.consensus.Consensus;
import io.gridfold.control.Sequencer;
import io.gridfold.control.health.ControlMessage.AskSeen;
import io.gridfold.control.health.ControlMessage.TellSeen;
import io.gridfold.env.NodeId;
import io.gridfold.env.Pacer;
import io.gridfold.env.Tuning;
import io.gridfold.identity.PeerGate;
import io.gridfold.ledger.Context;
import io.gridfold.ledger.cut.LedgerMachine;
import io.gridfold.ledger.map.NodeInfo;
import io.gridfold.ledger.map.Voters;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Holds a ledger that has stood still against what the nodes outside it have seen. Members that all
 * have old disks cannot tell by themselves, and a sole member has no fellow to ask. So their leader
 * writes no entry, and thus registers no start, until it has asked the other nodes in its map, or
 * most members have shown vouchers. Owned by the main loop.
 */
public final class Revival {
  private static final Logger LOG = LoggerFactory.getLogger(Revival.class);
  private static final long ASK_NANOS = 100 * Tuning.MILLIS;

  /** How long the rest may take to answer, once the ledger could do without them. */
  private static final int PATIENT_ASKS = 10;

  private static final int ASKS_PER_WARNING = 300;

  private final Context context;
  private final Consensus consensus;
  private final LedgerMachine machine;
  private final PeerGate admission;
  private final FolderKeeper keeper;

  private final Sequencer sequencer;
  private final Collection<NodeId> absent;
  private final Pacer asker;
  private List<NodeId> voters = List.of();
  private boolean leads;
  private long allAsks;
  private @Nullable Inventory found;
  private @Nullable Inquiry inquiry;

  /** What a new leader has heard so far. */
  private static final class Inquiry {
    final Set<NodeId> answered = new HashSet<>();
    final Set<NodeId> reading = new HashSet<>();
    final Set<NodeId> vouched = new HashSet<>();
    final TreeMap<NodeId, TellSeen> knowMore = new TreeMap<>();
    boolean anyInTouch;
    int asks;
    int patientAsks;
  }

  /** The sequencer hears that this node leads only once it may write. */
  public Revival(
      Context context,
      LedgerMachine machine,
      PeerGate admission,
      FolderKeeper keeper,
      Sequencer sequencer,
      Collection<NodeId> absent) {
    this.context = context;
    this.machine = machine;
    this.admission = admission;
    this.keeper = keeper;

    this.sequencer = sequencer;
    this.absent = absent;
    consensus = admission.consensus();
    asker = new Pacer(context.loop(), () -> ASK_NANOS, this::ask);
  }

  public void start() {
    context
        .view()
        .onAdvance(() -> {
          if (leads && !unheard().isEmpty()) {
            asker.later();
          }
        });
  }

  private List<NodeId> unheard() {
    return context.map().header().voters().unheard();
  }

  public void onFound(Inventory inventory) {
    found = inventory;
  }

  public void onGroup(@Nullable NodeId leader, List<NodeId> newVoters) {
    boolean led = leads;
    leads = context.self().equals(leader);
    voters = newVoters;

    if (!leads) {
      inquiry = null;
    } else if (!led
        && !context.freshness().isInTouch()
        && (voters.size() > 3 || !(outsiders().isEmpty() && seeds().isEmpty()))) {
      inquiry = new Inquiry();
      asker.soon();
    }
    sequencer.onGroup(inquiry == null ? leader : null, voters);
  }

  public void onAsk(NodeId from) {
    context.send(from, seen());
  }

  private TellSeen seen() {
    return new TellSeen(
        admission.knownClusterId(),
        Math.max(context.view().cut(), found == null ? 0 : found.cut()),
        consensus.known().index(),
        found != null,
        context.freshness().isInTouch(),
        isVouched(),
        context.view().furthestChain());
  }

  /** A sole member's folder may be from before the others joined, and then they speak first. */
  public void onFollow(NodeId from, long afterCut) {
    if (isSole() && afterCut > machine.appliedCut()) {
      context.send(from, new AskSeen());
    }
  }

  /** A sole member follows nobody, so the sender's ledger may have grown since this folder's. */
  public void onEntries(NodeId from) {
    if (isSole()) {
      context.send(from, new AskSeen());
    }
  }

  public void onTell(NodeId from, TellSeen seen) {
    boolean ours = seen.clusterId() == context.map().header().clusterId();
    boolean forked = ours && context.view().chain().partsFrom(seen.chain());
    if (forked && !isSole()) {
      if (inquiry instanceof Inquiry open) {
        // It has not answered for this fork, though it is in reach.
        open.reading.add(from);
      }
      return;
    }

    boolean ahead = ours && isAhead(seen);
    if ((ahead || forked) && isSole()) {
      // Any other leader may just have been deposed, which it will soon find.
      keeper.condemn("node " + from + " has cut " + seen.cut());
    }
    if (ours && seen.inTouch() && unheard().contains(from)) {
      sequencer.unheard.remove(from);
    }
    if (inquiry instanceof Inquiry open) {
      (seen.complete() ? open.answered : open.reading).add(from);
      if (ahead) {
        open.knowMore.put(from, seen);
      } else if (seen.complete()) {
        // An operator has emptied its folder.
        open.knowMore.remove(from);
      }
      open.anyInTouch |= ours && seen.inTouch() && !isSole();
      if (ours && seen.vouched()) {
        open.vouched.add(from);
      }
      review(open);
    }
  }

  private boolean isAhead(TellSeen seen) {
    return seen.cut() > machine.appliedCut() || seen.groupIndex() > consensus.known().index();
  }

  /** Why this node, which leads, writes no entry, or null if it does. */
  public @Nullable String whyWaiting() {
    if (!(inquiry instanceof Inquiry open)) {
      return null;
    }
    if (open.knowMore.isEmpty() && outsiders().isEmpty()) {
      return "the ledger's leader waits to hear what its other members and its seeds have seen";
    }
    return !open.knowMore.isEmpty()
        ? ("node %1$s has seen more of the ledger than its members %2$s hold. If the folder of %1$s"
                + " has been in a trial, start %1$s on an empty one. Otherwise their folders are out"
                + " of date. Put the newer ones back, or empty those of former members")
            .formatted(open.knowMore.firstKey(), voters)
        : ("the ledger's members cannot tell whether their folders are out of date, and wait to"
                + " hear from one of %s. Start one; if all are lost for good, restart the members"
                + " with them declared absent")
            .formatted(outsiders().stream().map(NodeInfo::id).sorted().limit(10).toList());
  }

  private boolean isSole() {
    return leads && voters.size() == 1;
  }

  /** A sole member's seeds are not in its map, but they follow its ledger while they wait. */
  private List<NodeId> seeds() {
    return isSole() ? consensus.seeds() : List.of();
  }

  private List<NodeInfo> outsiders() {
    return context.map().nodes().stream()
        .filter(node -> node.takesWork() && !voters.contains(node.id()))
        .filter(node -> !absent.contains(node.id()))
        .toList();
  }

  private void ask() {
    if (!(inquiry instanceof Inquiry open)) {
      if (leads && !unheard().isEmpty()) {
        unheard().forEach(node -> context.send(node, new AskSeen()));
        asker.later();
      }
      return;
    }
    for (NodeInfo node : context.map().nodes()) {
      if (!node.id().equals(context.self()) && !open.answered.contains(node.id())) {
        context.send(node.id(), new AskSeen());
      }
    }
    seeds().forEach(seed -> context.send(seed, new AskSeen()));
    open.knowMore.keySet().forEach(node -> context.send(node, new AskSeen()));
    open.patientAsks += mayDoWithoutTheRest(open) ? 1 : 0;
    if (++open.asks % (2 * PATIENT_ASKS) == 0 && open.patientAsks == 0 && open.reading.isEmpty()) {
      // The others may reach only another member, or have given their new addresses only to it.
      consensus.handOver(List.of(voters.get((voters.indexOf(context.self()) + 1) % voters.size())));
    }
    if (++allAsks % ASKS_PER_WARNING == 3 * PATIENT_ASKS) {
      LOG.warn("The ledger writes nothing: {}.", whyWaiting());
    }
    review(open);
    asker.later();
  }

  /**
   * It must heal though one machine is lost for good, and a copy must not wait for the original's
   * nodes.
   */
  private boolean mayDoWithoutTheRest(Inquiry open) {
    List<NodeInfo> outsiders = outsiders();
    return admission.isDisplaced()
        || (!isSole() && outsiders.stream().map(NodeInfo::machine).distinct().count() < 2)
        || outsiders.stream().map(NodeInfo::id).anyMatch(open.answered::contains);
  }

  private boolean isVouched() {
    return consensus.isSettled() && context.freshness().isVouchedFor();
  }

  private boolean haveMostOnlyPaused(Inquiry open) {
    long others = voters.stream().filter(open.vouched::contains).count();
    return !isSole() && others + (isVouched() ? 1 : 0) >= Voters.majority(voters.size());
  }

  private boolean haveMostVotersSpoken(Inquiry open) {
    long others =
        voters.stream()
            .filter(voter -> open.answered.contains(voter) || open.reading.contains(voter))
            .count();
    return others + 1 >= Voters.majority(voters.size());
  }

  private void review(Inquiry open) {
    boolean current =
        open.anyInTouch || haveMostOnlyPaused(open) || context.freshness().isInTouch();
    boolean enough =
        current
            || open.patientAsks > PATIENT_ASKS
            || (haveMostVotersSpoken(open)
                && outsiders().stream().allMatch(node -> open.answered.contains(node.id())));
    // A step of the voters goes on meanwhile, and a follower may have stored it first.
    open.knowMore.values().removeIf(seen -> !isAhead(seen));
    boolean outdated = !open.knowMore.isEmpty() || context.view().cut() > machine.appliedCut();
    if (enough && !outdated && open.answered.containsAll(seeds())) {
      inquiry = null;
      allAsks = 0;
      sequencer.onGroup(context.self(), voters);
      if (!current) {
        sequencer.unheard.add(
            context.map().nodes().stream()
                .map(NodeInfo::id)
                .filter(node -> !node.equals(context.self()) && !open.answered.contains(node))
                .toList());
      }
    }
  }
}
