package io.gridfold.store;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.cell.Collisions;
import io.gridfold.cell.repeat.LowestTags;
import io.gridfold.reading.Box;
import io.gridfold.reading.Rows;
import io.gridfold.reading.RowsBuilder;
import io.gridfold.reading.Tags;
import java.util.HashSet;
import java.util.List;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Among so many readings that differ in one field, about 18 pairs share any 32-bit hash. Equal
 * hashes must neither hide a repeat nor make one.
 */
class CollisionTest {
  private static final int ROWS = 400_000;

  enum Field {
    SENSOR,
    TIME,
    LAT,
    LON,
    VALUE
  }

  @ParameterizedTest
  @EnumSource
  void readingsWithEqualHashesCountOnceEach(Field field) {
    var rig =
        new Rig(
            new StoreSettings(1024, 1 << 20, 16, 1 << 20, 1 << 24, 0, 1 << 26, 1 << 24),
            Feed.Kind.TRAFFIC,
            1);
    List<Reading> all =
        rig.random
            .ints(0, 900_000_000)
            .distinct()
            .limit(ROWS)
            .mapToObj(n -> reading(field, n))
            .toList();
    List<Reading> half = all.subList(0, ROWS / 2);

    add(rig, half, ROWS / 2);
    add(rig, half, ROWS / 2);
    rig.checkpoint();
    add(rig, all, ROWS);
    rig.checkpoint();
    add(rig, all, ROWS);

    rig.store = rig.stores.create("whole", rig.damage::add);
    add(rig, all, ROWS);
    rig.checkpoint();
    add(rig, all, ROWS);
    var scanned = new HashSet<Reading>();
    TileVersion.Cursor cursor = rig.store.current().scan(Box.ALL);
    for (Rows rows; (rows = cursor.next(4_096)) != null; ) {
      for (int row = 0; row < rows.size(); row++) {
        scanned.add(Reading.of(rows, row));
      }
    }
    assertTrue(scanned.equals(new HashSet<>(all)));
  }

  /** Each arrives once the others are in a file. */
  @ParameterizedTest
  @CsvSource({"false, 0", "true, 0", "false, 134217728", "true, 134217728"})
  void aSavedReadingHidesNoOtherThatSharesItsHash(boolean bySensor, long hotBytes) {
    Rows rows = bySensor ? Collisions.bySensor(5) : Collisions.byValue(5);
    var rig = new Rig(StoreSettings.standard(8 << 20, hotBytes), Feed.Kind.TRAFFIC, 1);
    for (int row = 0; row < rows.size(); row++) {
      var one = new RowsBuilder(1);
      one.add(rows, row, row + 1);
      rig.store.add(++rig.cut, List.of(one.build()));
      assertEquals(row + 1, rig.store.size().rows());
      rig.checkpoint();
    }
    rig.store.add(++rig.cut, List.of(rows));
    assertEquals(rows.size(), rig.store.size().rows());
  }

  /** This takes seconds. A table that compared each with all the others would hang for hours. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  @Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void readingsThatWereChosenToShareAHashHangNothing(boolean bySensor) {
    Rows rows = bySensor ? Collisions.bySensor(ROWS) : Collisions.byValue(ROWS);
    var rig = new Rig(StoreSettings.standard(8 << 20, 1 << 27), Feed.Kind.TRAFFIC, 1);
    for (int send = 0; send < 3; send++) {
      var distinct = new LowestTags(Tags.parse("heading"), 0, 1, ROWS);
      distinct.add(rows);
      rig.store.add(++rig.cut, distinct.batches(ROWS));
      assertEquals(ROWS, rig.store.size().rows());
      rig.store.foldTail();
      rig.checkpoint();
    }
  }

  private static void add(Rig rig, List<Reading> readings, long expectedRows) {
    rig.store.add(++rig.cut, List.of(Reading.rows(readings)));
    assertEquals(expectedRows, rig.store.size().rows());
  }

  private static Reading reading(Field field, int number) {
    return new Reading(
        field == Field.SENSOR ? "car" + number : "car",
        field == Field.TIME ? number : 7,
        field == Field.LAT ? number : 7,
        field == Field.LON ? number : 7,
        field == Field.VALUE ? number : 7);
  }
}
