package io.gridfold.client;

import java.net.URI;
import java.util.Collection;

/** When one kind of call asks another node while an attempt is still open. Thread-safe. */
interface Hedge {
  /** How long an attempt waits before {@link #isDue} is asked, and again after each no. */
  long nanos();

  /** Whether to ask one of the others beside the slow one. It may take a moment. */
  boolean isDue(URI slow, Collection<URI> others) throws InterruptedException;

  /** Takes the time of the attempt that answered. */
  default void observe(long attemptNanos) {}
}
