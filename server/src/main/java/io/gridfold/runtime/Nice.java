package io.gridfold.runtime;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;

/** Java's own thread priorities do nothing on Linux, where setpriority acts on one thread. */
@SuppressWarnings("restricted")
final class Nice {
  private static final int PRIO_PROCESS = 0;
  private static final MethodHandle SET_PRIORITY =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("setpriority"),
              FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT));

  private Nice() {}

  /**
   * Makes this thread, and those that it starts from now on, yield to others.
   *
   * @param nice from 0 to 19; every 3 more about halve a thread's share of a busy core
   */
  static void set(int nice) {
    try {
      // It fails only if the whole process is nicer than this already.
      int _ = (int) SET_PRIORITY.invokeExact(PRIO_PROCESS, 0, nice);
    } catch (Throwable failure) {
      Fatal.halt(failure);
    }
  }
}
