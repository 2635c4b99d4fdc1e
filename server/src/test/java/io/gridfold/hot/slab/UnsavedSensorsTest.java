package io.gridfold.hot.slab;

import static io.gridfold.hot.slab.UnsavedSensors.BLOCK_ROWS;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.gridfold.hot.memory.BlockPool;
import io.gridfold.hot.memory.Epochs;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class UnsavedSensorsTest {
  private static final int BLOCK_BYTES = Integer.BYTES * BLOCK_ROWS;

  private final BlockPool pool = new BlockPool(8L * BLOCK_BYTES);
  private final UnsavedSensors sensors = new UnsavedSensors(new Epochs(pool), 2);

  @Test
  void aLargeBinFitsInHolesThatAreApart() {
    var all = IntStream.range(0, 8).mapToObj(_ -> pool.allocate(BLOCK_BYTES)).toList();
    IntStream.of(0, 2, 4, 6).forEach(i -> pool.free(all.get(i)));
    int rows = 3 * BLOCK_ROWS + 5;
    sensors.allocate(1, rows);
    IntStream.range(0, rows).forEach(row -> sensors.put(1, row, 7 * row));

    int[] read = new int[rows];
    sensors.read(1, 1, rows - 1, read, 1);
    assertArrayEquals(IntStream.range(0, rows).map(row -> 7 * row).toArray(), read);
  }

  @Test
  void aTryThatFindsNoRoomKeepsNothingOnceItsBinIsDropped() {
    assertThrows(BlockPool.FullException.class, () -> sensors.allocate(0, 9 * BLOCK_ROWS));
    sensors.drop(0, 1);
    assertEquals(0, sensors.bytes());
  }
}
