package io.gridfold.chaos.check;

import io.gridfold.chaos.history.Call;
import io.gridfold.chaos.history.Event.Delete;
import io.gridfold.chaos.history.Event.Write;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * One life of a dataset, between two deletions. A deletion with no reply may take effect at any
 * later cut, so it opens a doubtful era that overlaps the one before, and in which nothing must be
 * present.
 */
final class Era {
  final long firstCut;
  final long openedMicros;
  final boolean doubtful;
  final NavigableMap<Integer, Arrival> arrivals = new TreeMap<>();
  long lastCut = Long.MAX_VALUE;

  /** The dataset surely exists from this cut on. */
  long createdBy = Arrival.NEVER;

  /** It surely does not exist up to this cut. */
  long emptyThrough = Arrival.NEVER;

  private Era(long firstCut, long openedMicros, boolean doubtful) {
    this.firstCut = firstCut;
    this.openedMicros = openedMicros;
    this.doubtful = doubtful;
  }

  static List<Era> of(List<Write> writes, List<Delete> deletes, CutOrder order) {
    Era current = new Era(Call.NO_CUT, 0, false);
    List<Era> eras = new ArrayList<>(List.of(current));
    List<Call> calls =
        deletes.stream()
            .map(Delete::call)
            .sorted(Comparator.comparingLong(Call::startMicros))
            .toList();
    for (Call call : calls) {
      boolean inDoubt = eras.getLast().doubtful;
      if (call.ok()) {
        current.lastCut = Math.min(current.lastCut, call.cut() - 1);
        if (!inDoubt) {
          current = new Era(call.cut(), call.startMicros(), false);
          eras.add(current);
        }
      } else if (!call.refused() && !inDoubt) {
        eras.add(new Era(order.before(call) + 1, call.startMicros(), true));
      }
    }
    eras.forEach(era -> writes.forEach(write -> era.admit(write, order)));
    return eras;
  }

  private void admit(Write write, CutOrder order) {
    Call call = write.call();
    if (call.ok() && call.cut() < firstCut) {
      return;
    }
    Arrival arrival = arrivals.computeIfAbsent(write.batch().id(), _ -> new Arrival(write.batch()));
    if (!call.refused()) {
      arrival.sent(order.absentThrough(write));
      emptyThrough = Math.min(emptyThrough, order.before(call));
    }
    if (call.ok() && call.cut() > firstCut && !doubtful) {
      arrival.acknowledged(call.cut());
      createdBy = Math.min(createdBy, call.cut());
    }
  }

  boolean spans(long cut) {
    return cut >= firstCut && cut <= lastCut;
  }

  /** Whether a call that began after {@code fixedCut} may have found no dataset in this era. */
  boolean mayBeMissing(Call call, long fixedCut) {
    return lastCut >= fixedCut && openedMicros <= call.endMicros() && createdBy > fixedCut;
  }
}
