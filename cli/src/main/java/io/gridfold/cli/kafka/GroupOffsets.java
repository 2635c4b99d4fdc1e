package io.gridfold.cli.kafka;

import io.gridfold.cli.data.Progress;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.apache.kafka.clients.consumer.CommitFailedException;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RebalanceInProgressException;
import org.apache.kafka.common.errors.RetriableException;

/** Reads and commits the offsets of the whole group, and notes them. One thread uses it. */
final class GroupOffsets {
  static final Duration BROKER_TIMEOUT = Duration.ofSeconds(15);

  /** The consumer's positions and leader epochs are those of a topic that no longer exists. */
  static final class TopicMadeAgain extends Exception {
    private final String topic;

    TopicMadeAgain(String topic) {
      this.topic = topic;
    }

    String topic() {
      return topic;
    }
  }

  /** The brokers' answer to a question that was asked after so many refreshes. */
  record Answer(
      long refreshes,
      Map<TopicPartition, String> ids,
      Map<TopicPartition, OffsetAndMetadata> found) {}

  private final Brokers brokers;
  private final Group group;
  private final OffsetNotes notes;
  private final Holdings holdings;
  private final boolean adopts;
  private final Map<TopicPartition, Position> unnamed = new HashMap<>();
  private final Map<TopicPartition, Position> firstStarts = new HashMap<>();
  private final Map<TopicPartition, String> lastIds = new HashMap<>();
  private Map<TopicPartition, String> ids = Map.of();
  private Map<TopicPartition, Position> committed = Map.of();
  private boolean hasRead;
  private long refreshes;

  /** An answer that is on its way may be older than these commits. */
  private final Set<TopicPartition> committedSinceAsked = new HashSet<>();

  /** Unless it adopts them, it refuses offsets that name no dataset. */
  GroupOffsets(Brokers brokers, Group group, OffsetNotes notes, Holdings holdings, boolean adopts) {
    this.adopts = adopts;
    this.holdings = holdings;
    this.brokers = brokers;
    this.group = group;
    this.notes = notes;
  }

  /** Picks the starts of the topics that the group has never read. */
  void open(FirstStart firstStart, Logs logs) throws IOException {
    read(question().get());
    var fresh = new HashMap<>(ids);
    fresh.keySet().removeIf(partition -> notes.knows(partition.topic()));
    firstStarts.putAll(firstStart.choose(logs, group, fresh));
    brokers
        .endsWithEpochs(fresh.keySet())
        .forEach((partition, end) ->
            firstStarts.computeIfPresent(partition, (_, start) -> start.owed(end)));
  }

  /** Asks again, also because two ingests for different clusters may start one group at once. */
  void refresh() throws IOException, TopicMadeAgain {
    refresh(question().get());
  }

  /** What a refresh asks. Any thread may get its answer. */
  Supplier<Answer> question() {
    long asked = refreshes;
    committedSinceAsked.clear();
    // The ids come first, so that an old topic's offset with no id is never given the new one's.
    return () -> new Answer(asked, brokers.topicIds(), brokers.committed(group.name()));
  }

  /** Takes an answer, unless a later one has overtaken it. */
  void refresh(Answer answer) throws IOException, TopicMadeAgain {
    if (answer.refreshes != refreshes) {
      return;
    }
    Map<TopicPartition, String> before = Map.copyOf(lastIds);
    read(answer);
    for (var now : ids.entrySet()) {
      if (!before.getOrDefault(now.getKey(), now.getValue()).equals(now.getValue())) {
        throw new TopicMadeAgain(now.getKey().topic());
      }
    }
  }

  /** The partitions that exist, with their topics' ids, as of the last refresh. */
  Map<TopicPartition, String> topicIds() {
    return ids;
  }

  /** As of the last refresh, or the commit of the first starts. */
  Map<TopicPartition, Position> committed() {
    return committed;
  }

  /** Whether the group has ever got past a record. */
  boolean hasRead() {
    return hasRead;
  }

  /** Whether first starts or adopted offsets must be committed before any record is read. */
  boolean awaitsFirstCommit() {
    return !firstStarts.isEmpty() || !unnamed.isEmpty();
  }

  /**
   * Marks the adopted offsets of all partitions, whoever reads them, since an idle one would keep
   * its old mark. Another member may be further on by now, which merely repeats some records.
   */
  void commitAdopted(Consumer<?, ?> consumer) {
    if (!unnamed.isEmpty() && commit(consumer, unnamed)) {
      Progress.say("adopted the offsets of " + unnamed.keySet());
      committed.putAll(unnamed);
      unnamed.clear();
    }
  }

  /**
   * Commits the first starts of all partitions, whoever reads them, unless another member was
   * quicker. From then on a partition with no offset is one that was added.
   */
  void commitFirstStarts(Consumer<?, ?> consumer) {
    firstStarts
        .keySet()
        .removeIf(partition -> notes.knows(partition.topic()) || !ids.containsKey(partition));
    if (!firstStarts.isEmpty() && commit(consumer, firstStarts)) {
      firstStarts.forEach((partition, start) -> {
        if (start.offset() > 0) {
          Progress.say(
              "the group is new to partition %s, and starts at offset %d"
                  .formatted(partition, start.offset()));
        }
      });
      committed = new HashMap<>(committed);
      committed.putAll(firstStarts);
      firstStarts.clear();
      notes.save();
    }
  }

  /** Says whether it succeeded. */
  boolean commit(Consumer<?, ?> consumer, Map<TopicPartition, Position> positions) {
    var marked = new HashMap<TopicPartition, OffsetAndMetadata>();
    positions.forEach((partition, position) ->
        marked.put(partition, group.mark(partition.topic(), position, holdings)));
    try {
      consumer.commitSync(marked, BROKER_TIMEOUT);
    } catch (CommitFailedException | RebalanceInProgressException | RetriableException e) {
      Progress.say("offsets are not committed yet, which is safe: " + e.getMessage());
      return false;
    }
    positions.forEach(this::note);
    committedSinceAsked.addAll(positions.keySet());
    return true;
  }

  private void read(Answer answer) throws IOException {
    refreshes++;
    ids = answer.ids;
    Map<TopicPartition, OffsetAndMetadata> found = answer.found;
    group.requireOwn(found, holdings);
    unnamed.clear();
    committed = new HashMap<>();
    found.forEach((partition, offset) -> {
      Position position = position(partition, offset);
      committed.put(partition, position);
      String id = position.topicId().isEmpty() ? ids.get(partition) : position.topicId();
      if (id != null && !committedSinceAsked.contains(partition)) {
        note(partition, position.in(id));
      }
      if (id != null && ids.containsKey(partition) && Group.namesNoDataset(offset)) {
        unnamed.put(partition, position.in(id));
      }
    });
    if (!adopts && !unnamed.isEmpty()) {
      throw group.unnamed(unnamed.keySet());
    }
    notes.forgetAllBut(ids.keySet());
    lastIds.putAll(ids);
  }

  /** An offset that was set by hand does not say how far the group once got, but the notes do. */
  private Position position(TopicPartition partition, OffsetAndMetadata offset) {
    Position position = Group.position(offset);
    return notes
        .last(partition)
        .filter(last -> position.topicId().isEmpty() && last.topicId().equals(ids.get(partition)))
        .map(last -> position.owed(last.owedFrom()))
        .orElse(position);
  }

  private void note(TopicPartition partition, Position position) {
    notes.note(partition, position);
    hasRead |= !position.isStart();
  }
}
