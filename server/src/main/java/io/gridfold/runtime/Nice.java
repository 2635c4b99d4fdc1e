package io.gridfold.runtime;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import io.gridfold.env.Libc;
import java.lang.invoke.MethodHandle;

/** Java's own thread priorities do nothing on Linux, where setpriority acts on one thread. */
final class Nice {
  private static final int PRIO_PROCESS = 0;
  private static final int THIS_THREAD = 0;
  private static final MethodHandle SET =
      Libc.find("setpriority", JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT);
  private static final MethodHandle GET = Libc.find("getpriority", JAVA_INT, JAVA_INT, JAVA_INT);

  private Nice() {}

  /**
   * Makes this thread, and those that it starts from now on, yield to others.
   *
   * @param nice from 0 to 19; every 3 more about halve a thread's share of a busy core
   */
  static void set(int nice) {
    // Root could make a thread less nice than the one that started it, and nobody else.
    if (nice > (int) Libc.call(GET, PRIO_PROCESS, THIS_THREAD)) {
      Libc.call(SET, PRIO_PROCESS, THIS_THREAD, nice);
    }
  }
}
