package io.gridfold.cli.kafka;

import io.gridfold.cli.data.Progress;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * The rule for where a partition goes on, once its group has had its {@link FirstStart}: at its
 * committed position while Kafka's log still has that, or else at the oldest record that may be
 * unread. Whatever lies between is a gap. Reading a record again counts nothing twice. One thread
 * uses it.
 */
record Starts(OffsetNotes notes, Gaps gaps, Predicate<String> mayCompact) {
  /** For a partition that this consumer has just been given. */
  Position resume(
      TopicPartition partition,
      String topicId,
      @Nullable Position committed,
      Supplier<LogOffset> askOldest) {
    if (committed != null && committed.isIn(topicId)) {
      if (committed.isStart() && committed.epoch().isEmpty() && committed.offset() > 0) {
        // Before 0.5.1 a start at the oldest record had no epoch. A log with older ones is another.
        LogOffset oldest = askOldest.get();
        if (oldest.epoch().isPresent() && oldest.offset() < committed.offset()) {
          return recover(partition, committed, null, oldest);
        }
      }
      return committed.in(topicId);
    }
    LogOffset oldest = askOldest.get();
    // With no trace of it, the partition was added since, and all of it is unread.
    Position unread = Position.start(LogOffset.ZERO, topicId);
    Position last = committed != null ? committed : notes.last(partition).orElse(unread);
    if (!last.isIn(topicId)) {
      gaps.madeAgain(partition.topic());
      last = unread;
    }
    Progress.say(
        "partition %s has no offset, so it goes on from the oldest, %d"
            .formatted(partition, oldest.offset()));
    gaps.deleted(partition, topicId, last.offset(), oldest.offset());
    return Position.start(oldest, topicId).owed(last.owedFrom());
  }

  /**
   * For a position that the log does not have.
   *
   * @param divergent where Kafka says that the log parts from the one that was read. After several
   *     unclean elections they may part earlier, so it is no place to go on
   */
  Position recover(
      TopicPartition partition,
      Position lost,
      @Nullable OffsetAndMetadata divergent,
      LogOffset oldest) {
    LogOffset owedFrom = lost.owedFrom();
    if (lost.offset() >= oldest.offset() || divergent != null) {
      long sharedUntil = divergent == null ? 0 : divergent.offset();
      if (sharedUntil >= lost.offset() && mayCompact.test(partition.topic())) {
        gaps.cutBackOrRebuilt(partition);
      } else {
        gaps.cutBack(partition);
      }
      owedFrom = new LogOffset(sharedUntil, lost.epoch());
    }
    long unread = divergent == null ? lost.offset() : divergent.offset();
    gaps.deleted(partition, lost.topicId(), unread, oldest.offset());
    Progress.say(
        "offset %d is out of range for partition %s, so it goes on from the oldest, %d"
            .formatted(lost.offset(), partition, oldest.offset()));
    return lost.at(oldest).owed(owedFrom);
  }
}
