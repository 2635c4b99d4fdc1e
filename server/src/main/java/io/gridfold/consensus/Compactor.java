package io.gridfold.consensus;

import io.gridfold.consensus.ConsensusMessage.RaftAppend;
import io.microraft.RaftRole;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.log.RaftLog;
import io.microraft.impl.state.RaftState;

/**
 * Bounds a member's log in bytes, which MicroRaft bounds only in entries. All of it is on the heap,
 * and one entry may name every dataset. Owned by the consensus loop.
 */
final class Compactor {
  /** Larger entries than this, on average, lead to a snapshot before their number does. */
  private static final int USUAL_ENTRY_BYTES = 1 << 10;

  private final RaftNodeImpl raft;
  private final RaftState state;
  private final RaftLoop loop;
  private final Log log;
  private final Applier applier;
  private final long mostBytes;

  /** The entries between these indexes have been applied, and have so many bytes. */
  private long snapshotIndex;

  private long countedIndex;
  private long bytes;

  Compactor(RaftNodeImpl raft, RaftLoop loop, Log log, Applier applier, int snapshotEvery) {
    this.raft = raft;
    this.state = raft.state();
    this.loop = loop;
    this.log = log;
    this.applier = applier;
    mostBytes = (long) snapshotEvery * USUAL_ENTRY_BYTES;
  }

  /** Takes a snapshot if one is due. It never writes more than the entries that it replaces. */
  void step() {
    RaftLog entries = state.log();
    if (snapshotIndex != entries.snapshotIndex()) {
      snapshotIndex = entries.snapshotIndex();
      countedIndex = snapshotIndex;
      bytes = 0;
    }
    while (countedIndex < state.lastApplied()) {
      bytes += RaftModels.bytes(entries.getLogEntry(++countedIndex));
    }
    int snapshotBytes = log.snapshot() instanceof Snapshot last ? last.state().length : 0;
    if (bytes > Math.max(mostBytes, snapshotBytes)
        && state.role() != RaftRole.CANDIDATE
        && !applier.isPast(countedIndex)) {
      var taken = raft.takeSnapshot();
      loop.callBack(() -> {
        if (taken.isCompletedExceptionally()) {
          throw new IllegalStateException("no snapshot was taken", taken.exceptionNow());
        }
      });
    }
  }

  /** Call it as soon as MicroRaft has taken a snapshot, whatever led to that. */
  void onSnapshot() {
    RaftRing.keepBeforeSnapshot(state.log(), mostBytes / 4);
  }

  /**
   * Members take snapshots at indexes of their own, so a leader may repeat entries that this one no
   * longer has. MicroRaft would refuse those for ever. They are committed, so they match.
   */
  RaftAppend withoutCompacted(RaftAppend append) {
    long previous = append.previous().index();
    RaftLog entries = state.log();
    if (previous >= entries.snapshotIndex() || entries.containsLogEntry(previous)) {
      return append;
    }
    var at = new Position(entries.snapshotEntry().getTerm(), entries.snapshotIndex());
    var later = append.entries().stream().filter(entry -> entry.index() > at.index()).toList();
    return new RaftAppend(append.term(), at, later, append.commit(), append.ticket());
  }
}
