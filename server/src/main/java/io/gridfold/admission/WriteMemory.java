package io.gridfold.admission;

import io.gridfold.env.HeapShare;
import io.gridfold.env.MemoryQueue;
import io.gridfold.env.Tuning;

/**
 * The one account of the heap that rows hold on their way from a client to a tile. Each queue has a
 * share, which may grow until it is as large as what is left. So together they stay within the
 * account, and none that is stuck can starve another. Owned by the main loop.
 */
public final class WriteMemory {
  private final long limitBytes;
  private final long pageBytes;
  private final MemoryQueue all;

  /**
   * The flows of this node's gateway, and those of all its streams' writers. They come and go with
   * the datasets, and so need a sum of their own.
   */
  private final MemoryQueue admitted;

  private final MemoryQueue atWriters;

  public WriteMemory(Tuning tuning) {
    limitBytes = tuning.bytesFor(HeapShare.WRITE_QUEUES);
    pageBytes = tuning.pageBytes();
    all = newSum();
    admitted = newSum();
    atWriters = newSum();
  }

  public Share newShare() {
    return new Share(newSum());
  }

  public Share newGatewayShare() {
    return new Share(admitted);
  }

  public Share newWriterShare() {
    return new Share(atWriters);
  }

  /** What a request of this size counts for, over however many queues it is spread. */
  public long counted(long bytes) {
    return all.counted(bytes);
  }

  /** One outsize request counts as a full share, so that the later queues can still take it. */
  private MemoryQueue newSum() {
    return new MemoryQueue(limitBytes, limitBytes / 2);
  }

  /** What one queue holds. */
  public final class Share {
    private final MemoryQueue.Claim claim = all.new Claim();
    private final MemoryQueue.Claim inStage;

    private Share(MemoryQueue stage) {
      inStage = stage.new Claim();
    }

    /** An empty queue has room for anything. */
    public boolean hasRoom() {
      return isEmpty() || claim.bytes() < all.freeBytes();
    }

    /**
     * Whether so many more bytes fit beside the stage's other flows. Those hold one outsize request
     * among them, and large requests leave a quarter of the account to small ones and to live
     * feeds.
     */
    public boolean stageHasRoomFor(long more, Flow flow) {
      long others = inStage.othersBytes();
      boolean favoured =
          more <= pageBytes || (flow.urgency().isRecent() && more <= limitBytes / 16);
      return others == 0
          || others + all.counted(more) <= (favoured ? limitBytes : limitBytes / 4 * 3);
    }

    public long bytes() {
      return claim.bytes();
    }

    public boolean isEmpty() {
      return claim.bytes() == 0;
    }

    /** Adds bytes, or with a negative number gives them back. */
    public void add(long more) {
      set(claim.bytes() + more);
    }

    public void set(long newBytes) {
      claim.set(newBytes);
      inStage.set(newBytes);
    }
  }
}
