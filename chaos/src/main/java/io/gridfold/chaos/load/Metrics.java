package io.gridfold.chaos.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.gridfold.chaos.history.Call;
import io.gridfold.chaos.history.Event;
import io.gridfold.chaos.history.History;
import io.gridfold.chaos.history.Mechanism;
import java.util.EnumMap;
import java.util.Map;
import java.util.stream.Collectors;

/** Records a node's counters of the mechanisms. Any thread may call it. */
public record Metrics(Api api, History history) {
  private static final String STARTED = "process_start_time_seconds";

  /** Also gives the counts, which are missing if the node did not reply. */
  public Map<Mechanism, Long> sample(Target node) {
    Map<Mechanism, Long> counts = new EnumMap<>(Mechanism.class);
    api.send(
        node,
        api.request(node, "/metrics"),
        (_, body) -> {
          Map<String, Double> values = parse(new String(body.readAllBytes(), UTF_8));
          for (Mechanism mechanism : Mechanism.values()) {
            if (values.get(mechanism.metric()) instanceof Double count) {
              counts.put(mechanism, count.longValue());
            }
          }
          long startedMs = (long) (1_000 * values.getOrDefault(STARTED, 0.0));
          history.add(new Event.Counters(history.nowMicros(), node.name(), startedMs, counts));
          return Call.NO_CUT;
        });
    return counts;
  }

  private static Map<String, Double> parse(String text) {
    return text.lines()
        .filter(line -> line.contains("_total ") || line.startsWith(STARTED))
        .filter(line -> !line.startsWith("#"))
        .map(line -> line.split(" ", 2))
        .collect(Collectors.toMap(pair -> pair[0], pair -> Double.valueOf(pair[1])));
  }
}
