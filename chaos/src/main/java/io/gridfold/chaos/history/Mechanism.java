package io.gridfold.chaos.history;

import java.util.Locale;

/** Something that a run should make the cluster do, named as its counter is. */
public enum Mechanism {
  CELL_SPLITS,
  SEALS,
  COMPACTIONS,
  REGROUPINGS,
  BUFFER_TRIMS,
  LEDGER_SNAPSHOTS,
  TILE_SPLITS,
  HOT_TILES,
  TILE_MOVES,
  TILE_COPIES,
  DAMAGED_FILES,
  VERIFIED_TILES,
  READERS_ADDED,
  RELAYED_ROUNDS;

  public String metric() {
    return "gridfold_" + name().toLowerCase(Locale.ROOT) + "_total";
  }
}
