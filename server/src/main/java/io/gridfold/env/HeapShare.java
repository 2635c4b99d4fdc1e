package io.gridfold.env;

/**
 * What may take the heap besides requests, each in 256ths of {@link Tuning#memoryBytes}. {@link
 * MemoryAccount} chooses that number so that all of them fit at once.
 */
public enum HeapShare {
  /**
   * Tails, from the moment that their slices are taken until they are in files. The hot indexes may
   * borrow half.
   */
  UNSEALED_ROWS(96),
  /** The rows that seals and merges have unpacked, and their output. */
  BUILDS(56),
  /** The hot indexes' heads, sensors, bounds and saved boxes. */
  HOT_INDEXES(48),
  /** The pieces of heat maps. */
  PIECES(32),
  /** Rows on their way from a gateway to a tile. */
  WRITE_QUEUES(32),
  /** The tails that slow exports keep after they have been sealed. */
  EXPORTS(32),
  /** Queries that this node has taken from clients. */
  OPEN_QUERIES(16),
  /** Searches that wait for a core. */
  WAITING_SEARCHES(16),
  /** The segments' Bloom filters. */
  FILTERS(18),
  /** The totals that are remembered for segments. */
  REMEMBERED_TOTALS(8),
  /** Slices that replicas read from the buffer. */
  PULLED_SLICES(4),
  /** The cuts that are not yet trimmed. */
  CUTS(8),
  /** The newest entries of the ledger, for nodes that follow it. */
  RECENT_ENTRIES(1);

  private static final int WHOLE = 256;

  private final int parts;

  HeapShare(int parts) {
    this.parts = parts;
  }

  public long of(long memoryBytes) {
    return memoryBytes * parts / WHOLE;
  }

  /** The largest {@link Tuning#memoryBytes} whose shares all fit in so many bytes. */
  static long fitting(long bytes) {
    int all = 0;
    for (HeapShare share : values()) {
      all += share.parts;
    }
    return bytes * WHOLE / all;
  }
}
