package io.gridfold.cli.kafka;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.record.internal.RecordBatch;

/**
 * Explains the offsets that a consumer is given no record for. Transactions leave such holes, but
 * their markers and aborted records are still in the log. What is not was taken by compaction, and
 * is a gap. A topic's policy may have changed, so it counts only where the log itself is gone. One
 * thread uses it.
 */
final class Compaction {
  /**
   * What one fetch showed of a log.
   *
   * @param transactional the first offset of each run of whole batches of transactions, and the one
   *     past it
   */
  private record Stretch(
      String topicId, long from, long until, NavigableMap<Long, Long> transactional) {
    boolean covers(String id, long offset) {
      return topicId.equals(id) && from <= offset && offset < until;
    }
  }

  private final Logs logs;
  private final Gaps gaps;
  private final GroupOffsets group;
  private final Map<TopicPartition, Stretch> last = new HashMap<>();

  /** What was compacted before a group's first start was never its to read. */
  Compaction(Logs logs, Gaps gaps, GroupOffsets group) {
    this.logs = logs;
    this.gaps = gaps;
    this.group = group;
  }

  /**
   * Takes a range of offsets that had no record, which is nearly always empty. It may ask the
   * brokers, and throw Kafka's exceptions.
   */
  void passedOver(TopicPartition partition, String topicId, long from, long until) {
    long at = from < until ? Math.max(from, group.owedFrom(partition, topicId)) : until;
    while (at < until) {
      Stretch stretch = last.get(partition);
      if (stretch == null || !stretch.covers(topicId, at)) {
        stretch = fetch(partition, topicId, at, until);
        last.put(partition, stretch);
      }
      Map.Entry<Long, Long> batch = stretch.transactional.floorEntry(at);
      if (batch != null && at < batch.getValue()) {
        at = batch.getValue();
      } else {
        Long next = stretch.transactional.higherKey(at);
        long end = Math.min(until, next == null ? stretch.until : next);
        gaps.deleted(partition, topicId, at, end);
        at = end;
      }
    }
  }

  private Stretch fetch(TopicPartition partition, String topicId, long from, long holeUntil) {
    Iterable<? extends RecordBatch> batches = logs.batches(partition, from);
    if (!batches.iterator().hasNext()) {
      return deleted(partition, topicId, from, holeUntil);
    }
    var transactional = new TreeMap<Long, Long>();
    long until = holeUntil;
    for (RecordBatch batch : batches) {
      until = batch.nextOffset();
      Integer records = batch.countOrNull();
      boolean whole = records != null && records == until - batch.baseOffset();
      if (batch.isControlBatch() || (batch.isTransactional() && whole)) {
        Map.Entry<Long, Long> run = transactional.lastEntry();
        transactional.put(
            run != null && run.getValue() == batch.baseOffset() ? run.getKey() : batch.baseOffset(),
            until);
      }
    }
    return new Stretch(topicId, from, until, transactional);
  }

  /**
   * Kafka has deleted what the consumer had already fetched. That left no hole in what it got, so
   * unless the topic is compacted, all holes up to the log's start are those of transactions.
   */
  private Stretch deleted(TopicPartition partition, String topicId, long from, long holeUntil) {
    long oldest = logs.brokers().oldest(List.of(partition)).getOrDefault(partition, from);
    var transactional = new TreeMap<Long, Long>();
    if (oldest > from && !logs.brokers().mayCompact(partition.topic())) {
      transactional.put(from, oldest);
    }
    return new Stretch(topicId, from, oldest > from ? oldest : holeUntil, transactional);
  }
}
