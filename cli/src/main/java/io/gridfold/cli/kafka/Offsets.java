package io.gridfold.cli.kafka;

import io.gridfold.cli.data.Progress;
import io.gridfold.cli.kafka.GroupOffsets.TopicMadeAgain;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RetriableException;

/**
 * One consumer's positions. Kafka never picks one: a partition is paused until {@link Starts} has.
 * A position keeps the id that its topic had then, so if the topic is made again unnoticed, what is
 * committed meanwhile is never taken for a position in the new one. The consumer's thread owns it.
 */
final class Offsets implements ConsumerRebalanceListener {
  /** How often it looks again at partitions that cannot be read yet. */
  private static final long PLACING_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final Consumer<?, ?> consumer;
  private final Logs logs;
  private final GroupOffsets group;
  private final Starts starts;
  private final Compaction compaction;
  private final Set<TopicPartition> unplaced = new HashSet<>();
  private final Map<TopicPartition, Position> positions = new HashMap<>();
  private final Map<TopicPartition, Position> uncommitted = new HashMap<>();
  private final Map<TopicPartition, Position> lastCommitted = new HashMap<>();
  private final Map<TopicPartition, Position> lostWhileUncommitted = new HashMap<>();
  private boolean joined;
  private int publishedMatches;
  private long nextPlacingNanos = System.nanoTime();

  Offsets(
      Consumer<?, ?> consumer,
      Logs logs,
      GroupOffsets group,
      Starts starts,
      Compaction compaction) {
    this.consumer = consumer;
    this.logs = logs;
    this.group = group;
    this.starts = starts;
    this.compaction = compaction;
  }

  @Override
  public void onPartitionsAssigned(Collection<TopicPartition> assigned) {
    Progress.say("assigned partitions: " + assigned);
    joined = true;
    unplaced.addAll(assigned);
    consumer.pause(assigned);
    // With any position, the consumer does not look for one itself.
    assigned.forEach(partition -> consumer.seek(partition, 0));
  }

  @Override
  public void onPartitionsRevoked(Collection<TopicPartition> revoked) {
    for (TopicPartition partition : revoked) {
      unplaced.remove(partition);
      positions.remove(partition);
      if (uncommitted.remove(partition) instanceof Position stored) {
        lostWhileUncommitted.put(partition, stored);
      }
    }
  }

  /** Whether the consumer has been given its partitions, if any, and has a position in each. */
  boolean isPlaced() {
    return joined && unplaced.isEmpty() && !group.awaitsFirstCommit();
  }

  /** Lets the consumer read the partitions that it has been given since the last call. */
  void place() throws IOException, TopicMadeAgain {
    if (!joined || isPlaced() || System.nanoTime() - nextPlacingNanos < 0) {
      return;
    }
    group.refresh();
    group.commitAdopted(consumer);
    group.commitFirstStarts(consumer);
    if (group.awaitsFirstCommit()) {
      return;
    }
    var existing = new HashSet<>(unplaced);
    existing.retainAll(group.topicIds().keySet());
    if (!existing.isEmpty()) {
      // A question about a partition with no leader would block, and hold up the others.
      existing.retainAll(logs.brokers().leaders().keySet());
    }
    if (existing.size() < unplaced.size()) {
      nextPlacingNanos = System.nanoTime() + PLACING_NANOS;
    }
    for (TopicPartition partition : existing) {
      String id = Objects.requireNonNull(group.topicIds().get(partition));
      Position committed = group.committed().get(partition);
      Position resumed = starts.resume(partition, id, committed, () -> oldest(partition));
      Position start = logs.withEpochs(Map.of(partition, resumed)).getOrDefault(partition, resumed);
      // Without this, a batch that always outlasts max.poll.interval.ms would be read for ever.
      Position stored = lostWhileUncommitted.remove(partition);
      Position before = lastCommitted.put(partition, start);
      if (stored != null && start.equals(before)) {
        start = stored;
      }
      seek(partition, start);
      if (!start.equals(committed)) {
        uncommitted.put(partition, start);
      }
      unplaced.remove(partition);
      consumer.resume(List.of(partition));
    }
  }

