package io.gridfold.env;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs the faults in this program that have cost a request. It does so sparingly, since a client
 * that has found one could otherwise flood the log. Any thread may call.
 */
public final class FaultLog {
  private static final Logger LOG = LoggerFactory.getLogger(FaultLog.class);
  private static final Duration QUIET = Duration.ofSeconds(10);
  private static final AtomicLong QUIET_UNTIL_NANOS = new AtomicLong(System.nanoTime());

  private FaultLog() {}

  public static void log(Throwable failure) {
    long now = System.nanoTime();
    long quietUntil = QUIET_UNTIL_NANOS.get();
    if (now - quietUntil >= 0
        && QUIET_UNTIL_NANOS.compareAndSet(quietUntil, now + QUIET.toNanos())) {
      LOG.error(
          "A request failed on a fault in this program; please report it. Others are not logged for {} s",
          QUIET.toSeconds(),
          failure);
    }
  }
}
