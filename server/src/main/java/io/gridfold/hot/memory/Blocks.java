package io.gridfold.hot.memory;

import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The blocks that one slab owns. One thread uses it at a time. */
public final class Blocks implements Allocator {
  private final Epochs readers;
  private final Set<Block> owned = new HashSet<>();
  private long bytes;

  public Blocks(Epochs readers) {
    this.readers = readers;
  }

  public long bytes() {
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
  public Allocator zeros() {
    return leastBytes -> {
      Block block = allocate(leastBytes);
      Memory.ALL.asSlice(block.address(), block.bytes()).fill((byte) 0);
      return block;
    };
  }

  public void retire(Block block) {
    owned.remove(block);
    bytes -= block.bytes();
    readers.retire(List.of(block));
  }

  public void retireAll() {
    readers.retire(List.copyOf(owned));
    owned.clear();
    bytes = 0;
  }
}
