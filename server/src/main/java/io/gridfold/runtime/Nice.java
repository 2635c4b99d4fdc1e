package io.gridfold.runtime;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.util.concurrent.ThreadFactory;

/** Java's own thread priorities do nothing on Linux, where setpriority acts on one thread. */
@SuppressWarnings("restricted")
public final class Nice {
  private static final int PRIO_PROCESS = 0;
  private static final MethodHandle SET_PRIORITY =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("setpriority"),
              FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT));

  private Nice() {}

  /**
   * Threads that yield to others, as do those that they start.
   *
   * @param nice from 0 to 19; every 3 more about halve a thread's share of a busy core
   */
  public static ThreadFactory threads(int nice, ThreadFactory factory) {
    if (nice == 0) {
      return factory;
    }
    return work ->
        factory.newThread(() -> {
          set(nice);
          work.run();
        });
  }

  private static void set(int nice) {
    try {
      // It fails only if the whole process is nicer than this already.
      int _ = (int) SET_PRIORITY.invokeExact(PRIO_PROCESS, 0, nice);
    } catch (Throwable failure) {
      Fatal.halt(failure);
    }
  }
}
