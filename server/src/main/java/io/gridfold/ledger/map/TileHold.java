package io.gridfold.ledger.map;

import com.fasterxml.jackson.annotation.JsonProperty;

/**
 * A tile that has its own trim point. The buffer keeps the chunks that have touched it since, and
 * is trimmed past them.
 *
 * @param savedCut the last cut with a missing chunk that some running holder has in files, or 0.
 *     One that is stalled there or earlier copies the tile
 * @param stalledAt for a stalled tile, the cut that no holder can apply
 */
public record TileHold(
    @JsonProperty("tile") int tile,
    @JsonProperty("trim") long trim,
    @JsonProperty("cause") Cause cause,
    @JsonProperty("savedCut") long savedCut,
    @JsonProperty("stalledAt") long stalledAt) {

  /** Why the tile cannot be saved twice. */
  public enum Cause {
    /** It can again. It takes writes, and so the next trim waits for it. */
    @JsonProperty("MENDING")
    MENDING,
    /** It has fewer than two copies. */
    @JsonProperty("THIN")
    THIN,
    /** Every copy lacks a missing chunk. */
    @JsonProperty("STALLED")
    STALLED,
    /** It has no copy that the buffer reaches back to. */
    @JsonProperty("GONE")
    GONE
  }

  public boolean refusesWrites() {
    return cause != Cause.MENDING;
  }

  public boolean lacksReadings() {
    return cause == Cause.STALLED || cause == Cause.GONE;
  }
}
