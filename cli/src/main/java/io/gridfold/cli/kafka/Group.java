package io.gridfold.cli.kafka;

import io.gridfold.cli.data.Declaration;
import io.gridfold.cli.data.Target;
import java.io.IOException;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * What a consumer group's offsets say: how much of a topic is in one dataset of one cluster. So the
 * default group is named after both, and every commit is marked with both and with the ids of the
 * topic and the dataset.
 *
 * @param cluster empty if its nodes name none
 */
record Group(String name, String dataset, Optional<String> cluster) {
  private static final String OWNER_START = "gridfold dataset ";

  /**
   * The topic comes first, since a member of 0.4.0 refuses a mark that only starts as its own. So
   * do the epoch of what is owed and the dataset's id, for a member of 0.5.0.
   */
  private static final Pattern MARK =
      Pattern.compile(
          "(?:(?<start>start of )?topic (?<topic>\\S+)(?: owed from (?<owed>\\d{1,18}))? for )?"
              + "(?:epoch (?<epoch>\\d{1,9}) and )?(?:id (?<id>\\d+) of |(?<missing>no id of ))?(?<owner>.*)",
          Pattern.DOTALL);

  static Group byDefault(String dataset, Optional<String> cluster) {
    return new Group(
        "gridfold-" + dataset + cluster.map(id -> "-" + id).orElse(""), dataset, cluster);
  }

  /** The group that this one takes over from: the default before 0.4.0, if this is the default. */
  Optional<String> predecessor() {
    return Optional.of(byDefault(dataset, Optional.empty()).name())
        .filter(_ -> equals(byDefault(dataset, cluster)));
  }

  String owner() {
    return cluster.map(id -> OWNER_START + dataset + " of cluster " + id).orElse("");
  }

  /** It has {@link Position#owedFrom} until the position has reached that. */
  OffsetAndMetadata mark(Position position, Declaration target) {
    String topic = (position.isStart() ? "start of topic " : "topic ") + position.topicId();
    LogOffset from = position.owedFrom();
    String epoch = from.epoch().map(number -> "epoch " + number + " and ").orElse("");
    String owed =
        from.offset() > position.offset()
            ? " owed from " + from.offset() + " for " + epoch
            : " for ";
    String id =
        target.id() != null ? "id " + target.id() + " of " : target.exists() ? "" : "no id of ";
    return new OffsetAndMetadata(position.offset(), position.epoch(), topic + owed + id + owner());
  }

  /** Null if it was set by hand, or committed before 0.5.1 or before the dataset existed. */
  static @Nullable String datasetId(OffsetAndMetadata committed) {
    return parse(committed).group("id");
  }

  static Position position(OffsetAndMetadata committed) {
    Matcher mark = parse(committed);
    String topicId = mark.group("topic") == null ? "" : mark.group("topic");
    var owedFrom =
        new LogOffset(
            mark.group("owed") == null ? 0 : Long.parseLong(mark.group("owed")),
            Optional.ofNullable(mark.group("epoch")).map(Integer::valueOf));
    return new Position(
        committed.offset(),
        committed.leaderEpoch(),
        topicId,
        mark.group("start") != null,
        owedFrom);
  }

  void requireOwn(Collection<OffsetAndMetadata> committed, Target target) throws IOException {
    for (OffsetAndMetadata offset : committed) {
      String found = parse(offset).group("owner");
      if (cluster.isPresent() && found.startsWith(OWNER_START) && !found.equals(owner())) {
        throw new IOException(
            ("the offsets of group %s belong to the %s, not to the %s, which would miss records."
                    + " Give another --group, or leave it out")
                .formatted(name, found, owner()));
      }
      if (datasetId(offset) instanceof String id && !mayHave(target.declaration(), id)) {
        // Another member may have made the dataset just now.
        target.refresh();
        if (!mayHave(target.declaration(), id)) {
          throw deleted();
        }
      }
    }
  }

  /**
   * Offsets from before 0.5.1 name no dataset. If they have got past records, one that lacks those
   * is not theirs. Those of 0.4.0 do not say whether they have.
   */
  void requireFilled(
      Map<TopicPartition, OffsetAndMetadata> committed,
      Predicate<Map<TopicPartition, Position>> areMissed)
      throws IOException {
    var older = new HashMap<TopicPartition, Position>();
    committed.forEach((partition, offset) -> {
      Matcher mark = parse(offset);
      if (offset.offset() > 0
          && mark.group("topic") != null
          && mark.group("start") == null
          && mark.group("id") == null
          && mark.group("missing") == null
          && mark.group("owner").equals(owner())) {
        older.put(partition, position(offset));
      }
    });
    if (!older.isEmpty() && areMissed.test(older)) {
      throw deleted();
    }
  }

  private IOException deleted() {
    return new IOException(
        ("the offsets of group %s belong to a dataset %s that has been deleted, so a new one would"
                + " miss records. Declare any tags of the new one, and give another --group")
            .formatted(name, dataset));
  }

  private static boolean mayHave(Declaration dataset, String id) {
    return dataset.exists() && (dataset.id() == null || id.equals(dataset.id()));
  }

  private static Matcher parse(OffsetAndMetadata committed) {
    Matcher mark = MARK.matcher(committed.metadata());
    var _ = mark.matches();
    return mark;
  }
}
