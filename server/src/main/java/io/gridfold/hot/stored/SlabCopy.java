package io.gridfold.hot.stored;

import static io.gridfold.hot.slab.Extremes.GROUP_BITS;
import static io.gridfold.hot.slab.Slab.CELL_LEAVES;

import io.gridfold.hot.memory.Memory;
import io.gridfold.hot.memory.PageReader;
import io.gridfold.hot.memory.Space;
import io.gridfold.hot.slab.Slab;
import io.gridfold.hot.slab.Stripes;
import io.gridfold.kernel.Packed;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.List;

/**
 * Fills the blocks that a {@link SlabDirectory} has laid out, in order, from wherever a version has
 * those bins. That is all there is to writing, joining, trimming and loading a slab: the sources
 * share their splits, so a leaf's rows are only put end to end. The thread that makes it uses it.
 */
final class SlabCopy {
  private static final int RECODED_AT_ONCE = 1_024;

  /** Takes the bytes for an address of the new slab. Those that it is not given do not matter. */
  interface Sink {
    void put(long address, MemorySegment bytes, long from, long length);
  }

  private final SlabDirectory directory;
  private final Slab made;
  private final Sink sink;
  private final long[] numbers = new long[RECODED_AT_ONCE];
  private final long packed;

  private SlabCopy(SlabDirectory directory, Slab made, Sink sink, Arena arena) {
    this.directory = directory;
    this.made = made;
    this.sink = sink;
    packed = arena.allocate(Packed.bytes(RECODED_AT_ONCE, Long.SIZE)).address();
  }

  static void fill(SlabVersion version, SlabDirectory directory, Slab made, Sink sink) {
    try (Arena arena = Arena.ofConfined()) {
      var copy = new SlabCopy(directory, made, sink, arena);
      version.sweep(directory.firstBin(), directory.endBin(), copy::copyBin);
      version.sweep(0, 1, (source, _) -> copy.copyExtremes(source));
      version.sweep(0, made.cells, copy::copyCell);
    }
  }

  private void copyBin(SlabAccess source, int bin) {
    Slab slab = source.view(bin).slab();
    if (bin == directory.firstBin()) {
      long table = made.bins.leafEntry(bin, 0);
      long end = made.bins.leafEntry(bin, made.splits.leaves() + 1);
      copy(slab.space, slab.bins.leafEntry(bin, 0), table, end - table);
    }
    long[] sizes = directory.blockBytes(made, bin);
    long[] from = slab.bins.blockAddresses(bin);
    long[] to = made.bins.blockAddresses(bin);
    for (int i = 0; i < sizes.length; i++) {
      copy(slab.space, from[i], to[i], sizes[i]);
    }
  }

  /** A source's extremes also cover the slab's earlier bins. */
  private void copyExtremes(SlabAccess source) {
    int last = directory.endBin() - 1;
    Slab slab = source.view(last).slab();
    for (int cell = 0; cell < made.cells; cell++) {
      long to = made.extremes.groupAt(cell, 0, 0);
      copyWords(
          slab.space, slab.extremes.groupAt(cell, 0, 0), to, made.extremes.groupAt(cell + 1, 0, 0));
    }
    for (int group = directory.firstBin() >> GROUP_BITS; group <= last >> GROUP_BITS; group++) {
      slab = source.view(Math.min(last, ((group + 1) << GROUP_BITS) - 1)).slab();
      for (int cell = 0; cell < made.cells; cell++) {
        long to = made.extremes.leavesAt(cell, 0, group);
        copyWords(
            slab.space,
            slab.extremes.leavesAt(cell, 0, group),
            to,
            made.extremes.leavesAt(cell + 1, 0, group));
      }
    }
  }

  /** An open slab's extremes may rise meanwhile, so each is read whole. */
  private void copyWords(Space space, long from, long to, long toEnd) {
    long at = space.at(from, toEnd - to);
    for (int i = 0; i < (toEnd - to) / Long.BYTES; i++) {
      numbers[i] = Memory.getLong(at + (long) Long.BYTES * i);
    }
    sink.put(to, MemorySegment.ofArray(numbers), 0, toEnd - to);
  }

  private void copy(Space space, long from, long to, long bytes) {
    for (long done = 0, some; done < bytes; done += some) {
      some = Math.min(bytes - done, PageReader.USUAL_BYTES);
      sink.put(to + done, Memory.ALL, space.at(from + done, some), some);
    }
  }

  private void copyCell(SlabAccess source, int cell) {
    List<CellRows> parts = CellRows.of(source, cell, directory.firstBin(), directory.endBin());
    long[] columns = made.stripes.directory(cell);
    for (int leaf = 0; leaf < CELL_LEAVES; leaf++) {
      int from = parts.getFirst().fromRanks()[leaf];
      int until = parts.getLast().untilRanks()[leaf];
      for (int stripe = 0; from < until && stripe < Stripes.count(columns); stripe++) {
        long column = Stripes.column(columns, leaf, stripe);

        CellRows first = parts.getFirst();
        if (parts.size() == 1 && Stripes.areAlike(first.columns(), columns, leaf, stripe)) {
          long old = Stripes.column(first.columns(), leaf, stripe);
          int rank = from & -Packed.ALIGNED_ROWS;
          copy(
              first.space(),
              Packed.address(old, rank),
              Packed.address(column, rank),
              Stripes.exactBytes(column, until - rank));
        } else {
          recode(parts, leaf, stripe, column, Stripes.origin(columns, leaf, stripe));
        }
      }
    }
  }

  private void recode(List<CellRows> parts, int leaf, int stripe, long column, int origin) {
    int first = parts.getFirst().fromRanks()[leaf] & -Packed.ALIGNED_ROWS;
    Arrays.fill(numbers, 0, Packed.ALIGNED_ROWS, origin);
    for (CellRows part : parts) {
      for (int rank = part.fromRanks()[leaf], end; rank < part.untilRanks()[leaf]; rank = end) {
        end = Math.min(part.untilRanks()[leaf], first + numbers.length);
        Stripes.read(part.space(), part.columns(), leaf, stripe, rank, end, numbers, rank - first);
        if (end == first + numbers.length || end == parts.getLast().untilRanks()[leaf]) {
          Packed.append(
              Packed.column(packed, Packed.widthOf(column)), 0, numbers, 0, end - first, origin);
          sink.put(
              Packed.address(column, first),
              Memory.ALL,
              packed,
              Stripes.exactBytes(column, end - first));
          first = end;
        }
      }
    }
  }
}
