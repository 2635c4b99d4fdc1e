package io.gridfold.chaos.check;

import static io.gridfold.chaos.check.Checker.only;

import io.gridfold.chaos.history.Event;
import io.gridfold.chaos.history.Event.Counters;
import io.gridfold.chaos.history.Mechanism;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * How often each mechanism ran under the load. These are least figures, since a node that is killed
 * takes its last second's counts with it.
 */
public final class Coverage {
  private static final int MOST_SECONDS_LISTED = 40;

  /** A counter was seen to have risen by so much in this second of the run. */
  record Rise(long second, long by) {}

  private record Counter(String node, long startedMs, Mechanism mechanism) {}

  private Coverage() {}

  public static void print(List<Event> events, PrintWriter out) {
    if (only(Counters.class, events).isEmpty()) {
      return;
    }
    Map<Mechanism, List<Rise>> rises = rises(events);
    for (Mechanism mechanism : Mechanism.values()) {
      List<Rise> its = rises.getOrDefault(mechanism, List.of());
      List<Long> seconds = its.stream().map(Rise::second).distinct().toList();
      out.printf(
          "%,14d  %s%s%n",
          its.stream().mapToLong(Rise::by).sum(),
          mechanism.metric(),
          seconds.isEmpty() || seconds.size() > MOST_SECONDS_LISTED
              ? ""
              : " in seconds " + seconds);
    }
  }

  /** What a node had counted before the run is left out. */
  static Map<Mechanism, List<Rise>> rises(List<Event> events) {
    List<Counters> samples = new ArrayList<>(only(Counters.class, events));
    samples.sort(Comparator.comparingLong(Counters::atMicros));
    Set<String> seen = new HashSet<>();
    Map<Counter, Long> last = new HashMap<>();
    Map<Mechanism, List<Rise>> rises = new EnumMap<>(Mechanism.class);
    for (Counters sample : samples) {
      boolean baseline = seen.add(sample.node());
      sample
          .counts()
          .forEach((mechanism, count) -> {
            var counter = new Counter(sample.node(), sample.startedMs(), mechanism);
            long by = count - last.getOrDefault(counter, 0L);
            last.put(counter, count);
            if (by > 0 && !baseline) {
              rises
                  .computeIfAbsent(mechanism, _ -> new ArrayList<>())
                  .add(new Rise(sample.atMicros() / 1_000_000, by));
            }
          });
    }
    return rises;
  }
}
