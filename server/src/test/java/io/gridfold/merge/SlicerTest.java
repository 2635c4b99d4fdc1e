package io.gridfold.merge;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertSame;

import io.gridfold.intake.Chunk;
import io.gridfold.ledger.map.Shape;
import io.gridfold.ledger.map.Tiling;
import io.gridfold.reading.Box;
import io.gridfold.reading.Rows;
import io.gridfold.reading.RowsBuilder;
import io.gridfold.reading.RowsCodec;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class SlicerTest {
  private static final int DATASET = 7;

  /** Two layers that overlap in time, as during a hand-over: one split by lon, one by lat. */
  private static final Tiling TILING =
      new Tiling(
          List.of(
              new Shape(1, DATASET, 1, new Box(0, 10, 0, 20, 0, Box.FOREVER)),
              new Shape(2, DATASET, 1, new Box(10, 20, 0, 20, 0, Box.FOREVER)),
              new Shape(3, DATASET, 2, new Box(0, 20, 0, 10, 10, Box.FOREVER)),
              new Shape(4, DATASET, 2, new Box(0, 20, 10, 20, 10, Box.FOREVER))));

  @Test
  void aPartWithinOneTileIsNotCopied() {
    byte[] part =
        RowsCodec.encode(new RowsBuilder(2).add("a", 0, 0, 0, 1).add("b", 9, 19, 9, 2).build());
    var slices = slice(List.of(part));
    assertEquals(List.of(1), List.copyOf(slices.keySet()));
    assertSame(part, slices.getOrDefault(1, List.of()).getFirst());
  }

  @Test
  void eachTileGetsExactlyTheRowsInItsBox() {
    var random = new Random(1);
    for (int round = 0; round < 2_000; round++) {
      var parts = new ArrayList<byte[]>();
      for (int i = random.nextInt(4); i >= 0; i--) {
        parts.add(RowsCodec.encode(cluster(random)));
      }
      var slices = slice(parts);
      for (Shape shape : TILING.shapes().toList()) {
        assertEquals(
            rowsIn(parts, shape.box()),
            rowsIn(slices.getOrDefault(shape.tile(), List.of()), Box.ALL));
      }
    }
  }

  /** A few rows close together, so that some parts touch an edge and some cross it. */
  private static Rows cluster(Random random) {
    int time = random.nextInt(7, 12);
    int lat = random.nextInt(7, 12);
    int lon = random.nextInt(7, 12);
    var rows = new RowsBuilder(0);
    for (int i = random.nextInt(5); i > 0; i--) {
      rows.add(
          "car-" + random.nextInt(1_000),
          time + random.nextInt(2) + (random.nextInt(20) == 0 ? 1L << 40 : 0),
          lat + random.nextInt(2),
          lon + random.nextInt(2),
          random.nextLong(1L << random.nextInt(1, 50)));
    }
    return rows.build();
  }

  private static Map<Integer, List<byte[]>> slice(List<byte[]> parts) {
    var chunk = new Chunk(parts.stream().map(part -> new Chunk.Part(DATASET, part)).toList());
    return Slicer.slice(chunk, Map.of(DATASET, TILING), _ -> true);
  }

  private static List<String> rowsIn(List<byte[]> parts, Box box) {
    Rows rows = Rows.join(parts.stream().map(RowsCodec::decode).toList());
    var found = new ArrayList<String>();
    for (int row = 0; row < rows.size(); row++) {
      int lon = rows.lonE7()[row];
      int lat = rows.latE7()[row];
      long time = rows.timeMillis()[row];
      if (box.contains(lon, lat, time)) {
        found.add(List.of(rows.sensor(row), time, lat, lon, rows.valueE6()[row]).toString());
      }
    }
    return found.stream().sorted().toList();
  }
}
