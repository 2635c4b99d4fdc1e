package io.gridfold.intake;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.gridfold.ledger.Shape;
import io.gridfold.ledger.Tiling;
import io.gridfold.reading.Box;
import io.gridfold.reading.Rows;
import io.gridfold.reading.RowsBuilder;
import io.gridfold.reading.RowsCodec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class BatchTest {
  private static final int PART = Chunk.PART_ROWS;

  @Test
  void aLargeRequestTravelsInSmallPartsThatJoinAgainUpToASize() {
    int size = 4 * PART + 1;
    var rows = new RowsBuilder(size);
    for (int row = 0; row < size; row++) {
      rows.add("car-" + row, row, 0, 0, row);
    }
    var write = new Write("speed", rows.build(), 0, 0, new CompletableFuture<>());
    var tiling = new Tiling(List.of(new Shape(1, 7, 1, Box.ALL)));
    Chunk chunk = Batch.of(Map.of(7, List.of(write)), Map.of(7, tiling), 2).requests();

    assertEquals(List.of(PART, PART, PART, PART, 1), sizes(decode(chunk, 1)));
    assertEquals(List.of(2 * PART, 2 * PART, 1), sizes(decode(chunk, 2 * PART)));
    assertEquals(
        LongStream.range(0, size).boxed().toList(),
        decode(chunk, 3 * PART).stream()
            .flatMap(some -> Arrays.stream(some.valueE6(), 0, some.size()).boxed())
            .toList());
  }

  private static List<Rows> decode(Chunk chunk, int mostRows) {
    var decoded = new ArrayList<Rows>();
    RowsCodec.decode(chunk.parts().stream().map(Chunk.Part::rows).toList(), mostRows, decoded::add);
    return decoded;
  }

  private static List<Integer> sizes(List<Rows> decoded) {
    return decoded.stream().map(Rows::size).toList();
  }
}
