package io.gridfold.cli.kafka;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;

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
   * @param transactional the first offset of each run of markers and aborted batches, and the one
   *     past it
   * @param epochs each leader epoch, by its first offset here
   */
  private record Stretch(
      String topicId,
      long from,
      long until,
      NavigableMap<Long, Long> transactional,
      NavigableMap<Long, Integer> epochs) {
    boolean covers(String id, long offset) {
      return topicId.equals(id) && from <= offset && offset < until;
    }

    /** Whether it shows the log in which a consumer met this offset, as far as that offset. */
    boolean leadsTo(LogOffset met) {
      Map.Entry<Long, Integer> own = epochs.floorEntry(met.offset());
      return met.epoch().map(epoch -> own != null && own.getValue().equals(epoch)).orElse(true);
    }
  }

  private final Logs logs;
  private final Gaps gaps;
  private final Map<TopicPartition, Stretch> last = new HashMap<>();

  Compaction(Logs logs, Gaps gaps) {
    this.logs = logs;
    this.gaps = gaps;
  }

  /**
   * Explains the holes among the records of one poll, and gives the position after them. It may ask
   * the brokers, and throw Kafka's exceptions.
   */
  Position follow(
      TopicPartition partition,
      Position from,
      List<? extends ConsumerRecord<?, ?>> records,
      LogOffset reached) {
    LogOffset owedFrom = owedFrom(partition, from, reached);
    long expected = owedFrom.offset();
    for (ConsumerRecord<?, ?> record : records) {
      if (expected < record.offset()) {
        keepOnlyIfLeadsTo(partition, new LogOffset(record.offset(), record.leaderEpoch()));
        explain(partition, from.topicId(), expected, record.offset());
      }
      expected = Math.max(expected, record.offset() + 1);
    }
    if (expected < reached.offset()) {
      keepOnlyIfLeadsTo(partition, new LogOffset(reached.offset() - 1, reached.epoch()));
      explain(partition, from.topicId(), expected, reached.offset());
    }
    return new Position(reached.offset(), reached.epoch(), from.topicId(), false, owedFrom);
  }

  /**
   * What a later leader wrote is owed, even if the log was cut back and it took earlier offsets.
   */
  private LogOffset owedFrom(TopicPartition partition, Position from, LogOffset reached) {
    LogOffset owed = from.owedFrom();
    int epoch = owed.epoch().orElse(Integer.MAX_VALUE);
    if (owed.offset() == from.offset() || reached.epoch().orElse(epoch) <= epoch) {
      return owed;
    }
    long end = logs.endOfEpoch(partition, epoch).orElse(owed.offset());
    if (end >= owed.offset()) {
      return owed;
    }
    gaps.cutBack(partition);
    return new LogOffset(Math.max(end, from.offset()), owed.epoch());
  }

  private void keepOnlyIfLeadsTo(TopicPartition partition, LogOffset met) {
    if (last.get(partition) instanceof Stretch stretch
        && !stretch.epochs.isEmpty()
        && !stretch.leadsTo(met)) {
      last.remove(partition);
    }
  }

  private void explain(TopicPartition partition, String topicId, long from, long until) {
    long at = from;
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
    List<Batch> batches = logs.batches(partition, from);
    if (batches.isEmpty()) {
      return deleted(partition, topicId, from, holeUntil);
    }
    var transactional = new TreeMap<Long, Long>();
    var epochs = new TreeMap<Long, Integer>();
    for (Batch batch : batches) {
      if (epochs.isEmpty() || epochs.lastEntry().getValue() != batch.epoch()) {
        epochs.put(batch.from(), batch.epoch());
      }
      if (batch.isHidden()) {
        Map.Entry<Long, Long> run = transactional.lastEntry();
        transactional.put(
            run != null && run.getValue() == batch.from() ? run.getKey() : batch.from(),
            batch.until());
      }
    }
    return new Stretch(topicId, from, batches.getLast().until(), transactional, epochs);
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
    return new Stretch(
        topicId, from, oldest > from ? oldest : holeUntil, transactional, new TreeMap<>());
  }
}
