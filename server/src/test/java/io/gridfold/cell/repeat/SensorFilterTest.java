package io.gridfold.cell.repeat;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.cell.codec.Hashes;
import io.gridfold.reading.RowsBuilder;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class SensorFilterTest {
  private static final int SENSORS = 200_000;
  private static final int ROWS = 1_000;

  private int readIds;

  @Test
  void itIsMadeALittleAtATimeAndNamesNoStrangerUntilItIsWhole() {
    var rows = new RowsBuilder(ROWS);
    for (int row = 0; row < ROWS; row++) {
      rows.add(row == 0 ? "car " + (SENSORS - 1) : "stranger " + row, 0, 0, 0, 0);
    }
    var filter = new SensorFilter();
    boolean[] strange = {};
    for (int call = 0; call < 100; call++) {
      readIds = 0;
      int[] chosen = IntStream.range(0, ROWS).toArray();
      strange = filter.strangers(rows.build(), chosen, ROWS, SENSORS, this::hashes);
      assertFalse(strange[0]);
      assertTrue(readIds < SENSORS / 8, readIds + " ids were read at once");
    }
    boolean[] last = strange;
    assertTrue(IntStream.range(0, ROWS).filter(row -> last[row]).count() > ROWS * 0.95);
  }

  private int[] hashes(int firstCode, int endCode) {
    readIds += endCode - firstCode;
    return IntStream.range(firstCode, endCode)
        .mapToObj(code -> ("car " + code).getBytes(UTF_8))
        .mapToInt(id -> Hashes.sensor(id, 0, id.length))
        .toArray();
  }
}
