package io.gridfold.env;

import java.time.Duration;
import java.util.OptionalLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs the faults in this program that have cost a request. It does so sparingly, since a client
 * that has found one could otherwise flood the log. Any thread may call.
 */
public final class FaultLog {
  private static final Logger LOG = LoggerFactory.getLogger(FaultLog.class);
  private static final Duration QUIET = Duration.ofSeconds(10);
  private static OptionalLong loggedAtNanos = OptionalLong.empty();

  private FaultLog() {}

  public static synchronized void log(Throwable failure, long nowNanos) {
    if (loggedAtNanos.isEmpty() || nowNanos - loggedAtNanos.getAsLong() >= QUIET.toNanos()) {
      loggedAtNanos = OptionalLong.of(nowNanos);
      LOG.error(
          "A request failed on a fault in this program; please report it. Others are not logged for {} s",
          QUIET.toSeconds(),
          failure);
    }
  }
}
