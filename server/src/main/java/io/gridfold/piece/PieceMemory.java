package io.gridfold.piece;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/**
 * The heap that a node's pieces share. When it is full, those in use stay and no more are adopted:
 * viewers ask in a cycle, so dropping the least recently used would drop each just before its turn.
 * Any thread may call.
 */
public final class PieceMemory {
  private static final long SWEEP_NANOS = 1_000_000_000;

  final LongSupplier clock;

  private final long limitBytes;
  private final LongConsumer gauge;
  private final AtomicLong usedBytes = new AtomicLong();
  private final Set<TilePieces> holders = new LinkedHashSet<>();
  private long sweptAtNanos;

  public PieceMemory(long limitBytes, LongSupplier nanoClock, LongConsumer bytesGauge) {
    this.limitBytes = limitBytes;
    clock = nanoClock;
    gauge = bytesGauge;
    sweptAtNanos = nanoClock.getAsLong();
  }

  /** Whether another may be adopted. An eighth is left for those that grow. */
  boolean hasRoom() {
    // A tile that gets no rows does not tend its own.
    dueForSweep().forEach(TilePieces::dropUnused);
    return usedBytes.get() < limitBytes - limitBytes / 8;
  }

  /** Panes save less than adopting does, so they leave more room. */
  boolean hasRoomForPanes() {
    return usedBytes.get() < limitBytes - limitBytes / 3;
  }

  boolean isOver() {
    return usedBytes.get() > limitBytes;
  }

  void add(long bytes) {
    gauge.accept(usedBytes.addAndGet(bytes));
  }

  synchronized void setHolding(TilePieces tile, boolean holding) {
    var _ = holding ? holders.add(tile) : holders.remove(tile);
  }

  private synchronized List<TilePieces> dueForSweep() {
    long now = clock.getAsLong();
    if (now - sweptAtNanos < SWEEP_NANOS) {
      return List.of();
    }
    sweptAtNanos = now;
    return List.copyOf(holders);
  }
}
