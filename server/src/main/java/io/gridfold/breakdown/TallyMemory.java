package io.gridfold.breakdown;

import io.gridfold.env.MemoryQueue;

/**
 * A node's one account for tallies: those that its searches are making, and those that wait at its
 * gateway for more. A request within both limits below always fits by itself. Each search is
 * assured of a core's part, and takes more while that is free. One that has taken more gives up at
 * its next step if the others need theirs. Any thread may use it.
 */
public final class TallyMemory {
  /** Other reads hold the room that a search needs. */
  public static final class Crowded extends RuntimeException {
    private Crowded() {
      super(null, null, false, false);
    }
  }

  private final MemoryQueue queue;
  private final long mostSearchBytes;
  private final long mostWaitingBytes;
  private final long assuredWords;

  public TallyMemory(long memoryBytes, int cores) {
    mostSearchBytes = memoryBytes / 4;
    mostWaitingBytes = memoryBytes / 8;
    assuredWords = mostSearchBytes / BreakdownVisitor.HEAP_BYTES_A_WORD / cores;
    queue = new MemoryQueue(mostSearchBytes + mostWaitingBytes, Long.MAX_VALUE);
  }

  /** What one question may hold at its gateway. */
  public long mostWaitingBytes() {
    return mostWaitingBytes;
  }

  /** For one question at its gateway, or for all the searches of one read. */
  public MemoryQueue.Claim claim() {
    return queue.new Claim();
  }

  /** One search's part of its read's claim. */
  public final class Loan implements SearchRoom, AutoCloseable {
    private final MemoryQueue.Claim read;
    private long heldWords;

    public Loan(MemoryQueue.Claim read) {
      this.read = read;
    }

    @Override
    public long assuredWords() {
      return assuredWords;
    }

    @Override
    public boolean growTo(long words) {
      // A search grows with nearly every chunk, and need not take the lock for each.
      if (words > heldWords || words < heldWords / 2) {
        hold(words + words / 64);
      }
      if (words <= assuredWords) {
        return true;
      }
      if (read.bytes() > mostSearchBytes) {
        return false;
      }
      if (queue.freeBytes() < 0) {
        throw new Crowded();
      }
      return true;
    }

    private void hold(long words) {
      synchronized (read) {
        read.set(read.bytes() + BreakdownVisitor.HEAP_BYTES_A_WORD * (words - heldWords));
      }
      heldWords = words;
    }

    @Override
    public void close() {
      if (heldWords > 0) {
        hold(0);
      }
    }
  }
}
