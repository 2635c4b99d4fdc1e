package io.gridfold.runtime;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.File;
import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.util.Objects;

/** Java's own thread priorities do nothing on Linux, where setpriority acts on one thread. */
final class Nice {
  private static final int PRIO_PROCESS = 0;
  private static final String THREADS = "/proc/self/task";
  private static final MethodHandle SET_PRIORITY =
      ReadAdvice.find("setpriority", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT));
  private static final MethodHandle GET_PRIORITY =
      ReadAdvice.find("getpriority", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT));

  private Nice() {}

  /**
   * Makes this thread, and those that it starts from now on, yield to others.
   *
   * @param nice from 0 to 19; every 3 more about halve a thread's share of a busy core
   */
  static void set(int nice) {
    set(0, nice);
  }

  /** The same for the threads of this process whose names begin so, the JVM's own included. */
  static void set(String namePrefix, int nice) {
    for (File thread : Objects.requireNonNullElse(new File(THREADS).listFiles(), new File[0])) {
      try {
        if (Files.readString(thread.toPath().resolve("comm"), ISO_8859_1).startsWith(namePrefix)) {
          set(Integer.parseInt(thread.getName()), nice);
        }
      } catch (IOException _) {
        // The thread has ended.
      }
    }
  }

  private static void set(int thread, int nice) {
    try {
      // Root could make a thread less nice than the one that started it, and nobody else.
      if (nice > (int) GET_PRIORITY.invokeExact(PRIO_PROCESS, thread)) {
        int _ = (int) SET_PRIORITY.invokeExact(PRIO_PROCESS, thread, nice);
      }
    } catch (Throwable failure) {
      Fatal.halt(failure);
    }
  }
}
