package io.gridfold.sim.check;

/**
 * One request to change a dataset, and the cuts at which it can have taken effect: after {@code
 * floorCut} and no later than {@code cut}. The world owns it.
 */
public final class Attempt {
  private static final long OPEN = Long.MAX_VALUE;

  /** The highest cut that any client had seen when this was sent. */
  final long floorCut;

  long cut = OPEN;
  boolean refused;

  Attempt(long floorCut) {
    this.floorCut = floorCut;
  }

  public void acknowledge(long atCut) {
    cut = atCut;
  }

  /** The reply said that nothing was changed. */
  public void refuse() {
    refused = true;
  }

  /** Whether this may have taken effect after one cut and up to another. */
  boolean mayLieIn(long afterCut, long throughCut) {
    return !refused && Math.max(floorCut, afterCut) < Math.min(cut, throughCut);
  }

  @Override
  public String toString() {
    return "sent after cut "
        + floorCut
        + (refused ? " and refused" : cut == OPEN ? " with no reply" : " and given cut " + cut);
  }
}
