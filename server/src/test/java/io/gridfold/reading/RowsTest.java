package io.gridfold.reading;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertSame;

import java.util.ArrayList;
import java.util.Arrays;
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
  void splittingHandsOnEachChosenRowOnceAndNothingEmpty() {
    assertEquals(List.of("[0, 1]", "[3, 4]", "[5]"), split(2, 0, 1, 3, 4, 5));
    assertEquals(List.of("[0, 1, 2]", "[3, 4, 5]"), split(3, 0, 1, 2, 3, 4, 5));
    assertEquals(List.of("[1, 4]"), split(2, 1, 4));
    assertEquals(List.of(), split(2));
  }

  @Test
  void rowsThatGoWholeAreNotCopied() {
    var parts = new ArrayList<Rows>();
    first.split(new int[] {0}, 1, parts::add);
    assertSame(first, Rows.join(parts));
  }

  private static List<String> split(int mostRows, int... chosen) {
    var rows = new RowsBuilder(6);
    for (int row = 0; row < 6; row++) {
      rows.add("car", 0, 0, 0, row);
    }
    var values = new ArrayList<String>();
    rows.build().split(chosen, mostRows, some -> values.add(Arrays.toString(some.valueE6())));
    return values;
  }
}
