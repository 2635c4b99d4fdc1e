package io.gridfold.sim.check;

/**
 * One request to change a dataset, and the cuts at which it can have taken effect: from {@code
 * earliestCut} to {@code cut}. The world owns it.
 */
public final class Attempt {
  private static final long OPEN = Long.MAX_VALUE;

  long earliestCut;
  long cut = OPEN;
  boolean refused;

  /** Takes the highest cut that any client had seen when this was sent. */
  Attempt(long floorCut) {
    earliestCut = floorCut + 1;
  }

  public void acknowledge(long atCut) {
    acknowledge(atCut, atCut);
  }

  /** The reply said that it may also have taken effect from an earlier cut on. */
  public void acknowledge(long atCut, long fromCut) {
    cut = atCut;
    earliestCut = Math.max(earliestCut, fromCut);
  }

  boolean isAcknowledged() {
    return cut != OPEN;
  }

  /** The reply said that nothing was changed. */
  public void refuse() {
    refused = true;
  }

  /** Whether this may have taken effect after one cut and up to another. */
  boolean mayLieIn(long afterCut, long throughCut) {
    return !refused && Math.max(earliestCut, afterCut + 1) <= Math.min(cut, throughCut);
  }

  @Override
  public String toString() {
    return "possible from cut "
        + earliestCut
        + (refused ? " and refused" : cut == OPEN ? " with no reply" : " and given cut " + cut);
  }
}
