package io.gridfold.consensus;

import io.gridfold.consensus.Consensus.Machine;
import io.gridfold.env.NodeId;
import io.microraft.statemachine.StateMachine;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Feeds the machine. It outlives a member's sleep, and skips what the next start replays, so the
 * machine never goes back. Owned by the consensus loop.
 */
final class Applier {
  private final Machine machine;
  private long appliedIndex;
  private @Nullable NodeId shownLeader;
  private List<NodeId> shownVoters = List.of();

  Applier(Machine machine) {
    this.machine = machine;
  }

  /** Tells the machine, if this is news. */
  void show(@Nullable NodeId leader, List<NodeId> voters) {
    if (!Objects.equals(leader, shownLeader) || !voters.equals(shownVoters)) {
      shownLeader = leader;
      shownVoters = voters;
      machine.onGroup(leader, voters);
    }
  }

  /** Whether the machine has gone beyond an index, as it has while a new start replays the log. */
  boolean isPast(long index) {
    return index < appliedIndex;
  }

  void showNoLeader() {
    show(null, shownVoters);
  }

  /** The machine as one start's MicroRaft sees it. */
  StateMachine on(RaftLoop loop) {
    return new StateMachine() {
      @Override
      public Object runOperation(long index, Object operation) {
        if (operation instanceof byte[] command) {
          loop.callBack(() -> advance(index, () -> machine.apply(command)));
        }
        return true;
      }

      @Override
      public void installSnapshot(long index, List<Object> chunks) {
        loop.callBack(() -> advance(index, () -> machine.restore((byte[]) chunks.getFirst())));
      }

      @Override
      public void takeSnapshot(long index, Consumer<Object> chunks) {
        loop.callBack(() -> {
          // Every start is given the last snapshot, so none is taken twice.
          if (isPast(index)) {
            throw new IllegalStateException(
                "cannot take snapshot " + index + " after entry " + appliedIndex);
          }
          chunks.accept(new SnapshotWriter.Unencoded(machine.snapshot()));
        });
      }

      @Override
      public Object getNewTermOperation() {
        return RaftModels.NEW_TERM;
      }
    };
  }

  private void advance(long index, Runnable step) {
    if (index > appliedIndex) {
      appliedIndex = index;
      step.run();
    }
  }
}
