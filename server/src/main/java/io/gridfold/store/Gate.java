package io.gridfold.store;

import java.util.LinkedHashSet;
import java.util.List;

/**
 * Holds stores' work back without blocking a thread: whoever finds it shut is called when it opens.
 * Any thread may call it.
 */
final class Gate {
  private final LinkedHashSet<Runnable> waiting = new LinkedHashSet<>();
  private boolean shut;

  /** Returns whether the gate is open. If not, it will run the task, once, when it is. */
  synchronized boolean pass(Runnable whenOpen) {
    if (shut) {
      waiting.add(whenOpen);
    }
    return !shut;
  }

  /** Passes, and shuts the gate behind. */
  synchronized boolean enter(Runnable whenOpen) {
    boolean passed = pass(whenOpen);
    shut = true;
    return passed;
  }

  synchronized void shut() {
    shut = true;
  }

  /** Runs the waiting tasks, so call it with no lock held. */
  void open() {
    List<Runnable> woken;
    synchronized (this) {
      shut = false;
      woken = List.copyOf(waiting);
      waiting.clear();
    }
    woken.forEach(Runnable::run);
  }
}
