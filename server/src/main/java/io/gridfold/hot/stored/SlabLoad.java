package io.gridfold.hot.stored;

import io.gridfold.env.DamagedFileException;
import io.gridfold.hot.memory.BlockPool;
import io.gridfold.hot.memory.Blocks;
import io.gridfold.hot.memory.Memory;
import io.gridfold.hot.memory.Space;
import io.gridfold.hot.slab.ResidentBins;
import io.gridfold.hot.slab.Slab;
import java.lang.foreign.MemorySegment;
import org.jspecify.annotations.Nullable;

/** Reads a range of a slab's bins from its files into the pool, and checks them on the way. */
public final class SlabLoad implements Runnable {
  final int endBin;
  private final SlabVersion version;
  private final int firstBin;
  private volatile @Nullable ResidentBins result;

  SlabLoad(SlabVersion version, int firstBin, int endBin) {
    this.version = version;
    this.firstBin = firstBin;
    this.endBin = endBin;
  }

  /** About how much of the pool it needs. */
  public long bytes() {
    long bytes = 0;
    for (SlabFile file : version.filesNow()) {
      SlabOutline its = file.outline;
      int bins = Math.min(endBin, its.endBin()) - Math.max(firstBin, its.firstBin());
      bytes +=
          (file.byteSize() - its.rowsAt()) * Math.max(0, bins) / (its.endBin() - its.firstBin());
    }
    return bytes;
  }

  /**
   * Any thread may call it, once. It blocks on the disk and may meet damage. If it throws, or the
   * pool is full, it keeps nothing.
   */
  @Override
  public void run() {
    var blocks = new Blocks(version.stored.readers);
    try (var _ = version.hold()) {
      result =
          new ResidentBins(DamagedFileException.whileMapped(() -> read(blocks)), blocks, firstBin);
    } catch (BlockPool.FullException _) {
      // The files go on answering.
    } finally {
      if (result == null) {
        blocks.retireAll();
      }
    }
  }

  private Slab read(Blocks blocks) {
    SlabDirectory directory;
    try (var source = new SlabAccess(version)) {
      directory = SlabDirectory.of(source, firstBin, endBin);
    }
    Slab slab = directory.layOut(version.stored.kind(), Space.MEMORY, blocks);
    SlabCopy.fill(
        version,
        directory,
        slab,
        (address, bytes, from, length) ->
            MemorySegment.copy(bytes, from, Memory.ALL, address, length));
    return slab;
  }

  @Nullable ResidentBins result() {
    return result;
  }
}
