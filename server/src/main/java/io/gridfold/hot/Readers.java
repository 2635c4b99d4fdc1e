package io.gridfold.hot;

import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Keeps an index's blocks from being freed under a search, and never makes either side wait. A
 * search enters the present epoch. Retiring blocks ends that epoch, and whoever is the last to
 * leave it, and all earlier ones, frees them. Any thread may call it.
 */
final class Readers {
  /** It is held by its searches, by the epoch before it, and while it is the present. */
  static final class Epoch {
    private final AtomicInteger holds;
    private List<Block> retired = List.of();
    private @Nullable Epoch next;

    private Epoch(int holds) {
      this.holds = new AtomicInteger(holds);
    }
  }

  final BlockPool pool;

  private volatile Epoch present = new Epoch(1);

  Readers(BlockPool pool) {
    this.pool = pool;
  }

  Epoch enter() {
    while (true) {
      Epoch epoch = present;
      int holds = epoch.holds.get();
      if (holds > 0 && epoch.holds.compareAndSet(holds, holds + 1)) {
        return epoch;
      }
    }
  }

  void leave(Epoch entered) {
    for (Epoch epoch = entered; epoch != null && epoch.holds.decrementAndGet() == 0; ) {
      epoch.retired.forEach(pool::free);
      epoch = epoch.next;
    }
  }

  /** A search that begins now must have no way to these blocks. */
  synchronized void retire(List<Block> blocks) {
    Epoch ending = present;
    var next = new Epoch(2);
    ending.retired = blocks;
    ending.next = next;
    present = next;
    leave(ending);
  }
}
