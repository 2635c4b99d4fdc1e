package io.gridfold.cli.kafka;

import io.gridfold.cli.data.Progress;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;

/**
 * Explains the offsets that a consumer is given no record for. Compaction leaves such holes, and
 * they are gaps. Transactions leave them too, and a consumer cannot tell the two apart. One thread
 * uses it.
 */
final class Compaction {
  private final Brokers brokers;
  private final Gaps gaps;
  private final GroupOffsets group;
  private final Map<TopicPartition, Boolean> holesAreGaps = new HashMap<>();

  /** What was compacted before a group's first start was never its to read. */
  Compaction(Brokers brokers, Gaps gaps, GroupOffsets group) {
    this.brokers = brokers;
    this.gaps = gaps;
    this.group = group;
  }

  /** Takes a range of offsets that had no record, which is nearly always empty. */
  void passedOver(TopicPartition partition, String topicId, long from, long until) {
    if (from < until) {
      long first = Math.max(from, group.owedFrom(partition, topicId));
      if (first < until && holesAreGaps.computeIfAbsent(partition, this::explain)) {
        gaps.deleted(partition, topicId, first, until);
      }
    }
  }

  private boolean explain(TopicPartition partition) {
    String holes = "partition " + partition + " has offsets with no record";
    try {
      if (!brokers.isCompacted(partition.topic())) {
        return false;
      }
      boolean transactions = brokers.hasTransactions(partition);
      Progress.say(
          holes
              + (transactions
                  ? ", from transactions or from compaction, which deletes unread records too"
                  : ": compaction deleted them before they were read"));
      return !transactions;
    } catch (KafkaException e) {
      Progress.say(
          holes
              + ", from transactions or from compaction. Kafka does not say whether it is compacted: "
              + e.getMessage());
      return false;
    }
  }
}
