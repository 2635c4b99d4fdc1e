package io.gridfold.consensus;

import io.gridfold.consensus.Consensus.Machine;
import io.gridfold.env.Disk;
import io.gridfold.env.NodeId;
import java.util.List;

/**
 * Makes one stopped member the group's only voter, when a majority is lost for good. Whatever was
 * committed without that member is gone. Owned by the thread that reads it.
 */
public final class Salvage {
  /**
   * How far the new history starts beyond the survivor's, so that a lost member that returns after
   * all is behind in term, log and members. It asks the survivor first, and learns that it is out.
   */
  private static final int TERM_LEAP = 10_000;

  private static final long INDEX_LEAP = 10_000_000;

  private final Log log;
  private final Machine machine;
  private final Position last;

  private Salvage(Log log, Machine machine, Position last) {
    this.log = log;
    this.machine = machine;
    this.last = last;
  }

  /**
   * Replays a member's whole log into a fresh machine, and writes nothing. The last few commands
   * may never have been committed; they are kept, since they may also have been.
   */
  public static Salvage read(Disk disk, Machine machine) {
    var log = new Log(disk, List.of());
    var last = new Position(0, 0);
    Snapshot snapshot = log.snapshot();
    if (snapshot != null) {
      machine.restore(snapshot.state());
      last = snapshot.at();
    }
    for (Entry entry : log.entries()) {
      if (entry.command() != null) {
        machine.apply(entry.command());
      }
      last = new Position(entry.term(), entry.index());
    }
    return new Salvage(log, machine, last);
  }

  /** The end of the log, at index 0 if there is none. Salvage the survivor with the greatest. */
  public Position last() {
    return last;
  }

  /** The voters as this member last knew them. */
  public List<NodeId> voters() {
    return log.standing().known().voters();
  }

  /** Atomically replaces the log with the machine's present state, and this node as sole voter. */
  public void refound(NodeId self) {
    if (last.index() == 0) {
      throw new IllegalStateException(self + " holds no ledger to salvage");
    }
    var at = new Position(log.standing().term() + TERM_LEAP, last.index() + INDEX_LEAP);
    var alone = new Group(at.index(), List.of(self), List.of());
    log.compact(new Snapshot(at, alone, machine.snapshot()));
    log.vote(at.term(), self);
    log.know(alone, false);
    log.sync();
    log.close();
  }
}
