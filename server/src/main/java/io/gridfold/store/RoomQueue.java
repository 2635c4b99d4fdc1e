package io.gridfold.store;

import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Shares out room among stores' jobs without blocking a thread: a job that finds too little is
 * woken when some is given back. Any thread may call it.
 */
final class RoomQueue {
  private final LinkedHashSet<Job> waiting = new LinkedHashSet<>();

  /** Those of them that no job passes, unless it is urgent too. */
  private final Set<Job> urgent = new HashSet<>();

  private long room;

  RoomQueue(long room) {
    this.room = room;
  }

  /** Takes this much room if it is there, and says whether it was. */
  private synchronized boolean enter(long size, Job job, boolean first) {
    if (size > room || (!first && !urgent.isEmpty())) {
      waiting.add(job);
      if (first) {
        urgent.add(job);
      }
      return false;
    }
    urgent.remove(job);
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
    return within(size, job, false, task);
  }

  /** The same for an urgent task, whose job must ask again when it is woken. */
  boolean withinFirst(long size, Job job, Runnable task) {
    return within(size, job, true, task);
  }

  private boolean within(long size, Job job, boolean first, Runnable task) {
    if (!enter(size, job, first)) {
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
