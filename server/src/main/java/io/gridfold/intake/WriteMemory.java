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
  private final long pageBytes;
  private long usedBytes;

  /** The flows of this node's gateway, and those of all its streams' writers. */
  private final Stage admitted = new Stage();

  private final Stage atWriters = new Stage();

  /** Queues that come and go with the datasets, and so need a sum of their own. */
  private static final class Stage {
    long bytes;
  }

  public WriteMemory(Tuning tuning) {
    limitBytes = tuning.bytesFor(HeapShare.WRITE_QUEUES);
    pageBytes = tuning.pageBytes();
  }

  public Share newShare() {
    return new Share(new Stage());
  }

  Share newGatewayShare() {
    return new Share(admitted);
  }

  Share newWriterShare() {
    return new Share(atWriters);
  }

  /** One outsize request counts as a full share, so that the later queues can still take it. */
  private long counted(long bytes) {
    return Math.min(bytes, limitBytes / 2);
  }

  /** What one queue holds. */
  public final class Share {
    private final Stage stage;
    private long bytes;

    private Share(Stage stage) {
      this.stage = stage;
    }

    /** An empty queue has room for anything. */
    public boolean hasRoom() {
      return bytes == 0 || bytes < limitBytes - usedBytes;
    }

    /**
     * Whether so many more bytes fit beside the stage's other flows. Those hold one outsize request
     * among them, and large requests leave a quarter of the account to small ones and to live
     * feeds.
     */
    boolean stageHasRoomFor(long more, Flow flow) {
      long others = stage.bytes - counted(bytes);
      boolean favoured = more <= pageBytes || (flow.isLive() && more <= limitBytes / 16);
      return others == 0 || others + counted(more) <= (favoured ? limitBytes : limitBytes / 4 * 3);
    }

    public boolean isEmpty() {
      return bytes == 0;
    }

    /** Adds bytes, or with a negative number gives them back. */
    public void add(long more) {
      set(bytes + more);
    }

    public void set(long newBytes) {
      long more = counted(newBytes) - counted(bytes);
      usedBytes += more;
      stage.bytes += more;
      bytes = newBytes;
    }
  }
}
