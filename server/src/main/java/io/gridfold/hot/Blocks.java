package io.gridfold.hot;

import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The blocks that one slab owns. One thread uses it at a time. */
final class Blocks implements Allocator {
  private final Readers readers;
  private final Set<Block> owned = new HashSet<>();
  private long bytes;

  Blocks(Readers readers) {
    this.readers = readers;
  }

  long bytes() {
    return bytes;
  }

  @Override
  public Block allocate(long leastBytes) {
    Block block = readers.pool.allocate(leastBytes);
    owned.add(block);
    bytes += block.bytes();
    return block;
  }

  /** Gives blocks that are all zeros, so that no stale byte reaches a file. */
  Allocator zeros() {
    return leastBytes -> {
      Block block = allocate(leastBytes);
      Memory.ALL.asSlice(block.address(), block.bytes()).fill((byte) 0);
      return block;
    };
  }

  void retire(Block block) {
    owned.remove(block);
    bytes -= block.bytes();
    readers.retire(List.of(block));
  }

  void retireAll() {
    readers.retire(List.copyOf(owned));
    owned.clear();
    bytes = 0;
  }
}
