package io.gridfold.merge;

import io.gridfold.intake.Chunk;
import io.gridfold.ledger.map.Shape;
import io.gridfold.ledger.map.Tiling;
import io.gridfold.reading.Box;
import io.gridfold.reading.Rows;
import io.gridfold.reading.RowsCodec;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;

/**
 * Cuts chunks into slices. Gateways group rows by tile, so most parts lie within one and are passed
 * on as they are. Any thread may call it.
 */
final class Slicer {
  private Slicer() {}

  /** The chunk's rows for each wanted tile that has any, by tile id. */
  static Map<Integer, List<byte[]>> slice(
      Chunk chunk, Map<Integer, Tiling> tilings, IntPredicate wanted) {
    var slices = new TreeMap<Integer, List<byte[]>>();
    tilings.forEach((dataset, tiling) -> {
      var mixed = new ArrayList<byte[]>();
      for (Chunk.Part part : chunk.parts()) {
        if (part.dataset() == dataset && !addWhole(part.rows(), tiling, wanted, slices)) {
          mixed.add(part.rows());
        }
      }
      RowsCodec.decode(mixed, Chunk.PART_ROWS, rows -> addDivided(rows, tiling, wanted, slices));
    });
    return slices;
  }

  /** Returns false, and adds nothing, if the edge of a wanted tile may run through the part. */
  private static boolean addWhole(
      byte[] part, Tiling tiling, IntPredicate wanted, Map<Integer, List<byte[]>> slices) {
    Box bounds = RowsCodec.bounds(part);
    List<Shape> shapes = tiling.overlapping(bounds);
    for (Shape shape : shapes) {
      if (wanted.test(shape.tile()) && !shape.box().contains(bounds)) {
        return false;
      }
    }
    for (Shape shape : shapes) {
      if (wanted.test(shape.tile())) {
        slices.computeIfAbsent(shape.tile(), _ -> new ArrayList<>()).add(part);
      }
    }
    return true;
  }

  private static void addDivided(
      Rows rows, Tiling tiling, IntPredicate wanted, Map<Integer, List<byte[]>> slices) {
    for (Tiling.Portion portion : tiling.divide(rows)) {
      int tile = portion.shape().tile();
      if (wanted.test(tile)) {
        slices
            .computeIfAbsent(tile, _ -> new ArrayList<>())
            .add(RowsCodec.encode(rows, portion.rows()));
      }
    }
  }
}
