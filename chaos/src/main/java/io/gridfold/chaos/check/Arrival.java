package io.gridfold.chaos.check;

import io.gridfold.chaos.fleet.Batch;

/**
 * What is known of the one cut from which a batch counts. Each answer may narrow it, which is how
 * an unacknowledged write is held to "whole or not at all, and once seen, always seen".
 */
final class Arrival {
  static final long NEVER = Long.MAX_VALUE;

  final Batch batch;

  /** The lowest cut that an acknowledgement named. */
  long acknowledgedAt = NEVER;

  /**
   * The batch is in no answer at this cut or lower, because it had not been sent, or was refused.
   */
  long unsentThrough = NEVER;

  /** It is in no answer at this cut or lower. */
  long absentThrough = NEVER;

  /** It is in every answer at this cut or higher. */
  long presentFrom = NEVER;

  int attempts;

  Arrival(Batch batch) {
    this.batch = batch;
  }

  void sent(long afterCut) {
    attempts++;
    unsentThrough = Math.min(unsentThrough, afterCut);
    absentThrough = unsentThrough;
  }

  void acknowledged(long cut) {
    acknowledgedAt = Math.min(acknowledgedAt, cut);
    presentFrom = acknowledgedAt;
  }

  void seen(boolean present, long cut) {
    if (present) {
      presentFrom = Math.min(presentFrom, cut);
    } else {
      absentThrough = Math.max(absentThrough, cut);
    }
  }

  @Override
  public String toString() {
    return "%s (attempts %d, acknowledged at cut %s, absent through %s, present from %s)"
        .formatted(batch, attempts, cut(acknowledgedAt), cut(absentThrough), cut(presentFrom));
  }

  private static String cut(long cut) {
    return cut == NEVER ? "never" : Long.toString(cut);
  }
}
