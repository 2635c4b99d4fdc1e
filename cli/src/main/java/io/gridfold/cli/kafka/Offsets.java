package io.gridfold.cli.kafka;

import io.gridfold.cli.data.Progress;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.apache.kafka.clients.consumer.CommitFailedException;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.InvalidOffsetException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RebalanceInProgressException;
import org.apache.kafka.common.errors.TimeoutException;

/**
 * Where one consumer starts, what it commits, and when it is done. The consumer's thread owns it.
 */
final class Offsets implements ConsumerRebalanceListener {
  static final Duration BROKER_TIMEOUT = Duration.ofSeconds(15);

  private final Consumer<?, ?> consumer;
  private final String name;
  private final Group group;
  private final Set<TopicPartition> partitions;
  private final Map<TopicPartition, Long> endsAtStart;
  private final Set<TopicPartition> neverCommitted;
  private final Map<TopicPartition, Long> inherited = new HashMap<>();
  private final Map<TopicPartition, OffsetAndMetadata> uncommitted = new HashMap<>();
  private final Map<TopicPartition, Long> goneUntil = new HashMap<>();
  private long gone;

  Offsets(Consumer<?, ?> consumer, String name, Group group, Set<TopicPartition> partitions)
      throws IOException {
    this.consumer = consumer;
    this.name = name;
    this.group = group;
    this.partitions = partitions;
    endsAtStart = consumer.endOffsets(partitions);
    var committed = committed(consumer, partitions);
    group.requireOwn(name, committed);
    neverCommitted = new HashSet<>(partitions);
    neverCommitted.removeAll(committed.keySet());
  }

  static Map<TopicPartition, OffsetAndMetadata> committed(
      Consumer<?, ?> consumer, Set<TopicPartition> partitions) {
    var committed = new HashMap<>(consumer.committed(partitions));
    committed.values().removeIf(Objects::isNull);
    return committed;
  }

  Set<TopicPartition> neverCommitted() {
    return Set.copyOf(neverCommitted);
  }

  boolean groupHasCommitted() {
    return neverCommitted.size() < partitions.size();
  }

  /** Starts these partitions where another group stopped. */
  void inherit(Map<TopicPartition, OffsetAndMetadata> offsets) {
    offsets.forEach((partition, offset) -> inherited.put(partition, offset.offset()));
  }

  @Override
  public void onPartitionsAssigned(Collection<TopicPartition> assigned) {
    Progress.say("assigned partitions: " + assigned);
    for (TopicPartition partition : assigned) {
      Long start = inherited.remove(partition);
      if (start != null) {
        consumer.seek(partition, start);
      }
    }
  }

  @Override
  public void onPartitionsRevoked(Collection<TopicPartition> revoked) {
    revoked.forEach(uncommitted::remove);
  }

  /** Goes to the oldest record where there is no offset, or Kafka has deleted the next record. */
  void rewind(InvalidOffsetException cause) {
    var lost = new HashSet<>(cause.partitions());
    lost.retainAll(consumer.assignment());
    if (cause instanceof OffsetOutOfRangeException outside) {
      consumer
          .beginningOffsets(lost)
          .forEach((partition, oldest) -> {
            long position = outside.offsetOutOfRangePartitions().getOrDefault(partition, oldest);
            Progress.say(
                "offset %d is out of range for partition %s, so it goes on from the oldest, %d"
                    .formatted(position, partition, oldest));
            gone += Math.max(0, oldest - Math.max(position, goneUntil.getOrDefault(partition, 0L)));
            goneUntil.put(partition, oldest);
            consumer.seek(partition, oldest);
            uncommitted.put(partition, new OffsetAndMetadata(oldest));
          });
    } else if (!lost.isEmpty()) {
      consumer.seekToBeginning(lost);
    }
  }

  /** How many offsets Kafka deleted before they were read. */
  long gone() {
    return gone;
  }

  /** The markers of transactions move the offsets on too, with no record. */
  void advance(Map<TopicPartition, OffsetAndMetadata> next) {
    uncommitted.putAll(next);
  }

  /** A start such as "latest" must be committed, or the next run would skip what came between. */
  void pinStarts() {
    try {
      for (TopicPartition partition : consumer.assignment()) {
        if (neverCommitted.contains(partition)) {
          long start = consumer.position(partition, BROKER_TIMEOUT);
          uncommitted.putIfAbsent(partition, new OffsetAndMetadata(start));
        }
      }
    } catch (TimeoutException e) {
      Progress.say("the starting offsets are not known yet: " + e.getMessage());
    }
  }

  void commit() {
    if (uncommitted.isEmpty()) {
      return;
    }
    var marked = new HashMap<TopicPartition, OffsetAndMetadata>();
    uncommitted.forEach((partition, offset) ->
        marked.put(
            partition, new OffsetAndMetadata(offset.offset(), offset.leaderEpoch(), group.mark())));
    try {
      consumer.commitSync(marked, BROKER_TIMEOUT);
      neverCommitted.removeAll(marked.keySet());
      uncommitted.clear();
    } catch (CommitFailedException | RebalanceInProgressException | TimeoutException e) {
      Progress.say("offsets are not committed yet, which is safe: " + e.getMessage());
    }
  }

  boolean isAllCommitted() {
    return uncommitted.isEmpty();
  }

  /** Two ingests for different clusters may have started a new group at the same time. */
  void requireOwn() throws IOException {
    try {
      group.requireOwn(name, committed(consumer, partitions));
    } catch (TimeoutException e) {
      Progress.say("cannot read the group's offsets just now: " + e.getMessage());
    }
  }

  /**
   * Whether this consumer has read its partitions to their ends, and the others' are committed as
   * far as they went at its start. A killed member keeps its partitions for a while, so having none
   * proves nothing.
   */
  boolean isAtEnd() throws IOException {
    Set<TopicPartition> own = consumer.assignment();
    for (var end : consumer.endOffsets(own).entrySet()) {
      if (consumer.position(end.getKey()) < end.getValue()) {
        return false;
      }
    }
    var committed = committed(consumer, partitions);
    group.requireOwn(name, committed);
    var others = new HashSet<>(partitions);
    others.removeAll(own);
    for (var oldest : consumer.beginningOffsets(others).entrySet()) {
      OffsetAndMetadata offset = committed.get(oldest.getKey());
      long read = offset == null ? oldest.getValue() : offset.offset();
      if (read < endsAtStart.getOrDefault(oldest.getKey(), 0L)) {
        return false;
      }
    }
    return true;
  }
}
