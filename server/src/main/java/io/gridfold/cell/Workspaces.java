package io.gridfold.cell;

import java.lang.ref.SoftReference;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Lends workspaces for building segments, and keeps the largest few between uses. To make room for
 * a large one's arrays, the collector may have to stop the node. Any thread may call it.
 */
public final class Workspaces {
  private static final int MOST_KEPT = 2;

  private record Kept(int capacity, SoftReference<Workspace> space) {}

  /**
   * Smallest first. The collector takes them back when they have long been idle, or memory is
   * short.
   */
  private final List<Kept> kept = new ArrayList<>();

  /** What the task builds must not outlive it. */
  public <T extends @Nullable Object> T lend(Function<Workspace, T> task) {
    Workspace space = take();
    T result = task.apply(space);
    keep(space);
    return result;
  }

  private synchronized Workspace take() {
    while (!kept.isEmpty()) {
      if (kept.removeLast().space.get() instanceof Workspace space) {
        return space;
      }
    }
    return new Workspace();
  }

  private synchronized void keep(Workspace space) {
    kept.removeIf(one -> one.space.refersTo(null));
    kept.add(new Kept(space.capacity(), new SoftReference<>(space)));
    kept.sort(Comparator.comparingInt(Kept::capacity));
    if (kept.size() > MOST_KEPT) {
      kept.removeFirst();
    }
  }
}
