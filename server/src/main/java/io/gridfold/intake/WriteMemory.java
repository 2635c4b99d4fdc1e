package io.gridfold.intake;

import io.gridfold.env.HeapShare;
import io.gridfold.env.Tuning;

/**
 * The one account of the heap that rows hold on their way from a client to a tile. Each queue has a
 * share, which may grow until it is as large as what is left. So together they stay within the
 * account, and none that is stuck can starve another. Owned by the main loop.
 */
public final class WriteMemory {
  private final long limitBytes;
  private long usedBytes;

  public WriteMemory(Tuning tuning) {
    limitBytes = tuning.bytesFor(HeapShare.WRITE_QUEUES);
  }

  public Share newShare() {
    return new Share();
  }

  /** What one queue holds. */
  public final class Share {
    private long bytes;

    private Share() {}

    /** An empty queue has room for anything. */
    public boolean hasRoom() {
      return bytes == 0 || bytes < limitBytes - usedBytes;
    }

    public boolean isEmpty() {
      return bytes == 0;
    }

    /** Adds bytes, or with a negative number gives them back. */
    public void add(long more) {
      set(bytes + more);
    }

    /** One outsize request counts as a full share, so that the later queues can still take it. */
    public void set(long newBytes) {
      usedBytes += Math.min(newBytes, limitBytes / 2) - Math.min(bytes, limitBytes / 2);
      bytes = newBytes;
    }
  }
}
