package io.gridfold.hot.slab;

import static io.gridfold.hot.slab.UnsavedSensors.BLOCK_ROWS;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.gridfold.cell.SensorTable;
import io.gridfold.hot.memory.BlockPool;
import io.gridfold.hot.memory.Epochs;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class UnsavedSensorsTest {
  private static final int BLOCK_BYTES = Integer.BYTES * BLOCK_ROWS;

  private final BlockPool pool = new BlockPool(8L * BLOCK_BYTES);
  private final UnsavedSensors sensors = new UnsavedSensors(new Epochs(pool), 2);
  private final SensorTable table = new SensorTable();

  @Test
  void aLargeBinFitsInHolesThatAreApart() {
    var all = IntStream.range(0, 8).mapToObj(_ -> pool.allocate(BLOCK_BYTES)).toList();
    IntStream.of(0, 2, 4, 6).forEach(i -> pool.free(all.get(i)));
    int rows = 3 * BLOCK_ROWS + 5;
    sensors.write(0, codes(rows, row -> row % 999), rows, table);

    int[] read = new int[rows];
    sensors.read(0, 1, rows - 1, read, 1);
    assertArrayEquals(IntStream.range(0, rows).map(row -> row % 999).toArray(), read);
  }

  @Test
  void aTryThatFindsNoRoomKeepsNothing() {
    int rows = 9 * BLOCK_ROWS;
    assertThrows(
        BlockPool.FullException.class, () -> sensors.write(0, codes(rows, _ -> 0), rows, table));
    assertEquals(0, sensors.bytes());
  }

  @Test
  void idsThatFoundNoRoomGetTheirCodesInTheNextTry() {
    sensors.write(0, codes(2, row -> row), 2, table);
    int rows = 4 * BLOCK_ROWS;
    assertThrows(
        BlockPool.FullException.class,
        () -> sensors.write(1, codes(rows, row -> row), rows, table));
    sensors.write(1, codes(4, row -> 3 - row), 4, table);

    int[] read = new int[4];
    sensors.read(1, 0, 4, read, 0);
    assertArrayEquals(new int[] {2, 3, 1, 0}, read);
    assertEquals(4, sensors.codesBefore(2));
  }

  private int[] codes(int rows, IntUnaryOperator sensor) {
    return IntStream.range(0, rows)
        .mapToObj(row -> ("car " + sensor.applyAsInt(row)).getBytes(UTF_8))
        .mapToInt(id -> table.number(id, new int[] {0, id.length}, new int[1], 1)[0])
        .toArray();
  }
}
