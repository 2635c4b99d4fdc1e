package io.gridfold.env;

import java.lang.foreign.MemorySegment;

/**
 * The contents of an immutable file, which is mapped when it is first read. Any thread may call.
 */
public interface Mappable {
  /** A range of its bytes. It may block on the disk, and may meet damage. */
  MemorySegment bytes(long from, long length);

  /** Lets go of the mapping, which ends once no reader has it either. */
  void unmap();

  /** Maps the file for good, so that it outlives its name. */
  void keepMapped();
}
