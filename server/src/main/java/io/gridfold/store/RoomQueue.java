package io.gridfold.store;

import java.util.LinkedHashSet;
import java.util.List;

/**
 * Shares out room among stores' jobs without blocking a thread: a job that finds too little is
 * woken when some is given back. Any thread may call it.
 */
final class RoomQueue {
  private final LinkedHashSet<Job> waiting = new LinkedHashSet<>();
  private long room;

  RoomQueue(long room) {
    this.room = room;
  }

  /** Takes this much room if it is there, and says whether it was. */
  private synchronized boolean enter(long size, Job job) {
    if (size > room) {
      waiting.add(job);
      return false;
    }
    room -= size;
    return true;
  }

  synchronized long room() {
    return room;
  }

  /** Gives room back. */
  private void leave(long size) {
    List<Job> woken;
    synchronized (this) {
      room += size;
      woken = List.copyOf(waiting);
      waiting.clear();
    }
    woken.forEach(Job::run);
  }

  /** Runs a task within this much room if it is there, and says whether it was. */
  boolean within(long size, Job job, Runnable task) {
    if (!enter(size, job)) {
      return false;
    }
    try {
      task.run();
    } finally {
      leave(size);
    }
    return true;
  }
}
