package io.gridfold.hot.slab;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.gridfold.hot.memory.BlockPool;
import io.gridfold.hot.memory.Blocks;
import io.gridfold.hot.memory.Epochs;
import org.junit.jupiter.api.Test;

class ExtremesTest {
  @Test
  void aBinThatIsTriedAgainTakesNoMoreBlocks() {
    var blocks = new Blocks(new Epochs(new BlockPool(32 << 20)));
    var extremes = new Extremes(4, ValueCode.PLAIN);
    for (int bin = 0; bin <= Extremes.GROUP_BINS; bin++) {
      extremes.allocate(bin, blocks);
      long bytes = blocks.bytes();
      extremes.allocate(bin, blocks);
      assertEquals(bytes, blocks.bytes());
    }
  }
}
