package io.gridfold.cell.repeat;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.gridfold.reading.Rows;
import io.gridfold.reading.RowsBuilder;
import io.gridfold.reading.Tags;
import java.util.ArrayList;
import java.util.Collections;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LowestTagsTest {
  @Test
  void theLowestWinHoweverManyPiecesACutHas() {
    var rows = new RowsBuilder(0);
    for (int choice : new int[] {0, 9, 4, 7}) {
      for (int car = 0; car < 100; car++) {
        rows.add("car-" + car, 1, 2, 3, 4).tagLast(choice);
      }
    }
    for (int pieces : new int[] {1, 2, 7}) {
      var batches = new ArrayList<Rows>();
      for (int piece = 0; piece < pieces; piece++) {
        var lowest = new LowestTags(Tags.parse("heading"), piece, pieces, rows.size());
        lowest.add(rows.build());
        batches.addAll(lowest.batches(30));
      }
      Rows all = Rows.join(batches);
      assertEquals(
          Collections.nCopies(100, 4),
          IntStream.range(0, all.size()).map(all::tag).boxed().toList());
      assertEquals(100, IntStream.range(0, all.size()).mapToObj(all::sensor).distinct().count());
    }
  }
}
