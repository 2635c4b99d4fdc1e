package io.gridfold.consensus;

import io.microraft.impl.log.RaftLog;
import io.microraft.impl.util.ArrayRingbuffer;
import io.microraft.model.log.LogEntry;
import java.lang.reflect.Field;

/**
 * Reaches the ring in which MicroRaft keeps its entries. To install a snapshot MicroRaft clears one
 * slot for every index that the snapshot skips, which for an empty member is the ledger's whole
 * life.
 */
final class RaftRing {
  private RaftRing() {}

  /** Empties the ring and moves it just past this index, if all of its entries are before that. */
  static void skipThrough(RaftLog log, long index) {
    ArrayRingbuffer<?> ring = ring(log);
    // The ring counts from 0, and the log from 1.
    if (ring.tailSequence() < index - 1) {
      ring.clear();
      ring.setHeadSequence(index);
      ring.setTailSequence(index - 1);
    }
  }

  /**
   * Keeps only so many bytes of the entries that the snapshot covers. MicroRaft keeps a fixed
   * number, and for that even moves the ring's head back over slots that it has emptied.
   */
  static void keepBeforeSnapshot(RaftLog log, long mostBytes) {
    ArrayRingbuffer<?> ring = ring(log);
    long head = log.snapshotIndex();
    long bytes = 0;
    while (head > ring.headSequence()
        && ring.read(head - 1) instanceof LogEntry entry
        && (bytes += RaftModels.bytes(entry)) <= mostBytes) {
      head--;
    }
    for (long slot = ring.headSequence(); slot < head; slot++) {
      ring.set(slot, null);
    }
    ring.setHeadSequence(head);
  }

  private static ArrayRingbuffer<?> ring(RaftLog log) {
    try {
      Field ring = RaftLog.class.getDeclaredField("log");
      ring.setAccessible(true);
      return (ArrayRingbuffer<?>) ring.get(log);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("this version of MicroRaft keeps its entries differently", e);
    }
  }
}
