package io.gridfold.cell;

import io.gridfold.cell.codec.BitStream;
import io.gridfold.cell.codec.Image;
import io.gridfold.cell.codec.Planes;
import io.gridfold.reading.Cuts;
import java.util.Arrays;
import java.util.List;
import java.util.TreeMap;

/**
 * Sorts the rows of a run that is being built into <b>layers</b>, by when they were stored. A layer
 * has one cut, the last of its rows'. It is at most half as large as the later layers together, or
 * a two-hundredth of the run. So the layers after any cut hold little more than the rows that came
 * after it, whatever has been merged. See journal/cuts-in-files.md. One thread uses it.
 *
 * <p>A leaf's layers are a stream of bits. Each stretch of rows is its layer, then its length in
 * Elias gamma code. Rows in order of time mostly came in that order, so stretches are long.
 */
final class RowCuts {
  /** Each two layers make the later ones half as large again, so there are under 32. */
  static final int MOST_BITS = 5;

  private static final int LEAST_SHARE = 200;

  /** Ascending. */
  private final long[] cuts;

  private final int[] packedRows;

  RowCuts(List<Cuts> sources) {
    var rowsByCut = new TreeMap<Long, Long>();
    long total = 0;
    for (Cuts source : sources) {
      for (int stretch = 0; stretch < source.stretches(); stretch++) {
        rowsByCut.merge(source.cut(stretch), (long) source.rows(stretch), Long::sum);
        total += source.rows(stretch);
      }
    }
    long[] chosen = new long[1 << MOST_BITS];
    int first = chosen.length;
    long later = 0;
    long room = 0;
    for (var rows : rowsByCut.reversed().entrySet()) {
      if (rows.getValue() > room) {
        chosen[--first] = rows.getKey();
        room = Math.max(later / 2, total / LEAST_SHARE);
      }
      room -= rows.getValue();
      later += rows.getValue();
    }
    cuts = Arrays.copyOfRange(chosen, first, chosen.length);
    packedRows = new int[cuts.length];
  }

  int size() {
    return cuts.length;
  }

  /** The layer for rows with one of the sources' cuts. */
  int of(long cut) {
    int found = Arrays.binarySearch(cuts, cut);
    return found >= 0 ? found : -found - 1;
  }

  /** Packs a leaf's layers, and returns how many words of the block they took. */
  int pack(long[] layers, int rows, long[] block) {
    int bits = Planes.bits(size() - 1);
    Arrays.fill(block, 0, Planes.strips(rows * (1 + bits)) + 1, 0);
    int at = 0;
    for (int from = 0, until = 1; from < rows; from = until++) {
      while (until < rows && layers[until] == layers[from]) {
        until++;
      }
      packedRows[(int) layers[from]] += until - from;
      BitStream.put(BitStream.gamma(until - from) << bits | layers[from], block, at);
      at += bits + BitStream.gammaBits(until - from);
    }
    return Planes.strips(at);
  }

  static void unpack(long[] block, int rows, int count, long[] layers) {
    int bits = Planes.bits(count - 1);
    for (int row = 0, at = 0; row < rows; ) {
      long next = BitStream.get(block, at);
      int length = BitStream.ofGamma(next >>> bits);
      Arrays.fill(layers, row, row + length, next & ((1L << bits) - 1));
      row += length;
      at += bits + BitStream.gammaBits(length);
    }
  }

  /** The last cut of the rows that have been written. */
  long lastCut() {
    int layer = size() - 1;
    while (layer > 0 && packedRows[layer] == 0) {
      layer--;
    }
    return cuts[layer];
  }

  /** Writes each layer's cut and number of rows as a block. A lone layer needs none. */
  void write(Image.Writer out) {
    if (size() > 1) {
      long[] block = Image.buffer(2 * size());
      for (int layer = 0; layer < size(); layer++) {
        block[layer] = cuts[layer];
        block[size() + layer] = packedRows[layer];
      }
      out.block(block, 2 * size());
    }
  }

  /** Reads that block, which ends at an offset: so many cuts, then as many numbers of rows. */
  static long[] read(Image image, int end, int count) {
    long[] block = Image.buffer(2 * count);
    image.read(end - 2 * count - 1, 2 * count, block);
    return block;
  }
}
