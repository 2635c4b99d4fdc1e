package io.gridfold.reading;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RowsCodecTest {
  @ParameterizedTest
  @ValueSource(longs = {0, (1L << 31) - 1, 1L << 31, (1L << 31) + 1, (1L << 32) - 1, 1L << 32})
  void aColumnIsExactOnEitherSideOfWhereItGrowsWide(long range) {
    Rows rows =
        new RowsBuilder(2).add("a", 7 + range, 1, 2, -5).add("b", 7, 3, 4, -5 + range).build();

    byte[] bytes = RowsCodec.encode(rows);

    assertArrayEquals(new long[] {7 + range, 7}, RowsCodec.decode(bytes).timeMillis());
    assertArrayEquals(new long[] {-5, -5 + range}, RowsCodec.decode(bytes).valueE6());
    assertEquals(new Box(2, 5, 1, 4, 7, 8 + range), RowsCodec.bounds(bytes));
  }
}
