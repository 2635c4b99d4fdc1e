package io.gridfold.store;

import io.gridfold.reading.Box;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Begins the regrouping of a store's old hours, one at a time. A store that shares them first
 * announces each as a {@link DueHour}. Its disk job owns this.
 */
final class DueHours {
  /** Null while it rewrites them all by itself. Any thread may set it. */
  volatile @Nullable Consumer<DueHour> listener;

  private final NodeStores node;
  private final Folder folder;
  private final Regrouping regrouping;
  private @Nullable DueHour announced;
  private long announcedWeight;

  DueHours(NodeStores node, Folder folder, Regrouping regrouping) {
    this.node = node;
    this.folder = folder;
    this.regrouping = regrouping;
  }

  /** Takes a step, and says whether it has. */
  boolean step(OldHours old, Segments held, Box kept, Job job) {
    List<Box> due = old.due(kept).toList();
    if (announced instanceof DueHour hour
        && (hour.isOver() || !due.contains(hour.times) || isBeingLoaded(hour, old))) {
      withdraw();
    }
    if (announced instanceof DueHour hour) {
      return hour.takeLeave() instanceof DueHour.Leave leave
          && begin(hour, leave, old, held, kept, job);
    }
    for (Box times : due) {
      OldHours.Period first = old.firstPart(times);
      if (!(listener instanceof Consumer<DueHour> sharing)) {
        if (regrouping.beginByPlace(first, null, kept)) {
          return true;
        }
      } else if (regrouping.mayBeginByPlace(first)) {
        announced = new DueHour(times, job);
        announcedWeight = old.weightOf(times);
        sharing.accept(announced);
        break;
      }
    }
    return false;
  }

  /**
   * It is then announced anew, and so waits. Else each replica would rewrite another part of it.
   */
  private boolean isBeingLoaded(DueHour hour, OldHours old) {
    return old.weightOf(hour.times) - announcedWeight > TakenHour.mostLateRows(node) / 4;
  }

  private boolean begin(
      DueHour hour, DueHour.Leave leave, OldHours old, Segments held, Box kept, Job job) {
    OldHours.Period first = old.firstPart(hour.times);
    boolean alone = !first.whole() || hour.refused || (hour.brokeOff && leave.toRewrite());
    for (DueHour.Offer offer : alone ? List.<DueHour.Offer>of() : leave.offers()) {
      if (TakenHour.Wanted.of(offer, held, node, folder) instanceof TakenHour.Wanted wanted) {
        OldHours.Period period = old.part(hour.times, wanted.times());
        if (wanted.mayMatch(period.sources(), kept, node)
            && regrouping.beginToTake(period, wanted, hour, kept, job)) {
          return true;
        }
      }
    }
    if (!regrouping.mayBeginByPlace(first)) {
      withdraw();
      return true;
    }
    return (alone || leave.toRewrite()) && regrouping.beginByPlace(first, hour, kept);
  }

  void withdraw() {
    if (announced != null) {
      announced.end();
      announced = null;
    }
  }
}
