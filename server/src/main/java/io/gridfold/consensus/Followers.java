package io.gridfold.consensus;

import io.gridfold.consensus.ConsensusMessage.RaftAccept;
import io.gridfold.consensus.ConsensusMessage.RaftReject;
import io.gridfold.consensus.ConsensusMessage.RaftSnapshotAsk;
import io.gridfold.consensus.ConsensusMessage.Ticket;
import io.gridfold.env.NodeId;
import io.microraft.RaftEndpoint;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.state.FollowerState;
import io.microraft.impl.state.LeaderState;
import io.microraft.impl.state.RaftState;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.log.SnapshotEntry;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The leader's handling of replies, where it differs from MicroRaft's, which takes a follower's log
 * never to shrink. Owned by the consensus loop.
 */
final class Followers {
  /** A snapshot is sent again only after this long, and as long again for each 4 MiB. */
  private static final long RESEND_SNAPSHOT_MILLIS = 2 * RaftLoop.TIMEOUT_MILLIS;

  private static final long LOST_MILLIS = 3 * RaftLoop.TIMEOUT_MILLIS;

  private static final class Peer {
    long boot;
    long bootMillis;
    long session;
    long heardMillis;
    long countedMillis;
    long nextSnapshotMillis;
  }

  private final RaftNodeImpl raft;
  private final RaftState state;
  private final RaftLoop loop;
  private final Map<NodeId, Peer> peers = new HashMap<>();
  private int ledTerm;
  private long leadingSinceMillis;

  Followers(RaftNodeImpl raft, RaftLoop loop) {
    this.raft = raft;
    this.state = raft.state();
    this.loop = loop;
  }

  long session(NodeId node) {
    return peer(node).session;
  }

  /** Forgets all about a peer's log if it has started again. Returns whether it has. */
  boolean onBoot(NodeId node, long boot) {
    Peer old = peer(node);
    if (old.boot == boot) {
      return false;
    }
    var fresh = new Peer();
    fresh.boot = boot;
    fresh.bootMillis = loop.millis();
    fresh.session = old.session + 1;
    peers.put(node, fresh);
    FollowerState follower = follower(node);
    if (follower != null) {
      follower.matchIndex(0);
      resume(node, follower, state.log().lastLogOrSnapshotIndex() + 1);
    }
    return true;
  }

  /** Stops counting a peer's copy, since another process has taken its place. */
  void forget(NodeId node) {
    if (follower(node) instanceof FollowerState replaced) {
      replaced.matchIndex(0);
    }
  }

  void onAccept(NodeId from, RaftAccept accept) {
    FollowerState follower = replying(from, accept.term(), accept.ticket());
    if (follower == null) {
      return;
    }
    if (accept.settled() && !accept.blank()) {
      peer(from).countedMillis = loop.millis();
    }
    if (accept.settled() && votes(from, accept.index())) {
      raft.handle(RaftMessages.incoming(from, accept));
      return;
    }
    if (accept.settled()) {
      follower.responseReceived(accept.ticket().flow(), loop.timeoutClockMillis());
    }
    // Any other follower is fed, but it matches only what is committed without it.
    long match = Math.min(accept.index(), state.commitIndex());
    if (match > follower.matchIndex() || accept.index() >= follower.nextIndex()) {
      follower.matchIndex(Math.max(match, follower.matchIndex()));
      resume(from, follower, accept.index() + 1);
    } else {
      follower.resetRequestBackoff();
    }
  }

  /**
   * Whether a follower that holds the log through this index is a voter. A learner becomes one only
   * once it holds its promotion, which is how a later start can tell that its copy has counted.
   */
  private boolean votes(NodeId node, long index) {
    RaftEndpoint endpoint = RaftModels.endpoint(node);
    return state.committedGroupMembers().isVotingMember(endpoint)
        || (state.isVotingMember(endpoint) && index >= state.effectiveGroupMembers().getLogIndex());
  }

