package io.gridfold.env;

import java.util.concurrent.Executor;
import java.util.function.IntConsumer;

/**
 * The threads that serve clients, one for each core. They also run small searches, so that a query
 * is read, searched and answered on one thread. Any thread may call.
 */
public interface QueryLoops {
  /** How long a search may keep a loop from its sockets. */
  long BRIEF_NANOS = 5 * Tuning.MILLIS;

  int count();

  /** Runs a task on a loop, and tells it which: at once, if the caller is one. */
  void enter(IntConsumer task);

  /** Runs tasks in order, ahead of the searches. */
  Executor loop(int index);

  /** Queues a search, on the caller's loop if it is one. Any loop that is free may take it. */
  void queue(Runnable search);

  /**
   * Runs part of a queued search. It returns false if it broke that off at a {@link Turn#giveWay},
   * for taking more than {@link #BRIEF_NANOS}.
   */
  boolean runBriefly(Runnable part);

  /** The waits of these loops' tasks and searches are counted here. */
  CoreLoad load();
}
