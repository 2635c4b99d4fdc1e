package io.gridfold.sim.world;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * A slow disk, which does one sync at a time, in the order in which they are asked for. A task runs
 * in one piece, but asks for each of its syncs only when the one before has ended, so other tasks'
 * come between them. Those delay the disk's later work, though not the end of that task, which has
 * been fixed by then. The world owns it.
 */
final class SyncQueue {
  /** The syncs that one task has yet to ask for. */
  private static final class Rest {
    final long eachNanos;
    long askAtNanos;
    int count;

    Rest(long eachNanos, long askAtNanos) {
      this.eachNanos = eachNanos;
      this.askAtNanos = askAtNanos;
    }
  }

  private final PriorityQueue<Rest> rests =
      new PriorityQueue<>(Comparator.comparingLong(rest -> rest.askAtNanos));
  private @Nullable Rest ofThisTask;
  private final ArrayDeque<Long> ends = new ArrayDeque<>();
  private long freeAtNanos;

  /** Says when a sync ends that the running task asks for at this time. */
  long sync(long atNanos, long nanos) {
    if (ofThisTask instanceof Rest rest) {
      if (rest.count++ == 0) {
        rests.add(rest);
      }
      return atNanos + nanos;
    }
    while (rests.peek() instanceof Rest rest && rest.askAtNanos <= atNanos) {
      rests.remove();
      rest.askAtNanos = book(rest.askAtNanos, rest.eachNanos);
      if (--rest.count > 0) {
        rests.add(rest);
      }
    }
    ofThisTask = new Rest(nanos, book(atNanos, nanos));
    return freeAtNanos;
  }

  void endTask() {
    ofThisTask = null;
  }

  /** Gives the disk to a sync once all that were booked before it have ended. */
  long book(long atNanos, long nanos) {
    freeAtNanos = Math.max(freeAtNanos, atNanos) + nanos;
    ends.add(freeAtNanos);
    return freeAtNanos;
  }

  /** When the sync that is under way ends, or 0. */
  long nextEnd(long nowNanos) {
    ends.removeIf(end -> end <= nowNanos);
    return ends.isEmpty() ? 0 : ends.getFirst();
  }
}
