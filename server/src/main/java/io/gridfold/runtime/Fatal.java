package io.gridfold.runtime;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Stops the process when a task fails, since the state that the task left cannot be trusted. */
public final class Fatal {
  /** The exit status, which is EX_SOFTWARE. */
  public static final int STATUS = 70;

  private static final Logger LOG = LoggerFactory.getLogger(Fatal.class);

  private Fatal() {}

  /** Logs the failure and ends the process at once, unless only a stand-in has failed. */
  public static void halt(Throwable failure) {
    if (StandInThreads.absorbs(failure)) {
      return;
    }
    try {
      StopReason reason = StopReason.of(failure);
      LOG.atError()
          .setCause(reason.needsTrace() ? failure : null)
          .log("This node stops: {}. {}.", reason.cause(), reason.advice());
    } finally {
      Runtime.getRuntime().halt(STATUS);
    }
  }

  /** Wraps a task for an executor that would otherwise log its exception and go on. */
  static Runnable guard(Runnable task) {
    return () -> {
      try {
        task.run();
      } catch (Throwable failure) {
        halt(failure);
      }
    };
  }
}
