package io.gridfold.cli.kafka;

import io.gridfold.cli.data.Progress;
import java.util.Optional;
import java.util.function.LongSupplier;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * The rule for where a partition goes on, once its group has had its {@link FirstStart}: at its
 * committed position while Kafka's log still has that, or else at the oldest record that may be
 * unread. Whatever lies between is a gap. Reading a record again counts nothing twice. One thread
 * uses it.
 */
record Starts(OffsetNotes notes, Gaps gaps) {
  /** For a partition that this consumer has just been given. */
  Position resume(
      TopicPartition partition,
      String topicId,
      @Nullable Position committed,
      LongSupplier askOldest) {
    if (committed != null && committed.isIn(topicId)) {
      return committed.in(topicId);
    }
    long oldest = askOldest.getAsLong();
    // With no trace of it, the partition was added since, and all of it is unread.
    Position last =
        committed != null ? committed : notes.last(partition).orElse(Position.start(0, topicId));
    if (!last.isIn(topicId)) {
      gaps.madeAgain(partition.topic());
      last = Position.start(0, topicId);
    }
    Progress.say(
        "partition %s has no offset, so it goes on from the oldest, %d"
            .formatted(partition, oldest));
    gaps.deleted(partition, topicId, last.offset(), oldest);
    return Position.start(oldest, topicId);
  }

  /**
   * For a position that the log does not have.
   *
   * @param divergent where Kafka says that the log parts from the one that was read. After several
   *     unclean elections they may part earlier, so it is no place to go on
   */
  Position recover(
      TopicPartition partition, Position lost, @Nullable OffsetAndMetadata divergent, long oldest) {
    if (lost.offset() >= oldest || divergent != null) {
      gaps.cutBack(partition);
    }
    long unread = divergent == null ? lost.offset() : divergent.offset();
    gaps.deleted(partition, lost.topicId(), unread, oldest);
    Progress.say(
        "offset %d is out of range for partition %s, so it goes on from the oldest, %d"
            .formatted(lost.offset(), partition, oldest));
    return new Position(oldest, Optional.empty(), lost.topicId(), lost.isStart());
  }
}
