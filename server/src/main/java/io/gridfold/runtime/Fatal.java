package io.gridfold.runtime;

import java.io.UncheckedIOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Stops the process when a task fails, since the state that the task left cannot be trusted. */
public final class Fatal {
  /** The exit status, which is EX_SOFTWARE. */
  public static final int STATUS = 70;

  private static final Logger LOG = LoggerFactory.getLogger(Fatal.class);

  private Fatal() {}

  /** Logs the failure and ends the process at once. */
  public static void halt(Throwable failure) {
    try {
      String advice =
          switch (failure) {
            case UncheckedIOException io
                when String.valueOf(io.getCause()).endsWith("Map failed") ->
                "It has more files than the system lets it map. Raise vm.max_map_count, then start it again";
            case UncheckedIOException _ ->
                "Check or replace its disk, then start it again; it refills from its peers";
            case OutOfMemoryError _ -> "Start it again with more --memory";
            default -> "This is a bug. Start it again, and report this trace";
          };
      LOG.error("This node stops: {}. {}.", failure.toString(), advice, failure);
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
