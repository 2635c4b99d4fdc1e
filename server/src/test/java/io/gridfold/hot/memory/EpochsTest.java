package io.gridfold.hot.memory;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class EpochsTest {
  private static final int POOL_BYTES = 1 << 16;

  private final BlockPool pool = new BlockPool(POOL_BYTES);
  private final Epochs readers = new Epochs(pool);

  @Test
  void aBlockOutlastsEverySearchThatBeganBeforeItWasRetired() {
    Block first = filled();
    Block second = filled();
    Epochs.Epoch early = readers.enter();
    readers.retire(List.of(first));
    Epochs.Epoch middle = readers.enter();
    readers.retire(List.of(second));
    Epochs.Epoch late = readers.enter();
    readers.leave(middle);
    assertEquals(7, Memory.getLong(first.address()));
    assertEquals(7, Memory.getLong(second.address()));

    readers.leave(early);
    assertEquals(POOL_BYTES, pool.allocate(POOL_BYTES).bytes());
    readers.leave(late);
  }

  @Test
  void blocksFreedInAnyOrderJoinUpAgain() {
    var random = new Random(1);
    var blocks = new ArrayList<Block>();
    assertThrows(
        BlockPool.FullException.class,
        () -> {
          while (true) {
            blocks.add(pool.allocate(random.nextInt(900)));
          }
        });
    Collections.shuffle(blocks, random);
    blocks.forEach(pool::free);
    assertEquals(POOL_BYTES, pool.allocate(POOL_BYTES).bytes());
  }

  private Block filled() {
    Block block = pool.allocate(100);
    Memory.putLong(block.address(), 7);
    return block;
  }
}
