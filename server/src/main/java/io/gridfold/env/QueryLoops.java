package io.gridfold.env;

/**
 * The threads for small searches, one for each core. They serve no sockets, so no request and no
 * reply waits for a search. Any thread may call.
 */
public interface QueryLoops {
  /** How long a search may keep a thread from the others. */
  long BRIEF_NANOS = 5 * Tuning.MILLIS;

  int count();

  /** Searches begin in the order given. */
  void queue(Runnable search);

  /**
   * Runs part of a queued search. It returns false if it broke that off at a {@link Turn#giveWay},
   * for taking more than {@link #BRIEF_NANOS}.
   */
  boolean runBriefly(Runnable part);

  /**
   * Runs the last step of a queued search, within about a millisecond. Those of several searches
   * run together, and so wake the threads that reply only once.
   */
  void handOver(Runnable answer);

  /** The waits of the searches are counted here. */
  CoreLoad load();
}
