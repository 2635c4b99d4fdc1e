package io.gridfold.runtime;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.lang.ref.Reference;

/**
 * Puts zeros in the place of a mapped file, in one step. The kernel then lets go of the file, but
 * the addresses stay mapped until the collector finds that nothing refers to them. Searches read by
 * unchecked address, so unmapping any sooner could crash the process. Any thread may call it.
 */
final class BlankPages {
  private static final int PROT_READ = 1;
  private static final int MAP_PRIVATE = 0x02;
  private static final int MAP_FIXED = 0x10;
  private static final int MAP_ANONYMOUS = 0x20;
  private static final int FLAGS = MAP_PRIVATE | MAP_FIXED | MAP_ANONYMOUS;

  private static final MethodHandle MAP =
      ReadAdvice.find(
          "mmap",
          FunctionDescriptor.of(
              JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG));

  private BlankPages() {}

  /** Takes the mapping of a whole file. If the kernel refuses, the collector frees it later. */
  static void cover(MemorySegment file) {
    if (!file.isMapped() || file.byteSize() == 0) {
      return;
    }
    try {
      long _ = (long) MAP.invokeExact(file.address(), file.byteSize(), PROT_READ, FLAGS, -1, 0L);
    } catch (Throwable failure) {
      throw new IllegalStateException(failure);
    } finally {
      // Once it is collected, its addresses may be given to something else.
      Reference.reachabilityFence(file);
    }
  }
}
