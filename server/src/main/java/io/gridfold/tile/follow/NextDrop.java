package io.gridfold.tile.follow;

import io.gridfold.ledger.Context;
import io.gridfold.ledger.map.Erasures;
import io.gridfold.ledger.map.Erasures.Pass;
import io.gridfold.ledger.map.Gaps;
import io.gridfold.ledger.map.Tile;
import io.gridfold.reading.ErasureFilter;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The next pass of erasures whose readings one replica still has. Owned by the main loop. */
public final class NextDrop {
  static final long NONE = Long.MAX_VALUE;

  private final Context context;
  private final int tile;
  private final int dataset;
  private final Gaps gaps;

  private Erasures seen = Erasures.NONE;
  private @Nullable Pass pass;
  private long passedCut;
  private long seenAtNanos;
  private boolean sorted;

  NextDrop(Context context, int tile, long baseCut) {
    this.context = context;
    this.tile = tile;
    dataset = context.map().tile(tile) instanceof Tile own ? own.shape().dataset() : 0;
    gaps = context.map().gaps();
    passedCut = baseCut;
  }

  /** Once it has its drop it stays, even if the ledger forgets it. */
  public @Nullable Pass pass() {
    Erasures now = context.map().erasures(dataset);
    if (!now.equals(seen) && (pass == null || pass.dropCut() == 0)) {
      seen = now;
      pass = now.passAfter(passedCut);
      seenAtNanos = context.nowNanos();
    }
    return pass;
  }

  public ErasureFilter filter() {
    Pass next = Objects.requireNonNull(pass());
    return seen.filterOf(next);
  }

  /** Whether the store has set the pass's readings apart. */
  public boolean isSorted() {
    return sorted;
  }

  public void onSorted() {
    sorted = true;
  }

  /** No chunk that counts after this cut has any of the pass's readings. */
  long sortCut() {
    return pass() instanceof Pass next ? gaps.countsAt(tile, next.cut()) : NONE;
  }

  /** The cut whose first step is the drop, if the ledger has named one. */
  long cut() {
    return pass() instanceof Pass next && next.dropCut() > 0
        ? gaps.countsAt(tile, next.dropCut())
        : NONE;
  }

  long seenAtNanos() {
    return seenAtNanos;
  }

  void onTaken() {
    passedCut = Objects.requireNonNull(pass).dropCut();
    seen = Erasures.NONE;
    pass = null;
    sorted = false;
  }
}
