package io.gridfold.runtime;

import io.gridfold.env.Libc;
import java.lang.foreign.MemorySegment;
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

  private BlankPages() {}

  /** Takes the mapping of a whole file. If the kernel refuses, the collector frees it later. */
  static void cover(MemorySegment file) {
    if (!file.isMapped() || file.byteSize() == 0) {
      return;
    }
    try {
      Libc.map(file.address(), file.byteSize(), PROT_READ, FLAGS);
    } finally {
      // Once it is collected, its addresses may be given to something else.
      Reference.reachabilityFence(file);
    }
  }
}
