package io.gridfold.consensus;

import io.gridfold.consensus.ConsensusMessage.BootAnswer;
import io.gridfold.consensus.ConsensusMessage.BootAsk;
import io.gridfold.env.NodeId;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.state.RaftState;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks and answers the questions of a {@link Guard}, and stores what it learns. A member also asks
 * while it has no leader, which is how one that was removed finds out. Owned by the consensus loop.
 */
final class RollCall {
  private static final Logger LOG = LoggerFactory.getLogger(RollCall.class);
  private static final int WITNESS_TICKS = 8 * RaftLoop.HEARTBEATS_PER_TIMEOUT;
  private static final int EAGER_TICKS = 10 * RaftLoop.HEARTBEATS_PER_TIMEOUT;
  private static final int TICKS_PER_WARNING = 200;

  private final NodeId self;
  private final long heartbeatNanos;
  private final Guard guard;
  private final Log log;
  private final RaftNodeImpl raft;
  private final BiConsumer<NodeId, ConsensusMessage> send;

  /** Would-be leaders heard since the last round, which this member's log may not name. */
  private final Set<NodeId> callers = new TreeSet<>();

  private int waitedTicks;
  private long metGroupIndex;

  RollCall(
      Consensus.Options options,
      Guard guard,
      Log log,
      RaftNodeImpl raft,
      BiConsumer<NodeId, ConsensusMessage> send) {
    self = options.self();
    heartbeatNanos = options.heartbeatNanos();
    this.guard = guard;
    this.log = log;
    this.raft = raft;
    this.send = send;
  }

  void ask(NodeId peer) {
    send.accept(peer, new BootAsk(guard.boot(), log.standing().founders(), guard.known()));
  }

  void answer(NodeId peer, BootAsk ask) {
    guard.learn(ask.known());
    // A leader's last entry may not be synced yet, and the asker will insist on it.
    log.sync();
    send.accept(
        peer,
        new BootAnswer(
            ask.boot(),
            raft.state().term(),
            last(),
            guard.known(),
            latest(),
            guard.blank(),
            log.isProven()));
  }

  void hear(NodeId peer, BootAnswer answer) {
    guard.hear(peer, answer);
    // A refused pre-vote raises no term, so a longer log and a higher term could block each other.
    if (raft.state().leader() == null && answer.term() > raft.state().term()) {
      raft.toFollower(answer.term());
    }
  }

  void onCall(NodeId from) {
    if (!guard.known().has(from) || !guard.known().has(self)) {
      callers.add(from);
    }
  }

  /** Runs once a heartbeat. */
  void tick() {
    if (guard.settled() && raft.state().leader() != null) {
      waitedTicks = 0;
      callers.clear();
      meetNewVoters();
      return;
    }
    if (waitedTicks % (waitedTicks < EAGER_TICKS ? 2 : RaftLoop.HEARTBEATS_PER_TIMEOUT) == 0) {
      if (guard.known().has(self)) {
        callers.addAll(guard.electors(latest()));
      }
      if (guard.lacksWitness()) {
        // These are the only others that it can name. It does not wait for them: they may be gone.
        log.standing().founders().stream().filter(node -> !node.equals(self)).forEach(callers::add);
      }
      callers.forEach(this::ask);
      callers.clear();
    }
    guard.onWaited(++waitedTicks * heartbeatNanos);
    if (waitedTicks % TICKS_PER_WARNING == EAGER_TICKS
        && !guard.settled()
        && guard.known().voters().contains(self)) {
      explainWait();
    }
  }

  /** The first message between two processes is lost to their greeting, so it must be no ballot. */
  private void meetNewVoters() {
    if (metGroupIndex != guard.known().index() && guard.known().voters().contains(self)) {
      metGroupIndex = guard.known().index();
      guard.electors(latest()).forEach(this::ask);
    }
  }

  /** Brings the guard up to date with the log, and the disk with the guard. */
  void review() {
    RaftState state = raft.state();
    if (state.committedGroupMembers().getLogIndex() > guard.known().index()) {
      guard.learn(RaftModels.group(state.committedGroupMembers()));
    }
    if (guard.lacksWordOfGrowth() && log.isStillAlone()) {
      guard.onStillAlone();
    }
    if (!guard.settled() || guard.blank()) {
      guard.review(last(), latest(), waitedTicks >= WITNESS_TICKS);
      if (guard.settled() && guard.floorTerm() > state.term()) {
        raft.toFollower(guard.floorTerm());
      }
    }
    RaftLogFile.Standing stored = log.standing();
    if (stored.known().index() != guard.known().index() || stored.blank() != guard.blank()) {
      log.know(guard.known(), guard.blank());
      log.sync();
      if (!guard.settled() && guard.known().has(self)) {
        // A pair waits for its newcomer to settle, so this cannot wait for the next heartbeat.
        guard.awaited(latest()).forEach(this::ask);
      }
    }
    if (!log.isProven() && guard.hasCaughtUp(last())) {
      log.prove();
    }
  }

  Position last() {
    return RaftModels.position(raft.state().log().lastLogOrSnapshotEntry());
  }

  Group latest() {
    return RaftModels.group(raft.state().effectiveGroupMembers());
  }

  /** See {@link Consensus#obstacle}. */
  @Nullable String obstacle() {
    if (guard.lacksWordOfGrowth() && !log.isStillAlone()) {
      return "this lone node has no voucher, as after a reboot, so it cannot tell whether its cluster has grown since its folder was"
          + " written. If it has not, create the empty file ledger/trusted in that folder. If it never will, the option stay-alone spares"
          + " you this step. If it has, restart this node with another one as its seed";
    }
    List<NodeId> lost = guard.settled() ? List.of() : guard.blankMajority(last());
    return lost.isEmpty()
        ? null
        : ("the ledger's members %s, a majority, have lost their logs or have older ones, so committed entries may be gone."
                + " %s will not vote. Put their folders back, give --seed with a node that still serves, or stop the cluster and salvage its"
                + " data with `gridfold recover`. If you have put back older folders of all nodes on purpose, stop them and create the empty file ledger/trusted in each")
            .formatted(lost, self);
  }

  /** See {@link Consensus#awaited}. */
  @Nullable String awaited() {
    if (raft.state().leader() != null && guard.settled()) {
      return null;
    }
    List<NodeId> silent = guard.settled() ? List.of() : guard.awaited(latest());
    if (!silent.isEmpty()) {
      return "It has yet to hear from "
          + silent
          + (log.standing().doubted()
              ? ". Its own log may have lost its last records, so doing without those nodes' folders may lose writes"
              : "");
    }
    List<NodeId> ahead = guard.aheadOf(last());
    return ahead.isEmpty()
        ? null
        : "Only a member with a log as long as that of %s may lead, so look there first, as for a full disk"
            .formatted(ahead);
  }

  private void explainWait() {
    if (obstacle() instanceof String obstacle) {
      LOG.error("Not ready: {}.", obstacle);
    } else if (guard.isFounded()) {
      LOG.warn(
          "{} is waiting to hear from ledger members {} before it votes. Start them; if one is lost"
              + " for good and the others cannot replace it, restart this node with it declared"
              + " absent.",
          self,
          guard.awaited(latest()));
    }
  }
}
