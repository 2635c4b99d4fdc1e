package io.gridfold.store;

import io.gridfold.cell.Workspace;
import java.lang.ref.SoftReference;
import java.util.ArrayDeque;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Lends workspaces for building segments, and keeps a few between uses. Any thread may call it. */
final class Workspaces {
  private static final int MOST_KEPT = 2;

  /** The collector takes them back when they have long been idle, or memory is short. */
  private final ArrayDeque<SoftReference<Workspace>> kept = new ArrayDeque<>();

  /** What the task builds must not outlive it. */
  <T extends @Nullable Object> T lend(Function<Workspace, T> task) {
    Workspace space = take();
    T result = task.apply(space);
    keep(space);
    return result;
  }

  private synchronized Workspace take() {
    while (!kept.isEmpty()) {
      if (kept.pop().get() instanceof Workspace space) {
        return space;
      }
    }
    return new Workspace();
  }

  private synchronized void keep(Workspace space) {
    if (kept.size() < MOST_KEPT) {
      kept.push(new SoftReference<>(space));
    }
  }
}
