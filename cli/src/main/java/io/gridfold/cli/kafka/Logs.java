package io.gridfold.cli.kafka;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Function;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.PartitionInfo;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.LeaderNotAvailableException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.UnsupportedVersionException;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderPartition;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderTopic;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderTopicCollection;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData.EpochEndOffset;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.requests.OffsetsForLeaderEpochRequest;
import org.apache.kafka.common.requests.OffsetsForLeaderEpochResponse;
import org.apache.kafka.common.utils.Time;

/**
 * What the partitions' leaders have in their logs, and a consumer is not shown. Each call blocks,
 * and throws Kafka's own exceptions. One thread uses it.
 */
final class Logs {
  /** The last that names a topic, and needs no id. */
  private static final short FETCH_VERSION = 12;

  private static final int FETCH_BYTES = 1 << 20;

  private final Brokers brokers;
  private final LeaderCalls calls;

  /** They are asked for again only after a failure, since that question may go to any broker. */
  private Map<TopicPartition, Node> leaders = new HashMap<>();

  Logs(Brokers brokers, LeaderCalls calls) {
    this.brokers = brokers;
    this.calls = calls;
  }

  Brokers brokers() {
    return brokers;
  }

  /** Takes the leaders that a consumer reads from. An earlier one may be silent, and not fail. */
  void learn(List<PartitionInfo> partitions) {
    for (PartitionInfo one : partitions) {
      if (one.leader() != null && !one.leader().isEmpty()) {
        leaders.put(new TopicPartition(one.topic(), one.partition()), one.leader());
      }
    }
  }

  /** As {@link #parted}, for those partitions that have a leader just now. */
  Map<TopicPartition, OffsetAndMetadata> partedWhereLed(Map<TopicPartition, Position> positions) {
    leaders = new HashMap<>(brokers.leaders());
    var led = new HashMap<>(positions);
    led.keySet().retainAll(leaders.keySet());
    return parted(led);
  }

  /**
   * The positions that were read from another log than the leader's, each with the offset at which
   * the logs have parted at the latest.
   *
   * <p>Asked for the end of an epoch that it never had, a leader gives the end of an earlier one.
   * Kafka's consumer looks only at that offset, so it reads on in a log that is long enough.
   */
  Map<TopicPartition, OffsetAndMetadata> parted(Map<TopicPartition, Position> positions) {
    var epochs = new HashMap<TopicPartition, Integer>();
    positions.forEach((partition, position) -> {
      // Every log has the offset 0, and nothing before it.
      if (position.offset() > 0) {
        position.epoch().ifPresent(epoch -> epochs.put(partition, epoch));
      }
    });
    var parted = new HashMap<TopicPartition, OffsetAndMetadata>();
    endsOfEpochs(epochs)
        .forEach((partition, end) -> {
          Position position = Objects.requireNonNull(positions.get(partition));
          boolean lacksEpoch = end.leaderEpoch() < position.epoch().orElseThrow();
          // A start's epoch may be that of a leader which took over just there, and never wrote.
          boolean neverWrote = position.isStart() && end.endOffset() == position.offset();
          if (end.endOffset() < position.offset() || (lacksEpoch && !neverWrote)) {
            parted.put(
                partition, new OffsetAndMetadata(Math.min(end.endOffset(), position.offset())));
          }
        });
    return parted;
  }

  /**
   * The same positions, tied to today's logs: one with no epoch, as if it was set by hand, gets
   * that of the record before it. One that is out of range stays as it is.
   */
  Map<TopicPartition, Position> withEpochs(Map<TopicPartition, Position> positions) {
    var bare = new HashMap<>(positions);
    bare.values().removeIf(position -> position.offset() == 0 || position.epoch().isPresent());
    if (bare.isEmpty()) {
      return positions;
    }
    Map<TopicPartition, LogOffset> oldest = brokers.oldestWithEpochs(bare.keySet());
    Map<TopicPartition, LogOffset> ends = brokers.endsWithEpochs(bare.keySet());
    var all = new HashMap<>(positions);
    bare.forEach((partition, position) -> {
      LogOffset first = Objects.requireNonNull(oldest.get(partition));
      LogOffset end = Objects.requireNonNull(ends.get(partition));
      long offset = position.offset();
      if (first.offset() <= offset
          && offset <= end.offset()
          && first.epoch().isPresent()
          && end.epoch().isPresent()) {
        int epoch = firstEpochToReach(partition, offset, first.epoch().get(), end.epoch().get());
        all.put(partition, position.at(new LogOffset(offset, Optional.of(epoch))));
      }
    });
    return all;
  }

  private int firstEpochToReach(TopicPartition partition, long offset, int first, int last) {
    int low = first;
    int high = last;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (endOfEpoch(partition, middle).orElse(-1) >= offset) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return high;
  }

