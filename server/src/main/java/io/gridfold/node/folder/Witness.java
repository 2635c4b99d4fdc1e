package io.gridfold.node.folder;

import io.gridfold.consensus.Consensus;
import io.gridfold.consensus.Group;
import io.gridfold.env.NodeId;
import io.gridfold.env.Pacer;
import io.gridfold.env.Tuning;
import io.gridfold.ledger.Context;
import io.gridfold.ledger.cut.LedgerMachine;
import io.gridfold.ledger.map.NodeInfo;
import io.gridfold.ledger.map.Voters;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the ledger's present members on this node's disk. The node may once have been one and have
 * forgotten it. A fellow member of that time that returns with an old disk will ask it, and must
 * hear that their group is over. Owned by the main loop.
 */
public final class Witness {
  private static final long REPEAT_NANOS = 200 * Tuning.MILLIS;

  private final Context context;
  private final Consensus consensus;
  private final LedgerMachine machine;
  private final Pacer pacer;

  public Witness(Context context, Consensus consensus, LedgerMachine machine) {
    this.context = context;
    this.consensus = consensus;
    this.machine = machine;
    pacer = new Pacer(context.loop(), () -> REPEAT_NANOS, this::store);
  }

  /** Call it whenever the view advances. */
  public void wake() {
    if (unstored() != null) {
      pacer.soon();
    }
  }

  /**
   * Whether a registered node's disk holds all that it could have lost of the ledger: who the
   * members are, and if it is one, their log. A voter must also count, in Raft and in rounds.
   */
  public boolean hasCaughtUp() {
    Voters voters = context.map().header().voters();
    boolean member =
        voters.contains(context.self())
            || (voters.raft() != null && voters.raft().has(context.self()));
    return unstored() == null
        && context.freshness().counts()
        && !isTheMissingVoter(voters)
        && (consensus.isSettled() || !isRaftVoter(voters))
        && (!member
            || (consensus.hasLog() && machine.appliedCut() >= context.view().incarnation()));
  }

  private boolean isRaftVoter(Voters voters) {
    return voters.raft() != null && voters.raft().voters().contains(context.self());
  }

  /** Until it votes again, stopping another node would stop the cluster. */
  private boolean isTheMissingVoter(Voters voters) {
    return voters.pair() instanceof List<NodeId> pair
        && !pair.contains(context.self())
        && context.map().node(context.self()) instanceof NodeInfo self
        && !self.draining()
        && context.map().mayVoteBeside(self, pair);
  }

  private void store() {
    if (unstored() instanceof Group group) {
      consensus.remember(group);
      pacer.later();
    }
  }

  /** Until the node has registered, its folder may be of another cluster than its view. */
  private @Nullable Group unstored() {
    Group group = context.map().header().voters().raft();
    return group != null
            && group.index() > consensus.known().index()
            && context.view().isRegistered()
        ? group
        : null;
  }
}
