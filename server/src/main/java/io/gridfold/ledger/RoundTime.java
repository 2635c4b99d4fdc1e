package io.gridfold.ledger;

import org.jspecify.annotations.Nullable;

/**
 * The time that fresh-cut rounds carry. A machine that was frozen with its clocks cannot tell that
 * by itself, but every query's round reaches one that was not. Called on the main loop.
 */
interface RoundTime {
  /** Null while this node knows of no agreed time. */
  @Nullable Long toTell(boolean asRelay);

  /** Takes the time of a reply to the round that is under way. */
  void onTold(long round, long millis);

  void onEnded(long round);
}
