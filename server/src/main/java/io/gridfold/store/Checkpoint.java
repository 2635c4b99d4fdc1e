package io.gridfold.store;

import java.lang.foreign.MemorySegment;
import java.util.List;

/**
 * A tile's durable state: exactly its readings at one cut. The contents stay readable while this is
 * referred to, even once the store has deleted the files.
 *
 * @param manifest what {@link Stores#install} needs besides the files
 */
public record Checkpoint(long cut, byte[] manifest, List<File> files) {
  /** An immutable file, named within the tile's folder. */
  public record File(String name, MemorySegment contents) {}
}
