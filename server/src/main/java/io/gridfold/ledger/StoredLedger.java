package io.gridfold.ledger;

import io.gridfold.consensus.Group;
import io.gridfold.consensus.StoredLog;
import io.gridfold.env.Disk;
import io.gridfold.env.Stored;

/** The ledger as a stopped node's folder has it. One that was no member's is at cut 0. */
public final class StoredLedger {
  private final LedgerState state;
  private final boolean damaged;
  private final Group group;

  /** Blocks on the disk, and does not change it. */
  public StoredLedger(Disk disk) {
    StoredLog log = StoredLog.read(disk);
    damaged = log.damaged();
    group = log.group();
    state =
        log.snapshot() instanceof byte[] snapshot
            ? new LedgerState(Stored.decode(snapshot, LedgerState.Image.class))
            : new LedgerState();
    log.commands().forEach(command -> state.apply(Stored.decode(command, Entry.class)));
  }

  /** Whether it once went on past its cut. */
  public boolean isDamaged() {
    return damaged;
  }

  public Group group() {
    return group;
  }

  public long cut() {
    return state.cut;
  }

  public ClusterMap map() {
    return state.map;
  }

  public CutLog cuts() {
    return state.cuts;
  }
}
