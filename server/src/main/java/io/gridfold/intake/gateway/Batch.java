package io.gridfold.intake.gateway;

import io.gridfold.admission.Flow;
import io.gridfold.intake.Chunk;
import io.gridfold.intake.IntakeMessage.Append;
import io.gridfold.ledger.map.Erasures;
import io.gridfold.ledger.map.TileSet;
import io.gridfold.ledger.map.Tiling;
import io.gridfold.reading.Rows;
import io.gridfold.reading.RowsCodec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.agrona.collections.IntArrayList;

/**
 * Requests of one flow that travel together, their rows joined and then grouped by tile, so that
 * tiny requests cost little from here on.
 */
public record Batch(
    int dataset,
    List<Write> writes,
    Chunk requests,
    TileSet tiles,
    int unknownFromTile,
    boolean onBeat,
    ErasedRows erased) {
  private static final int MIN_PART_ROWS = 16;

  /** Filters, encodes and routes the requests. Any thread may call it. */
  public static Batch of(
      int dataset,
      List<Write> writes,
      Tiling tiling,
      Erasures erasures,
      int unknownFromTile,
      boolean onBeat) {
    var parts = new ArrayList<Chunk.Part>();
    var tiles = new BitSet();
    var erased = new ErasedRows(dataset, erasures);
    Rows rows = Rows.join(writes.stream().map(write -> erased.filter(write.rows())).toList());
    for (int[] group : group(rows, tiling, tiles)) {
      for (int from = 0; from < group.length; from += Chunk.PART_ROWS) {
        int[] some =
            Arrays.copyOfRange(group, from, Math.min(group.length, from + Chunk.PART_ROWS));
        parts.add(new Chunk.Part(dataset, RowsCodec.encode(rows, some)));
      }
    }
    return new Batch(
        dataset, writes, new Chunk(parts), TileSet.of(tiles), unknownFromTile, onBeat, erased);
  }

  /**
   * Puts each row in one group, and notes the tiles that the rows touch. A tile with many rows gets
   * a group to itself, which every replica can then take as it is.
   */
  private static List<int[]> group(Rows rows, Tiling tiling, BitSet touched) {

    var groups = new ArrayList<int[]>();
    boolean[] taken = new boolean[rows.size()];
    for (Tiling.Portion portion : tiling.divide(rows)) {
      int[] group = portion.rows();
      touched.set(portion.shape().tile());
      if (group.length >= MIN_PART_ROWS && take(group, taken)) {
        groups.add(group);
      }
    }
    var rest = new IntArrayList();
    for (int row = 0; row < taken.length; row++) {
      if (!taken[row]) {
        rest.addInt(row);
      }
    }
    if (!rest.isEmpty()) {
      groups.add(rest.toIntArray());
    }
    return groups;
  }

  /** Takes all the rows or, if a tile of another layer has taken one of them, none. */
  private static boolean take(int[] rows, boolean[] taken) {
    for (int row : rows) {
      if (taken[row]) {
        return false;
      }
    }
    for (int row : rows) {
      taken[row] = true;
    }
    return true;
  }

  Append append(long id, int stream) {
    return new Append(id, stream, flow(), requests, tiles, unknownFromTile, onBeat);
  }

  Flow flow() {
    return writes.getFirst().flow();
  }
}
