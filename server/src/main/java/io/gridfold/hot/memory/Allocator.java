package io.gridfold.hot.memory;

/** Gives a slab's blocks their addresses, in the pool or in a file. */
public interface Allocator {
  Block allocate(long leastBytes);

  /** Puts blocks end to end from an offset in a file. */
  static Allocator inFile(long offset) {
    long[] next = {Space.FILE + offset};
    return bytes -> {
      var block = new Block(next[0], bytes);
      next[0] = block.end();
      return block;
    };
  }
}
