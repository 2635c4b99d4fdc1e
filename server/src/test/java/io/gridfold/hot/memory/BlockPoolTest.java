package io.gridfold.hot.memory;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;

class BlockPoolTest {
  private static final long MIB = 1 << 20;

  @Test
  void aPoolThatIsMostlyFreeGivesItsHolesBackAndKeepsItsBlocks() {
    var pool = new BlockPool(512 * MIB);
    Block before = pool.allocate(MIB);
    Block large = pool.allocate(300 * MIB);
    Block after = pool.allocate(MIB);
    long[] marks = {before.end() - 1, large.address() + 100 * MIB, after.address()};
    for (long mark : marks) {
      Memory.ALL.set(JAVA_BYTE, mark, (byte) 7);
    }

    pool.free(large);

    assertEquals(7, Memory.ALL.get(JAVA_BYTE, marks[0]));
    assertEquals(0, Memory.ALL.get(JAVA_BYTE, marks[1]), "a page that was given back is blank");
    assertEquals(7, Memory.ALL.get(JAVA_BYTE, marks[2]));
    assertEquals(large, pool.allocate(300 * MIB), "and can be used again");
  }
}
