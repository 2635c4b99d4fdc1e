package io.gridfold.runtime;

import java.lang.management.BufferPoolMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/**
 * A mapping that nothing refers to ends only at a collection. This brings one on before they fill
 * the 65,530 that Linux allows a process. Any thread may call it.
 */
final class MappingRoom {
  private static final int MOST = 50_000;
  private static final int MOST_WAIT_MILLIS = 1_000;
  private static final BufferPoolMXBean MAPPED =
      ManagementFactory.getPlatformMXBeans(BufferPoolMXBean.class).stream()
          .filter(pool -> pool.getName().equals("mapped"))
          .findAny()
          .orElseThrow();

  private MappingRoom() {}

  static void await() {
    if (isFull()) {
      collect();
    }
  }

  static void collectIfAny() {
    if (MAPPED.getCount() > 0) {
      System.gc();
    }
  }

  private static boolean isFull() {
    return MAPPED.getCount() >= MOST;
  }

  private static synchronized void collect() {
    if (isFull()) {
      System.gc();
      for (int waited = 0; isFull() && waited < MOST_WAIT_MILLIS; waited++) {
        LockSupport.parkNanos(Duration.ofMillis(1).toNanos());
      }
    }
  }
}
