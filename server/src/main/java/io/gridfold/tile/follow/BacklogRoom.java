package io.gridfold.tile.follow;

import io.gridfold.env.HeapShare;
import io.gridfold.ledger.Context;
import java.util.function.LongConsumer;

/**
 * Bounds the chunks in all of a node's {@link Backlog}s. A chunk is listed once for each tile that
 * it touches, so a node that is far behind could not list them all. Owned by the main loop.
 */
public final class BacklogRoom {
  /** What each replica may list in any case, so that all go on. */
  private static final int LEAST_CHUNKS = 16;

  private static final int BYTES_A_CHUNK = 100;

  private final long mostChunks;
  private final LongConsumer gauge;
  private long chunks;

  public BacklogRoom(Context context) {
    mostChunks = context.tuning().bytesFor(HeapShare.CUTS) / BYTES_A_CHUNK;
    gauge =
        context.gauge(
            "gridfold_backlog_chunks",
            "Chunks that tile replicas have listed, and not yet applied.");
  }

  public boolean isEmpty() {
    return chunks == 0;
  }

  boolean allowsMore(Backlog backlog) {
    return backlog.size() < LEAST_CHUNKS || chunks < mostChunks;
  }

  void add(int more) {
    chunks += more;
    gauge.accept(chunks);
  }
}
