package io.gridfold.ledger.cut;

import io.gridfold.consensus.Group;
import io.gridfold.consensus.StoredLog;
import io.gridfold.env.Disk;
import io.gridfold.env.Stored;
import io.gridfold.ledger.map.ClusterMap;
import io.gridfold.ledger.map.Dataset;
import io.gridfold.ledger.map.Erasures;
import java.util.List;
import java.util.Map;

/** The ledger as a stopped node's folder has it. One that was no member's is at cut 0. */
public final class StoredLedger {
  private final LedgerState state;
  private boolean damaged;
  private final Group group;
  private Chain committedChain;
  private final List<Dataset> datasetsBeforeLastEntry;
  private final Map<Integer, Erasures> erasuresBeforeLastEntry;

  /** Blocks on the disk, and does not change it. */
  public StoredLedger(Disk disk) {
    this(StoredLog.read(disk));
  }

  public StoredLedger(StoredLog log) {
    damaged = log.damaged();
    group = log.group();
    state =
        log.snapshot() instanceof byte[] snapshot
            ? new LedgerState(Stored.decode(snapshot, LedgerState.Image.class))
            : new LedgerState();
    committedChain = state.chain;
    List<byte[]> commands = log.commands();
    int last = Math.max(0, commands.size() - 1);
    apply(commands.subList(0, last));
    datasetsBeforeLastEntry = List.copyOf(state.map.datasets());
    erasuresBeforeLastEntry = Map.copyOf(state.map.erasures());
    apply(commands.subList(last, commands.size()));
  }

  private void apply(List<byte[]> commands) {
    for (byte[] command : commands) {
      Chain before = state.chain;
      if (state.apply(command) == null) {
        damaged = true;
      } else {
        committedChain = before;
      }
    }
  }

  /** A leader proposes one entry at a time, and the last may never have been committed. */
  public List<Dataset> datasetsBeforeLastEntry() {
    return datasetsBeforeLastEntry;
  }

  public Erasures erasuresBeforeLastEntry(int dataset) {
    return erasuresBeforeLastEntry.getOrDefault(dataset, Erasures.NONE);
  }

  /** The chain that its last entry continues, which a leader had seen committed. */
  public Chain committedChain() {
    return committedChain;
  }

  /** The process that wrote its last entry. */
  public long lastWriter() {
    return state.chain.end().writer();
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
