package io.gridfold.tile;

/**
 * Whether this process's search code is compiled. Until it is, a search is tens of times slower,
 * which would make any tile look hot and any newcomer a burden.
 */
public interface Warmth {
  Warmth ALWAYS = () -> true;

  /** The first call may start a warm-up. */
  boolean isWarm();
}
