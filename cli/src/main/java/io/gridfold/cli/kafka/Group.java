package io.gridfold.cli.kafka;

import java.io.IOException;
import java.util.Collection;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;

/**
 * What a consumer group's offsets say: how much of a topic is in one dataset of one cluster. So the
 * default group is named after both, and every commit is marked with both and with the topic's id.
 *
 * @param cluster empty if its nodes name none
 */
record Group(String name, String dataset, Optional<String> cluster) {
  private static final String OWNER_START = "gridfold dataset ";

  /** The topic comes first, since a member of 0.4.0 refuses a mark that only starts as its own. */
  private static final Pattern MARK =
      Pattern.compile(
          "(?:(start of )?topic (\\S+)(?: owed from (\\d{1,18}))? for )?(.*)", Pattern.DOTALL);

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

  /** See {@link GroupOffsets#owedFrom}, which is kept until the position has passed it. */
  OffsetAndMetadata mark(Position position, long owedFrom) {
    String topic = (position.isStart() ? "start of topic " : "topic ") + position.topicId();
    String owed = owedFrom > position.offset() ? " owed from " + owedFrom : "";
    return new OffsetAndMetadata(
        position.offset(), position.epoch(), topic + owed + " for " + owner());
  }

  static long owedFrom(OffsetAndMetadata committed) {
    String offset = parse(committed).group(3);
    return offset == null ? 0 : Long.parseLong(offset);
  }

  static Position position(OffsetAndMetadata committed) {
    Matcher mark = parse(committed);
    String topicId = mark.group(2) == null ? "" : mark.group(2);
    return new Position(
        committed.offset(), committed.leaderEpoch(), topicId, mark.group(1) != null);
  }

  void requireOwn(Collection<OffsetAndMetadata> committed) throws IOException {
    for (OffsetAndMetadata offset : committed) {
      String found = parse(offset).group(4);
      if (cluster.isPresent() && found.startsWith(OWNER_START) && !found.equals(owner())) {
        throw new IOException(
            ("the offsets of group %s belong to the %s, not to the %s, which would miss records."
                    + " Give another --group, or leave it out")
                .formatted(name, found, owner()));
      }
    }
  }

  private static Matcher parse(OffsetAndMetadata committed) {
    Matcher mark = MARK.matcher(committed.metadata());
    var _ = mark.matches();
    return mark;
  }
}
