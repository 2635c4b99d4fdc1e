package io.gridfold.intake.gateway;

import io.gridfold.env.Tuning;
import io.gridfold.intake.IntakeMessage.Appended;
import java.util.HashMap;
import java.util.Map;

/**
 * The copies of one batch that have gone to writers, and that a cut may therefore add. Each has an
 * id of its own. Owned by the main loop.
 */
final class Deliveries {
  /**
   * One copy, which only cuts after {@code afterCut} can add.
   *
   * @param catalogCut the last cut that had changed a dataset when it was sent
   * @param repeated whether it was sent to its writer more than once
   */
  private record Copy(long afterCut, long catalogCut, long sentAtNanos, boolean repeated) {}

  private final Map<Long, Copy> copies = new HashMap<>();

  void onSent(long id, long cut, long catalogCut, long nowNanos) {

    copies.merge(
        id,
        new Copy(cut, catalogCut, nowNanos, false),
        (first, _) -> new Copy(first.afterCut, first.catalogCut, first.sentAtNanos, true));
  }

  /** Whether a cut has added the batch, or may yet. */
  boolean mayBeAdded() {
    return !copies.isEmpty();
  }

  /**
   * Forgets a copy if the writer that refused it would remember any cut that had added it. One that
   * was sent twice stays: this node's clock may have stood still while the writer forgot the first.
   */
  void onRefused(Appended refusal, long nowNanos) {
    if (copies.get(refusal.batch()) instanceof Copy copy
        && !copy.repeated
        && refusal.refusedBy() > 0
        && refusal.refusedBy() <= copy.afterCut
        && nowNanos - copy.sentAtNanos < Tuning.REQUEST_NANOS) {
      copies.remove(refusal.batch());
    }
  }

  /**
   * Whether clients may be given this cut. Not if another copy left after a later change to a
   * dataset: that may have lowered a horizon, and the copy would then store what the reply had
   * called expired.
   */
  boolean isFinal(long cut) {
    return copies.values().stream().allMatch(copy -> copy.catalogCut <= cut);
  }

  /** The lowest cut that may hold the batch, given that one copy was added at this cut. */
  long earliestCut(long id, long cut) {
    long earliest = cut;
    for (var copy : copies.entrySet()) {
      if (copy.getKey() != id || copy.getValue().repeated) {
        earliest = Math.min(earliest, copy.getValue().afterCut + 1);
      }
    }
    return earliest;
  }
}
