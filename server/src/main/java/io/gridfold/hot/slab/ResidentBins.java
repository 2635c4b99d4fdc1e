package io.gridfold.hot.slab;

import io.gridfold.env.Turn;
import io.gridfold.hot.memory.BlockPool;
import io.gridfold.hot.memory.Blocks;

/**
 * A range of a slab's bins in the pool, whose oldest can be dropped. One thread uses it at a time.
 */
public final class ResidentBins {
  /** The stripes are copied once so many bins have been dropped, or a quarter of those left. */
  private static final int BINS_A_TRIM = 2 * Extremes.GROUP_BINS;

  public final Blocks blocks;
  private Slab slab;
  private int firstBin;

  /** The stripes still have the rows from this bin on. */
  private int stripesBin;

  public ResidentBins(Slab slab, Blocks blocks, int firstBin) {
    this.slab = slab;
    this.blocks = blocks;
    this.firstBin = firstBin;
    stripesBin = firstBin;
  }

  public Slab slab() {
    return slab;
  }

  public int firstBin() {
    return firstBin;
  }

  /**
   * Lets go of the bins before one. Searches that are under way keep the slab that they have, whose
   * stripes stay as they are.
   *
   * @param publish has later searches use the new {@link #slab} and {@link #firstBin}
   */
  public void dropBefore(int bin, int endBin, Runnable publish) {
    boolean trims = bin - stripesBin >= Math.min(BINS_A_TRIM, (endBin - bin) / 4);
    firstBin = bin;
    slab = trims ? slab.withOwnStripes() : slab;
    publish.run();
    slab.bins.dropBefore(bin, blocks);
    if (trims) {
      stripesBin = bin;
      trim(endBin);
    }
  }

  /** Copies the stripes without their spare room, and without the rows that nobody reads. */
  void trim(int endBin) {
    for (int cell = 0; cell < slab.cells; cell++) {
      if (stripesBin == firstBin) {
        slab.stripes.forgetBefore(cell, slab.bins.ranks(firstBin, cell));
      }
      int[] ranks = slab.bins.ranks(endBin, cell);
      try {
        slab.stripes.move(cell, ranks, ranks, blocks);
      } catch (BlockPool.FullException _) {
        // This cell stays as it is.
      }
      Turn.giveWay();
    }
  }
}
