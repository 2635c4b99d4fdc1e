package io.gridfold.cli.kafka;

import io.gridfold.cli.data.Progress;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.apache.kafka.common.TopicPartition;

/** What Kafka dropped before this run could read it. Thread-safe. */
final class Gaps {
  private record Log(TopicPartition partition, String topicId) {}

  /** A rebalance before a commit brings the same gap up again. */
  private final Map<Log, Long> countedUntil = new HashMap<>();

  private final Set<String> ofUnknownSize = new TreeSet<>();
  private long deleted;
  private long told;

  /** Counts the offsets in a range, which may be empty. */
  synchronized void deleted(TopicPartition partition, String topicId, long from, long until) {
    var log = new Log(partition, topicId);
    long count = until - Math.max(from, countedUntil.getOrDefault(log, 0L));
    if (count > 0) {
      deleted += count;
      countedUntil.put(log, until);
    }
  }

  synchronized void madeAgain(String topic) {
    add(
        "topic "
            + topic
            + " was deleted and made again, so any unread records of the old one are lost");
  }

  synchronized void cutBack(TopicPartition partition) {
    lostEnd(partition, "");
  }

  /** A replica that was built from a compacted log looks like one that lost its end. */
  synchronized void cutBackOrRebuilt(TopicPartition partition) {
    lostEnd(
        partition,
        ", unless it only moved to another broker after compaction took the last records that were read");
  }

  /** Comes before each commit, since no later run can see a gap that a commit has passed. */
  synchronized void tell() {
    if (deleted > told) {
      told = deleted;
      Progress.say("so far, " + deletions());
    }
  }

  synchronized void requireNone() throws IOException {
    var gaps = new ArrayList<>(ofUnknownSize);
    if (deleted > 0) {
      gaps.addFirst(deletions());
    }
    if (!gaps.isEmpty()) {
      throw new IOException(String.join("; ", gaps) + ". The others are stored");
    }
  }

  private String deletions() {
    return "Kafka had deleted up to "
        + Progress.count(deleted, "record")
        + " before they were read";
  }

  private void lostEnd(TopicPartition partition, String doubt) {
    countedUntil.keySet().removeIf(log -> log.partition.equals(partition));
    add("Kafka lost the end of partition " + partition + ", with any unread records there" + doubt);
  }

  private void add(String gap) {
    if (ofUnknownSize.add(gap)) {
      Progress.say(gap);
    }
  }
}
