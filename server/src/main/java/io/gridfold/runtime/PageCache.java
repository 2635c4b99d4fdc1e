package io.gridfold.runtime;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Has the kernel drop a file's pages, but for dirty and mapped ones. Any thread may call it. */
@SuppressWarnings("restricted")
final class PageCache {
  private static final int O_RDONLY = 0;
  private static final int POSIX_FADV_DONTNEED = 4;

  /** Java gives no descriptor of its own files. */
  private static final MethodHandle OPEN =
      ReadAdvice.find("open", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT));

  private static final MethodHandle CLOSE =
      ReadAdvice.find("close", FunctionDescriptor.of(JAVA_INT, JAVA_INT));

  /** macOS has none. */
  private static final @Nullable MethodHandle ADVISE =
      Linker.nativeLinker().defaultLookup().find("posix_fadvise").isEmpty()
          ? null
          : ReadAdvice.find(
              "posix_fadvise",
              FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));

  private PageCache() {}

  /** It is only advice, so a failure costs time and nothing else. */
  static void evict(Path file, long from, long until) {
    if (ADVISE == null || from >= until) {
      return;
    }
    try (var arena = Arena.ofConfined()) {
      int descriptor = (int) OPEN.invokeExact(arena.allocateFrom(file.toString()), O_RDONLY);
      if (descriptor >= 0) {
        int _ = (int) ADVISE.invokeExact(descriptor, from, until - from, POSIX_FADV_DONTNEED);
        int _ = (int) CLOSE.invokeExact(descriptor);
      }
    } catch (Throwable failure) {
      Fatal.halt(failure);
    }
  }
}
