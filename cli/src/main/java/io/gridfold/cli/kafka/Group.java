package io.gridfold.cli.kafka;

import io.gridfold.cli.data.Target;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;

/**
 * What a consumer group's offsets say: how much of a topic is in one dataset, or a list of them, of
 * one cluster. So the default group is named after both, and every commit is marked with both and
 * with the ids of the topic and the dataset, with the {@link History} that has the rows, and with
 * the {@link SeenValues}.
 */
record Group(String name, String dataset, String cluster) {
  private static final String OWNER_START = "gridfold dataset ";

  /** Stands in a list of ids for a dataset that has not been made yet. */
  private static final String NO_ID = "-";

  private static final Pattern MARK =
      Pattern.compile(
          "(?:(?<start>start of )?topic (?<topic>\\S+)(?: owed from (?<owed>\\d{1,18}))? for )?"
              + "(?:epoch (?<epoch>\\d{1,9}) and )?(?:id (?<id>[\\d,-]+) of |(?<missing>no id of ))?(?<owner>.*?)"
              + "(?: as of (?<moment>"
              + History.MOMENT
              + "))?(?: with values (?<values>\\p{XDigit}+))?",
          Pattern.DOTALL);

  static Group byDefault(String dataset, String cluster) {
    return new Group("gridfold-" + dataset + "-" + cluster, dataset, cluster);
  }

  String owner() {
    return OWNER_START + dataset + " of cluster " + cluster;
  }

  /** It has {@link Position#owedFrom} until the position has reached that. */
  OffsetAndMetadata mark(String topicName, Position position, Holdings holdings) {
    String topic = (position.isStart() ? "start of topic " : "topic ") + position.topicId();
    LogOffset from = position.owedFrom();
    String epoch = from.epoch().map(number -> "epoch " + number + " and ").orElse("");
    String owed =
        from.offset() > position.offset()
            ? " owed from " + from.offset() + " for " + epoch
            : " for ";
    List<String> ids = holdings.targets().stream().map(Group::idOf).toList();
    String id =
        ids.stream().allMatch(NO_ID::equals) ? "no id of " : "id " + String.join(",", ids) + " of ";
    // An ingest of 0.6.0 takes these for part of the owner, and so refuses what it cannot check.
    String rest =
        (holdings.history().reached() instanceof String moment ? " as of " + moment : "")
            + (holdings.values().proof(topicName) instanceof String proof
                ? " with values " + proof
                : "");
    return new OffsetAndMetadata(
        position.offset(), position.epoch(), topic + owed + id + owner() + rest);
  }

  /**
   * Whether it has got past records, and does not say which dataset has them. So it is if it was
   * set by hand or by another program, or was committed before 0.5.1.
   */
  static boolean namesNoDataset(OffsetAndMetadata committed) {
    Matcher mark = parse(committed);
    return committed.offset() > 0 && mark.group("id") == null && mark.group("missing") == null;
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

  void requireOwn(Map<TopicPartition, OffsetAndMetadata> committed, Holdings holdings)
      throws IOException {
    List<Target> targets = holdings.targets();
    var moments = new ArrayList<String>();
    for (var entry : committed.entrySet()) {
      OffsetAndMetadata offset = entry.getValue();
      String found = parse(offset).group("owner");
      if (found.startsWith(OWNER_START) && !found.equals(owner())) {
        throw new IOException(
            ("the offsets of group %s belong to the %s, not to the %s, which would miss records."
                    + " Give another --group, or leave it out")
                .formatted(name, found, owner()));
      }
      if (parse(offset).group("id") instanceof String ids && !areOf(ids, targets)) {
        // Another member may have made a dataset just now.
        targets.forEach(Target::refresh);
        if (!areOf(ids, targets)) {
          throw deleted();
        }
      }
      if (!namesNoDataset(offset) && parse(offset).group("moment") instanceof String moment) {
        moments.add(moment);
      }
      if (parse(offset).group("values") instanceof String proof) {
        holdings.values().trust(entry.getKey().topic(), proof);
      }
    }
    holdings.history().require(moments, name);
  }

  private static boolean areOf(String list, List<Target> targets) {
    String[] ids = list.split(",", -1);
    return ids.length == targets.size()
        && IntStream.range(0, ids.length)
            .allMatch(at -> ids[at].equals(NO_ID) || ids[at].equals(idOf(targets.get(at))));
  }

  private static String idOf(Target target) {
    return Objects.requireNonNullElse(target.declaration().id(), NO_ID);
  }

  /** Begins the names of its files, which a long list would make too long. */
  static String fileName(String datasets) {
    return "gridfold-" + datasets.substring(0, Math.min(datasets.length(), 128));
  }

  /** The refusal of offsets that {@link #namesNoDataset name no dataset}. */
  IOException unnamed(Collection<TopicPartition> partitions) {
    return new IOException(
        ("the offsets of group %s in %s name no dataset, since they were set by hand or before 0.5.1."
                + " To read the topic anew, which counts no reading twice, give another --group. To"
                + " go on from them, if %s needs none of the earlier records or has them all, give"
                + " --adopt-offsets once")
            .formatted(name, partitions, dataset));
  }

  private IOException deleted() {
    return new IOException(
        ("the offsets of group %s belong to %s that has been deleted, so a new one would"
                + " miss records. Declare any tags of the new one, and give another --group")
            .formatted(
                name, (dataset.contains(",") ? "one of the datasets " : "a dataset ") + dataset));
  }

  private static Matcher parse(OffsetAndMetadata committed) {
    Matcher mark = MARK.matcher(committed.metadata());
    var _ = mark.matches();
    return mark;
  }
}
