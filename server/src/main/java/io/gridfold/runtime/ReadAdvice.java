package io.gridfold.runtime;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/** {@link MemorySegment#load} waits for the pages, so that no two reads would overlap. */
@SuppressWarnings("restricted")
final class ReadAdvice {
  private static final int MADV_WILLNEED = 3;

  /** The call needs an address at the start of a page. */
  private static final long PAGE_BYTES = pageBytes();

  private static final MethodHandle ADVISE =
      find("madvise", FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));

  private ReadAdvice() {}

  private static MethodHandle find(String name, FunctionDescriptor type) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), type);
  }

  private static long pageBytes() {
    try {
      return (int) find("getpagesize", FunctionDescriptor.of(JAVA_INT)).invokeExact();
    } catch (Throwable failure) {
      throw new IllegalStateException(failure);
    }
  }

  static void willNeed(MemorySegment range) {
    long from = range.address() & -PAGE_BYTES;
    try {
      // It is only advice, so a failure costs time and nothing else.
      int _ =
          (int) ADVISE.invokeExact(from, range.address() + range.byteSize() - from, MADV_WILLNEED);
    } catch (Throwable failure) {
      Fatal.halt(failure);
    }
  }
}
