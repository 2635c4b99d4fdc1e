package io.gridfold.intake;

import io.gridfold.intake.IntakeMessage.Append;
import io.gridfold.ledger.TileSet;
import io.gridfold.ledger.Tiling;
import io.gridfold.reading.Rows;
import io.gridfold.reading.RowsBuilder;
import io.gridfold.reading.RowsCodec;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * Requests that travel together, each dataset's rows joined into one part, so that tiny requests
 * cost little from here on.
 */
record Batch(Map<Integer, List<Write>> writes, Chunk requests, TileSet tiles, int unknownFromTile) {
  /** Encodes and routes the requests. It takes time, so it runs off the main loop. */
  static Batch of(
      Map<Integer, List<Write>> writes, Map<Integer, Tiling> tilings, int unknownFromTile) {
    var parts = new ArrayList<Chunk.Part>();
    var tiles = new BitSet();
    writes.forEach((dataset, requests) -> {
      Rows rows = join(requests);
      Tiling tiling = Objects.requireNonNull(tilings.get(dataset));
      boolean[] touched = new boolean[tiling.shapes().size()];
      tiling.route(rows, (shape, _) -> touched[shape] = true);
      for (int shape = 0; shape < touched.length; shape++) {
        if (touched[shape]) {
          tiles.set(tiling.shapes().get(shape).tile());
        }
      }
      parts.add(new Chunk.Part(dataset, RowsCodec.encode(rows)));
    });
    return new Batch(writes, new Chunk(parts), TileSet.of(tiles), unknownFromTile);
  }

  private static Rows join(List<Write> requests) {
    if (requests.size() == 1) {
      return requests.getFirst().rows();
    }
    var joined = new RowsBuilder(requests.stream().mapToInt(write -> write.rows().size()).sum());
    for (Write write : requests) {
      for (int row = 0; row < write.rows().size(); row++) {
        joined.add(write.rows(), row);
      }
    }
    return joined.build();
  }

  Append append(long id, int stream) {
    return new Append(id, stream, requests, tiles, unknownFromTile);
  }

  Stream<Write> all() {
    return writes.values().stream().flatMap(List::stream);
  }
}
