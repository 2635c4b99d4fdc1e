package io.gridfold.consensus;

import io.gridfold.env.Env;
import io.gridfold.env.NodeId;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * This node's part in the ledger's Raft group. Every node has one, which lies dormant unless the
 * node is a member. Any thread may call it; the work and all callbacks are on the consensus loop.
 */
public interface Consensus {
  /** The replicated state. */
  interface Machine {
    /** Takes each committed command, in order, from the last restored snapshot on. */
    void apply(byte[] command);

    /** Takes the state as it is now. The result encodes it, and is called on any thread. */
    Supplier<byte[]> snapshot();

    void restore(byte[] snapshot);

    /**
     * Tells of each change in the leader or the committed voters. This node is named as the leader
     * only once it has applied every command of earlier terms.
     */
    void onGroup(@Nullable NodeId leader, List<NodeId> voters);
  }

  /**
   * How a member behaves.
   *
   * @param founders the first members; empty on a node that joins later
   * @param snapshotEvery commands between snapshots
   * @param absent members that an operator has declared lost, and that a start does not wait for.
   *     Another thread may take names out
   * @param trustsDisk whether a sole voter may take its log for the newest, with no voucher
   * @param absentAfterNanos when a start on a whole log counts the silent members as absent too
   * @param keepsReach whether it pays for telling a damaged log from a torn one, which a later
   *     start needs even if this one waits for all
   */
  record Options(
      NodeId self,
      List<NodeId> founders,
      long electionTimeoutNanos,
      int snapshotEvery,
      Collection<NodeId> absent,
      boolean trustsDisk,
      long absentAfterNanos,
      boolean keepsReach) {
    public Options {
      if (!founders.isEmpty()) {
        Group.checkVoters(founders);
      }
    }

    long heartbeatNanos() {
      return electionTimeoutNanos / RaftLoop.HEARTBEATS_PER_TIMEOUT;
    }
  }

  /** Starts this node's part. Call it on the main loop; it does not block. */
  static Consensus start(
      Env env, Options options, Machine machine, BiConsumer<NodeId, ConsensusMessage> send) {
    var participant = new Participant(env, options, machine, send, env.random().nextLong());
    env.consensusLoop().execute(participant::start);
    return participant;
  }

  /**
   * Lets founders that all have empty disks begin a new log, which they never do by themselves. One
   * of them need be told, and it forgets that when it stops.
   */
  void found();

  /**
   * Names the other nodes that this one's options lead to. A log that shows this node as the only
   * voter may be from before the group grew, so it counts only once all of these have answered, and
   * not before this call.
   */
  void setSeeds(List<NodeId> names);

  /** The last {@link #setSeeds}, or none. */
  List<NodeId> seeds();

  /** Goes on as after a restart, under the start's number that the voucher now has. */
  void startOver();

  /**
   * The same, on the log that this start could not read at first, unless a leader has sent entries
   * meanwhile.
   */
  void takeBackLog();

  /**
   * Drops a peer's answer to this start, its vote and its copy, since another process has taken
   * that peer's place.
   */
  void forget(NodeId peer);

  /**
   * Whether this node has a log that counts. After a start on an empty disk it has none until it
   * has caught up, and until then the group cannot bear the loss of another disk.
   */
  boolean hasLog();

  /**
   * Whether this node's member is awake and is past its roll call, so that its vote and its copy
   * count. A full disk puts it to sleep.
   */
  boolean isSettled();

  /** What an operator must do about old or lost logs, or null. */
  @Nullable String obstacle();

  /** For which other members this one waits before it votes or stands, or null. */
  @Nullable String awaited();

  /** The newest committed members that this node has stored, whether or not it is one of them. */
  Group known();

  /**
   * Stores committed members of which the node has heard in another way, so that it can tell a
   * former fellow member whose disk is old. {@link #known} shows them once they are durable. Repeat
   * it until then: the disk may be full, and one of those members stores them only once it is
   * called.
   */
  void remember(Group committed);

  /**
   * Reads a little of this node's log again, and writes it afresh if it is damaged or gone. Call it
   * now and then.
   */
  void scrub();

  /** Whether the consensus loop has yet to begin the last {@link #scrub}, as when a sync hangs. */
  boolean isBusy();

  /**
   * Takes news that a peer's process seems to have ended. If it led, this member waits for it no
   * longer. A leader that most voters still hear keeps the lead, so wrong news does no harm.
   */
  void onDisconnected(NodeId peer);

  /** Takes a message from a peer's consensus. */
  void receive(NodeId from, ConsensusMessage message);

  /**
   * Appends a command if this node leads. The future gives true once this node has applied it, and
   * false as soon as that is in doubt; the command may then still commit, once.
   */
  CompletableFuture<Boolean> propose(byte[] command);

  /** Gives the lead to one of these that is a voter and has caught up, if this node leads. */
  void handOver(List<NodeId> wanted);

  /**
   * On the leader, moves the group toward these 1, 2, 3 or 5 voters, one safe step at a time, each
   * newcomer as a learner first. Repeat it until {@link Machine#onGroup} shows them. A leader that
   * is not among them hands over first. Three voters that answer are never made fewer, unless fewer
   * are wanted.
   */
  void changeVoters(List<NodeId> voters);
}
