package io.gridfold.merge;

import io.gridfold.intake.Chunk;
import io.gridfold.ledger.Tiling;
import io.gridfold.reading.Rows;
import io.gridfold.reading.RowsBuilder;
import io.gridfold.reading.RowsCodec;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import org.agrona.collections.IntArrayList;

/** Cuts chunks into slices. It takes time, so it runs off the main loop. */
final class Slicer {
  private Slicer() {}

  /** The chunk's rows for each wanted tile that has any, by tile id. */
  static Map<Integer, byte[]> slice(
      Chunk chunk, Map<Integer, Tiling> tilings, IntPredicate wanted) {
    var slices = new TreeMap<Integer, byte[]>();
    tilings.forEach((dataset, tiling) -> {
      var parts =
          chunk.parts().stream()
              .filter(part -> part.dataset() == dataset)
              .map(part -> RowsCodec.decode(part.rows()))
              .toList();
      RowsBuilder[] builders = gather(parts, tiling, wanted);
      for (int shape = 0; shape < builders.length; shape++) {
        if (builders[shape] != null) {
          slices.put(tiling.shapes().get(shape).tile(), RowsCodec.encode(builders[shape].build()));
        }
      }
    });
    return slices;
  }

  /** Routes first and copies after, so that each builder is made at its final size. */
  private static RowsBuilder[] gather(List<Rows> parts, Tiling tiling, IntPredicate wanted) {
    int shapes = tiling.shapes().size();
    int[] counts = new int[shapes];
    int[] sensorBytes = new int[shapes];
    var routes = new ArrayList<IntArrayList>();
    for (Rows rows : parts) {
      var route = new IntArrayList(2 * rows.size(), -1);
      tiling.route(
          rows,
          (shape, row) -> {
            counts[shape]++;
            sensorBytes[shape] += rows.sensorLength(row);
            route.addInt(shape);
            route.addInt(row);
          });
      routes.add(route);
    }
    var builders = new RowsBuilder[shapes];
    for (int shape = 0; shape < shapes; shape++) {
      if (counts[shape] > 0 && wanted.test(tiling.shapes().get(shape).tile())) {
        builders[shape] = new RowsBuilder(counts[shape], sensorBytes[shape]);
      }
    }
    for (int part = 0; part < parts.size(); part++) {
      IntArrayList route = routes.get(part);
      Rows rows = parts.get(part);
      for (int i = 0; i < route.size(); i += 2) {
        RowsBuilder builder = builders[route.getInt(i)];
        if (builder != null) {
          builder.add(rows, route.getInt(i + 1));
        }
      }
    }
    return builders;
  }
}
