package io.gridfold.runtime;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.gridfold.env.Libc;
import java.lang.foreign.Arena;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Has the kernel drop a file's pages, but for dirty and mapped ones. Any thread may call it. */
final class PageCache {
  private static final int O_RDONLY = 0;
  private static final int POSIX_FADV_DONTNEED = 4;

  /** Java gives no descriptor of its own files. */
  private static final MethodHandle OPEN = Libc.find("open", JAVA_INT, ADDRESS, JAVA_INT);

  private static final MethodHandle CLOSE = Libc.find("close", JAVA_INT, JAVA_INT);

  /** macOS has none. */
  private static final @Nullable MethodHandle ADVISE =
      Libc.has("posix_fadvise")
          ? Libc.find("posix_fadvise", JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT)
          : null;

  private PageCache() {}

  /** It is only advice, so a failure costs time and nothing else. */
  static void evict(Path file, long from, long until) {
    if (ADVISE == null || from >= until) {
      return;
    }
    try (var arena = Arena.ofConfined()) {
      int descriptor = (int) Libc.call(OPEN, arena.allocateFrom(file.toString()), O_RDONLY);
      if (descriptor >= 0) {
        Libc.call(ADVISE, descriptor, from, until - from, POSIX_FADV_DONTNEED);
        Libc.call(CLOSE, descriptor);
      }
    }
  }
}