  /** Where the records of later leaders begin, if the leader can tell. */
  OptionalLong endOfEpoch(TopicPartition partition, int epoch) {
    EpochEndOffset end = endsOfEpochs(Map.of(partition, epoch)).get(partition);
    return end == null ? OptionalLong.empty() : OptionalLong.of(end.endOffset());
  }

  private Map<TopicPartition, EpochEndOffset> endsOfEpochs(Map<TopicPartition, Integer> epochs) {
    return withLeaders(epochs.keySet(), known -> endsOfEpochs(epochs, known));
  }

  private Map<TopicPartition, EpochEndOffset> endsOfEpochs(
      Map<TopicPartition, Integer> epochs, Map<TopicPartition, Node> known) {
    var questions = new HashMap<Node, OffsetForLeaderTopicCollection>();
    epochs.forEach((partition, epoch) -> {
      Node leader = Objects.requireNonNull(known.get(partition));
      var topics = questions.computeIfAbsent(leader, _ -> new OffsetForLeaderTopicCollection());
      if (topics.find(partition.topic()) == null) {
        topics.add(new OffsetForLeaderTopic().setTopic(partition.topic()));
      }
      topics
          .find(partition.topic())
          .partitions()
          .add(
              new OffsetForLeaderPartition()
                  .setPartition(partition.partition())
                  .setLeaderEpoch(epoch));
    });
    var ends = new HashMap<TopicPartition, EpochEndOffset>();
    questions.forEach((leader, topics) -> ends.putAll(ask(leader, topics)));
    return ends;
  }

  private Map<TopicPartition, EpochEndOffset> ask(
      Node leader, OffsetForLeaderTopicCollection topics) {
    OffsetsForLeaderEpochResponse reply;
    try {
      reply =
          (OffsetsForLeaderEpochResponse)
              calls.call(leader, OffsetsForLeaderEpochRequest.Builder.forConsumer(topics));
    } catch (UnsupportedVersionException hasNoEpochs) {
      return Map.of();
    }
    var ends = new HashMap<TopicPartition, EpochEndOffset>();
    for (var topic : reply.data().topics()) {
      for (var end : topic.partitions()) {
        Errors.forCode(end.errorCode()).maybeThrow();
        // A leader that knows no such epoch yet is outdated, or the consumer notices it too.
        if (end.endOffset() >= 0) {
          ends.put(new TopicPartition(topic.topic(), end.partition()), end);
        }
      }
    }
    return ends;
  }

  /** Some batches, from the one at an offset or the next after it. None if that is out of range. */
  List<Batch> batches(TopicPartition partition, long offset) {
    return withLeaders(
        Set.of(partition),
        known -> batches(partition, offset, Objects.requireNonNull(known.get(partition))));
  }

  private List<Batch> batches(TopicPartition partition, long offset, Node leader) {
    var wanted =
        new FetchRequest.PartitionData(
            Uuid.ZERO_UUID,
            offset,
            FetchRequest.INVALID_LOG_START_OFFSET,
            FETCH_BYTES,
            Optional.empty());
    var request =
        FetchRequest.Builder.forConsumer(FETCH_VERSION, 0, 0, Map.of(partition, wanted))
            .isolationLevel(brokers.isolation());
    var reply = (FetchResponse) calls.call(leader, request);
    // A fetch over its quota gets no records, only the time to wait. Giving up would make the
    // consumer read its own records again, and so use the quota up once more.
    while (reply.throttleTimeMs() > 0 && reply.data().responses().isEmpty()) {
      Time.SYSTEM.sleep(reply.throttleTimeMs());
      reply = (FetchResponse) calls.call(leader, request);
    }
    reply.error().maybeThrow();
    var found = reply.responseData(Map.of(), FETCH_VERSION).get(partition);
    if (found != null && found.errorCode() == Errors.OFFSET_OUT_OF_RANGE.code()) {
      return List.of();
    }
    if (found != null) {
      Errors.forCode(found.errorCode()).maybeThrow();
    }
    List<Batch> batches = found == null ? List.of() : Batch.allOf(found);
    if (batches.isEmpty()) {
      throw new LeaderNotAvailableException("the leader of " + partition + " gives no records yet");
    }
    return batches;
  }

  /** Asks the partitions' leaders, and once more if those may have changed since the last call. */
  private <T> T withLeaders(
      Set<TopicPartition> partitions, Function<Map<TopicPartition, Node>, T> question) {
    if (leaders.keySet().containsAll(partitions)) {
      try {
        return question.apply(leaders);
      } catch (RetriableException moved) {
        leaders.clear();
      }
    }
    leaders = new HashMap<>(brokers.leaders());
    var others = new HashSet<>(partitions);
    others.removeAll(leaders.keySet());
    if (!others.isEmpty()) {
      throw new LeaderNotAvailableException("there is no leader for " + others);
    }
    return question.apply(leaders);
  }
}
