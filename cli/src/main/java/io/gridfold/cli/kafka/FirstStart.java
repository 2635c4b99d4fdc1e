package io.gridfold.cli.kafka;

import java.io.IOException;
import java.time.Duration;
import java.time.format.DateTimeParseException;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.TopicPartition;

/**
 * Where a group starts a topic that it has never read. This is all that {@code auto.offset.reset}
 * decides. Immutable.
 */
record FirstStart(String setting) {
  static final String KEY = "auto.offset.reset";

  private static final String BY_DURATION = "by_duration:";

  FirstStart {
    if (!Set.of("earliest", "latest", "none").contains(setting)) {
      var _ = age(setting);
    }
  }

  /** Takes all partitions of such topics, with the ids of those. */
  Map<TopicPartition, Position> choose(Logs logs, Group group, Map<TopicPartition, String> ids)
      throws IOException {
    Brokers brokers = logs.brokers();
    var starts = new HashMap<TopicPartition, Position>();
    brokers
        .oldestWithEpochs(ids.keySet())
        .forEach((partition, oldest) ->
            starts.put(partition, Position.start(oldest, ids.getOrDefault(partition, ""))));
    if (starts.isEmpty() || setting.equals("earliest")) {
      return starts;
    }
    Set<TopicPartition> fresh = ids.keySet();
    if (setting.equals("none")) {
      throw new IOException(
          "group %s has no offsets for %s, and %s is none".formatted(group.name(), fresh, KEY));
    }
    var found = new HashMap<>(brokers.find(fresh, OffsetSpec.latest()));
    if (setting.startsWith(BY_DURATION)) {
      long sinceMillis = Math.max(0, System.currentTimeMillis() - age(setting).toMillis());
      var since = new HashMap<>(brokers.find(fresh, OffsetSpec.forTimestamp(sinceMillis)));
      since.values().removeIf(info -> info.offset() < 0);
      found.putAll(since);
    }
    // Kafka gives these the epoch of a later record, or of a leader that may never write one.
    found.forEach((partition, at) ->
        starts.computeIfPresent(
            partition, (_, oldest) -> oldest.at(new LogOffset(at.offset(), Optional.empty()))));
    return logs.withEpochs(starts);
  }

  private static Duration age(String setting) {
    String fault =
        KEY + " must be earliest, latest, none or such as by_duration:PT1H, not " + setting;
    if (!setting.startsWith(BY_DURATION)) {
      throw new IllegalArgumentException(fault);
    }
    try {
      Duration age = Duration.parse(setting.substring(BY_DURATION.length()));
      if (age.isNegative()) {
        throw new IllegalArgumentException(fault);
      }
      return age;
    } catch (DateTimeParseException e) {
      throw new IllegalArgumentException(fault, e);
    }
  }
}