  /** Steps back to the end of the follower's log at once, not by one entry for each round trip. */
  void onReject(NodeId from, RaftReject reject) {
    if (reject.term() > state.term() && follower(from) != null) {
      raft.toFollower(reject.term());
      return;
    }
    FollowerState follower = replying(from, reject.term(), reject.ticket());
    if (follower != null && reject.refusedIndex() == follower.nextIndex()) {
      long next = Math.min(reject.refusedIndex() - 1, reject.lastIndex() + 1);
      if (next > follower.matchIndex()) {
        follower.responseReceived(reject.ticket().flow(), loop.timeoutClockMillis());
        resume(from, follower, next);
      }
    }
  }

  /** A follower asks at every offer, ten times a second, also while the snapshot is on its way. */
  void onSnapshotAsk(NodeId from, RaftSnapshotAsk ask) {
    FollowerState follower = replying(from, ask.term(), ask.ticket());
    if (follower == null) {
      return;
    }
    long now = loop.millis();
    follower.responseReceived(ask.ticket().flow(), loop.timeoutClockMillis());
    Peer peer = peer(from);
    SnapshotEntry snapshot = state.log().snapshotEntry();
    if (now >= peer.nextSnapshotMillis && follower.matchIndex() < snapshot.getIndex()) {
      var chunk = (SnapshotChunk) ((List<?>) snapshot.getOperation()).getFirst();
      int bytes = RaftModels.snapshot(chunk).state().length;
      peer.nextSnapshotMillis = now + RESEND_SNAPSHOT_MILLIS * (1 + (bytes >> 22));
      follower.resetRequestBackoff();
      raft.sendSnapshotChunk(RaftModels.endpoint(from), snapshot.getIndex(), 0);
    }
  }

  /** Whether the follower answers, and holds at least the entry at this index. */
  boolean holds(NodeId node, long index) {
    FollowerState follower = follower(node);
    return follower != null && follower.matchIndex() >= index && recent(peer(node).heardMillis);
  }

  /** Whether the follower answers, its copy counts, and it is not blank. */
  boolean counts(NodeId node) {
    return recent(peer(node).countedMillis);
  }

  /** Whether the follower has not counted for longer than a pause or a quick restart explains. */
  boolean isLost(NodeId node) {
    Peer peer = peer(node);
    long sinceMillis = Math.max(leadingSinceMillis, Math.max(peer.bootMillis, peer.countedMillis));
    return loop.millis() - sinceMillis > LOST_MILLIS;
  }

  /** Call it as long as this member leads. */
  void onLeading() {
    if (ledTerm != state.term()) {
      ledTerm = state.term();
      leadingSinceMillis = loop.millis();
    }
  }

  /** Whether a quorum of the voters answer. MicroRaft's own check counts learners too. */
  boolean quorate(Group group) {
    return group.isQuorum(voter ->
        !(follower(voter) instanceof FollowerState follower)
            || loop.timeoutClockMillis() - follower.responseTimestamp() < RaftLoop.TIMEOUT_MILLIS);
  }

  private boolean recent(long millis) {
    return loop.millis() - millis < RaftLoop.TIMEOUT_MILLIS;
  }

  private void resume(NodeId node, FollowerState follower, long nextIndex) {
    follower.nextIndex(nextIndex);
    follower.resetRequestBackoff();
    raft.sendAppendEntriesRequest(RaftModels.endpoint(node));
  }

  /** The follower, unless its reply is from another term or from before its last start. */
  private @Nullable FollowerState replying(NodeId from, int term, Ticket ticket) {
    Peer peer = peer(from);
    if (term != state.term() || ticket.session() != peer.session) {
      return null;
    }
    peer.heardMillis = loop.millis();
    return follower(from);
  }

  private @Nullable FollowerState follower(NodeId node) {
    LeaderState leading = state.leaderState();
    return leading == null ? null : leading.getFollowerStateOrNull(RaftModels.endpoint(node));
  }

  private Peer peer(NodeId node) {
    return peers.computeIfAbsent(node, _ -> new Peer());
  }
}
