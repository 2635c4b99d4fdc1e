package io.gridfold.chaos.check;

import io.gridfold.chaos.history.Call;
import io.gridfold.chaos.history.Event.Write;
import io.gridfold.chaos.history.Promise;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Ties cuts to real time: the highest cut that any client had been given at each moment. */
final class CutOrder {
  private final NavigableMap<Long, Call> highestByEnd = new TreeMap<>();
  private final List<Call> calls;

  CutOrder(List<Call> all) {
    calls =
        all.stream()
            .filter(Call::ok)
            .sorted((a, b) -> Long.compare(a.endMicros(), b.endMicros()))
            .toList();
    long highest = Call.NO_CUT;
    for (Call call : calls) {
      if (call.cut() > highest) {
        highest = call.cut();
        highestByEnd.put(call.endMicros(), call);
      }
    }
  }

  /** The highest cut that was already fixed when {@code call} began. */
  long before(Call call) {
    Map.Entry<Long, Call> earlier = highestByEnd.lowerEntry(call.startMicros());
    return earlier == null ? Call.NO_CUT : earlier.getValue().cut();
  }

  /** The highest cut that cannot hold what this attempt sent. */
  long absentThrough(Write write) {
    long before = before(write.call());
    return write.call().ok() ? Math.max(before, write.earliestCut() - 1) : before;
  }

  void check(Verdict verdict) {
    for (Call call : calls) {
      verdict.check(
          Promise.CUTS_NEVER_GO_BACK,
          call.cut() >= before(call),
          () -> call + " began after " + highestByEnd.lowerEntry(call.startMicros()));
    }
  }
}
