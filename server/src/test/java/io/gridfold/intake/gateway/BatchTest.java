package io.gridfold.intake.gateway;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.gridfold.admission.Flow;
import io.gridfold.api.Sending;
import io.gridfold.intake.Chunk;
import io.gridfold.ledger.map.Erasures;
import io.gridfold.ledger.map.Shape;
import io.gridfold.ledger.map.Tiling;
import io.gridfold.reading.Box;
import io.gridfold.reading.Rows;
import io.gridfold.reading.RowsBuilder;
import io.gridfold.reading.RowsCodec;
import io.gridfold.reading.Tags;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class BatchTest {
  private static final int PART = Chunk.PART_ROWS;
  private static final Flow FLOW = new Flow("speed", Flow.Urgency.LIVE);

  @Test
  void aLargeRequestTravelsInSmallPartsThatJoinAgainUpToASize() {
    int size = 4 * PART + 1;
    var rows = new RowsBuilder(size);
    for (int row = 0; row < size; row++) {
      rows.add("car-" + row, row, 0, 0, row);
    }
    var write =
        new Write(
            FLOW,
            Tags.NONE,
            "",
            rows.build(),
            Sending.after(0),
            0,
            new CompletableFuture<>(),
            Long.MAX_VALUE);
    var tiling = new Tiling(List.of(new Shape(1, 7, 1, Box.ALL)));
    Chunk chunk = Batch.of(7, List.of(write), tiling, Erasures.NONE, 2, false).requests();

    assertEquals(List.of(PART, PART, PART, PART, 1), sizes(decode(chunk, 1)));
    assertEquals(List.of(2 * PART, 2 * PART, 1), sizes(decode(chunk, 2 * PART)));
    assertEquals(
        LongStream.range(0, size).boxed().toList(),
        decode(chunk, 3 * PART).stream()
            .flatMap(some -> Arrays.stream(some.valueE6(), 0, some.size()).boxed())
            .toList());
  }

  /** A tile of a few rows gets no part of its own, so many such tiles must be split as well. */
  @Test
  void noPartHasOver4096RowsHoweverTheTilesDivideThem() {
    int small = 600;
    var shapes = new ArrayList<Shape>();
    var rows = new RowsBuilder(4_097);
    for (int tile = 0; tile <= small; tile++) {
      shapes.add(new Shape(tile, 7, 0, new Box(tile, tile + 1, 0, 1, 0, Box.FOREVER)));
      for (int row = 0; row < (tile == 0 ? 4_097 : 7); row++) {
        rows.add("car", row, 0, tile, rows.size());
      }
    }
    var write =
        new Write(
            FLOW,
            Tags.NONE,
            "",
            rows.build(),
            Sending.after(0),
            0,
            new CompletableFuture<>(),
            Long.MAX_VALUE);
    List<Rows> parts =
        decode(
            Batch.of(7, List.of(write), new Tiling(shapes), Erasures.NONE, 0, false).requests(), 1);

    assertEquals(List.of(4_096, 1, 4_096, 7 * small - 4_096), sizes(parts));
    assertEquals(
        LongStream.range(0, write.rows().size()).boxed().toList(),
        parts.stream()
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
