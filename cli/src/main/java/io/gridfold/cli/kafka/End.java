package io.gridfold.cli.kafka;

import io.gridfold.cli.data.Progress;
import io.gridfold.cli.kafka.GroupOffsets.TopicMadeAgain;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RetriableException;

/** When {@code --exit-at-end} is done. One thread uses it. */
final class End {
  private final Logs logs;
  private final Brokers brokers;
  private final GroupOffsets group;
  private final Map<TopicPartition, Long> endsAtStart;
  private final Set<TopicPartition> heldUp = new HashSet<>();

  End(Logs logs, GroupOffsets group) {
    this.logs = logs;
    brokers = logs.brokers();
    this.group = group;
    endsAtStart = brokers.ends(group.topicIds().keySet());
  }

  /**
   * Whether the consumer has read its partitions to their ends, and the others' are committed as
   * far as they went at its start. A killed member keeps its partitions for a while, so having none
   * proves nothing. Nor does an offset in a log that has since been cut back or replaced.
   */
  boolean isReached(Consumer<?, ?> consumer) throws IOException, TopicMadeAgain {
    group.refresh();
    Map<TopicPartition, String> ids = group.topicIds();
    for (TopicPartition partition : endsAtStart.keySet()) {
      if (ids.keySet().stream().noneMatch(other -> other.topic().equals(partition.topic()))) {
        throw new IOException(
            "topic " + partition.topic() + " was deleted, with any unread records");
      }
    }
    Set<TopicPartition> own = consumer.assignment();
    Map<TopicPartition, Long> readable = brokers.readableEnds(own);
    Map<TopicPartition, Long> oldest = brokers.oldest(ids.keySet());
    for (var end : brokers.ends(ids.keySet()).entrySet()) {
      TopicPartition partition = end.getKey();
      long due = Math.min(end.getValue(), endsAtStart.getOrDefault(partition, 0L));
      Position committed = group.committed().get(partition);
      long read;
      if (own.contains(partition)) {
        read = consumer.position(partition);
        if (read < readable.getOrDefault(partition, 0L)) {
          return false;
        }
        if (read < due && heldUp.add(partition)) {
          Progress.say("waiting for an open transaction in partition " + partition);
        }
      } else if (committed == null) {
        read = oldest.getOrDefault(partition, 0L);
      } else if (committed.isIn(ids.getOrDefault(partition, ""))) {
        read = committed.offset();
      } else {
        return false;
      }
      if (read < due || read > end.getValue()) {
        return false;
      }
    }
    var others = new HashMap<>(group.committed());
    others.keySet().removeIf(partition -> own.contains(partition) || !ids.containsKey(partition));
    try {
      return logs.parted(others).isEmpty();
    } catch (RetriableException leaderIsAway) {
      return false;
    }
  }
}