  /** Goes on where Kafka has deleted the next record, or has lost the last ones that were read. */
  void recover(OffsetOutOfRangeException cause) throws IOException, TopicMadeAgain {
    group.refresh();
    var lost = new HashSet<>(cause.partitions());
    lost.retainAll(positions.keySet());
    lost.retainAll(group.topicIds().keySet());
    Map<TopicPartition, OffsetAndMetadata> divergent =
        cause instanceof LogTruncationException cut ? cut.divergentOffsets() : Map.of();
    logs.brokers()
        .oldestWithEpochs(lost)
        .forEach((partition, oldest) -> {
          Position from = Objects.requireNonNull(positions.get(partition));
          Position next = starts.recover(partition, from, divergent.get(partition), oldest);
          seek(partition, next);
          uncommitted.put(partition, next);
        });
  }

  /**
   * Moves past what will be stored before the next commit. The markers of transactions move it on
   * too, with no record. A partition stays where it was unless the records follow on from there.
   *
   * @throws LogTruncationException if they come from another log, as after unclean elections
   */
  void advance(ConsumerRecords<?, ?> polled) {
    polled.nextOffsets().keySet().stream()
        .map(TopicPartition::topic)
        .distinct()
        .forEach(this::learnLeaders);
    var parted = new HashMap<TopicPartition, OffsetAndMetadata>();
    polled
        .nextOffsets()
        .forEach((partition, next) -> {
          Position from = positions.get(partition);
          // An empty fetch gives the same offset again, without its epoch.
          if (from == null || next.offset() <= from.offset()) {
            return;
          }
          var reached = new LogOffset(next.offset(), next.leaderEpoch().or(from::epoch));
          try {
            // One leader wrote all records of an epoch, so within it they always follow on.
            if (!reached.epoch().equals(from.epoch())) {
              parted.putAll(logs.parted(Map.of(partition, from)));
            }
            if (parted.containsKey(partition)) {
              seek(partition, from);
            } else {
              Position to = compaction.follow(partition, from, polled.records(partition), reached);
              positions.put(partition, to);
              uncommitted.put(partition, to);
            }
          } catch (RetriableException e) {
            Progress.say(
                "cannot check partition %s just now, so it is read again from offset %d: %s"
                    .formatted(partition, from.offset(), e.getMessage()));
            seek(partition, from);
          }
        });
    requireNone(parted);
  }

  private void learnLeaders(String topic) {
    try {
      logs.learn(consumer.partitionsFor(topic, Duration.ZERO));
    } catch (RetriableException notKnownJustNow) {
      // The brokers are asked if need be.
    }
  }

  /**
   * Finds a log that was replaced by one of the same length, which gives no record to notice it by.
   *
   * @throws LogTruncationException if there is one
   */
  void requireSameLogs() {
    requireNone(logs.parted(positions));
  }

  /** The same, as a question that another thread may ask. Running its answer may throw. */
  Supplier<Runnable> sameLogsQuestion(Logs own) {
    Map<TopicPartition, Position> asked = Map.copyOf(positions);
    return () -> {
      var parted = new HashMap<>(own.partedWhereLed(asked));
      return () -> {
        // A position that has moved since was checked then.
        parted
            .keySet()
            .removeIf(partition -> !Objects.equals(asked.get(partition), positions.get(partition)));
        requireNone(parted);
      };
    };
  }

  private void requireNone(Map<TopicPartition, OffsetAndMetadata> parted) {
    if (!parted.isEmpty()) {
      var lost = new HashMap<TopicPartition, Long>();
      parted.forEach((partition, _) ->
          lost.put(partition, Objects.requireNonNull(positions.get(partition)).offset()));
      throw new LogTruncationException(lost, parted);
    }
  }

  void commit() {
    starts.gaps().tell();
    if (!uncommitted.isEmpty() && group.commit(consumer, uncommitted)) {
      lastCommitted.putAll(uncommitted);
      uncommitted.clear();
    }
  }

  /**
   * Commits its offsets where they stand, once for each count of names that have matched, so that
   * their marks tell the other members. Each of them may meet only some of a list's values.
   */
  void publish(int matches) {
    if (matches > publishedMatches && isPlaced() && !positions.isEmpty()) {
      var standing = new HashMap<>(lastCommitted);
      standing.keySet().retainAll(positions.keySet());
      starts.gaps().tell();
      publishedMatches = group.commit(consumer, standing) ? matches : publishedMatches;
    }
  }

  boolean isAllCommitted() {
    return uncommitted.isEmpty();
  }

  private LogOffset oldest(TopicPartition partition) {
    return Objects.requireNonNull(
        logs.brokers().oldestWithEpochs(List.of(partition)).get(partition));
  }

  private void seek(TopicPartition partition, Position position) {
    consumer.seek(partition, new OffsetAndMetadata(position.offset(), position.epoch(), ""));
    positions.put(partition, position);
  }
}
