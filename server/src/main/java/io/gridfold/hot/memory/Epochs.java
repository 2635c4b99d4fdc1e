package io.gridfold.hot.memory;

import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Keeps an index's blocks from being freed under a search, and never makes either side wait. A
 * search enters the present epoch. Retiring blocks ends that epoch, and whoever is the last to
 * leave it, and all earlier ones, frees them. Any thread may call it.
 */
public final class Epochs {
  /** It is held by its searches, by the epoch before it, and while it is the present. */
  public static final class Epoch {
    private final AtomicInteger holds;
    private List<Block> retired = List.of();
    private @Nullable Epoch next;

    private Epoch(int holds) {
      this.holds = new AtomicInteger(holds);
    }
  }

  public final BlockPool pool;

  private volatile Epoch present = new Epoch(1);

  public Epochs(BlockPool pool) {
    this.pool = pool;
  }

  public Epoch enter() {
    while (true) {
      Epoch epoch = present;
      int holds = epoch.holds.get();
      if (holds > 0 && epoch.holds.compareAndSet(holds, holds + 1)) {
        return epoch;
      }
    }
  }

  public void leave(Epoch entered) {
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
