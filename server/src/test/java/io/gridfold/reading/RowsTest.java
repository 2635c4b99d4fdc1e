package io.gridfold.reading;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertSame;

import java.util.List;
import org.junit.jupiter.api.Test;

class RowsTest {
  private final Rows first = new RowsBuilder(8).add("car-1", 1, 2, 3, 4).build();

  @Test
  void joiningKeepsEveryRowInOrder() {
    Rows second = new RowsBuilder(0).add("bus", 5, 6, 7, 8).add("Straße", 9, 10, 11, 12).build();
    Rows all =
        new RowsBuilder(3)
            .add("car-1", 1, 2, 3, 4)
            .add("bus", 5, 6, 7, 8)
            .add("Straße", 9, 10, 11, 12)
            .build();
    assertArrayEquals(
        RowsCodec.encode(all), RowsCodec.encode(Rows.join(List.of(first, Rows.NONE, second))));
  }

  @Test
  void aLonePartIsNotCopied() {
    assertSame(first, Rows.join(List.of(first)));
  }

  @Test
  void chosenRowsAreEncodedAsIfTheyWereAlone() {
    var all = new RowsBuilder(0);
    var chosen = new RowsBuilder(0);
    for (int row = 0; row < 6; row++) {
      // Only rows that are left out would need 64 bits.
      long value = row == 2 ? 1L << 50 : row;
      all.add("c".repeat(row + 1), value, -row, row, value);
      if (row != 0 && row != 2) {
        chosen.add("c".repeat(row + 1), value, -row, row, value);
      }
    }
    assertArrayEquals(
        RowsCodec.encode(chosen.build()), RowsCodec.encode(all.build(), new int[] {1, 3, 4, 5}));
    assertEquals(0, RowsCodec.decode(RowsCodec.encode(all.build(), new int[0])).size());
  }
}
