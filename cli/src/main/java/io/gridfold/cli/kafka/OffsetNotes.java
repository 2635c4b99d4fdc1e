package io.gridfold.cli.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.gridfold.cli.data.Progress;
import io.gridfold.env.AtomicFile;
import io.gridfold.runtime.FileDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.kafka.common.TopicPartition;

/**
 * The last offsets that the group was seen to have, in one file for each topic. Kafka forgets a
 * group that has been idle for a week, or whose topic is deleted, and then nothing else tells it
 * from a new one. The notes only show what was missed. Nothing goes on from them, since a group may
 * be deleted in order to read its topics again. Several processes may share the files. One thread
 * uses it.
 */
final class OffsetNotes {
  private static final Pattern LINE =
      Pattern.compile("partition (\\d{1,9}) offset (\\d{1,18}) topic (\\S+)");

  /** It follows its partition's line. */
  private static final Pattern EPOCH = Pattern.compile("# partition (\\d{1,9}) epoch (\\d{1,9})");

  private final Path folder;
  private final Group group;
  private final String kafkaCluster;
  private final Map<TopicPartition, Position> last = new HashMap<>();
  private final Set<String> unsaved = new HashSet<>();
  private boolean warned;

  OffsetNotes(Path folder, Group group, String kafkaCluster, List<String> topics)
      throws IOException {
    this.folder = folder;
    this.group = group;
    this.kafkaCluster = kafkaCluster;
    for (String topic : topics) {
      Path file = folder.resolve(name(topic));
      for (String line : Files.exists(file) ? Files.readAllLines(file) : List.<String>of()) {
        Matcher note = LINE.matcher(line);
        Matcher epoch = EPOCH.matcher(line);
        if (note.matches()) {
          last.put(
              new TopicPartition(topic, Integer.parseInt(note.group(1))),
              Position.start(
                  new LogOffset(Long.parseLong(note.group(2)), Optional.empty()), note.group(3)));
        } else if (epoch.matches()) {
          last.computeIfPresent(
              new TopicPartition(topic, Integer.parseInt(epoch.group(1))),
              (_, noted) ->
                  noted.at(
                      new LogOffset(noted.offset(), Optional.of(Integer.valueOf(epoch.group(2))))));
        } else if (!line.startsWith("#")) {
          throw new IOException(file + " is damaged. Delete it to go on from the offsets in Kafka");
        }
      }
    }
  }

  Optional<Position> last(TopicPartition partition) {
    return Optional.ofNullable(last.get(partition));
  }

  /**
   * Drops the partitions that a topic lost when it was made again, if others are left to show that
   * it was. Should they come back, they are added ones.
   */
  void forgetAllBut(Set<TopicPartition> existing) {
    Set<String> shown =
        existing.stream()
            .filter(last::containsKey)
            .map(TopicPartition::topic)
            .collect(Collectors.toSet());
    for (TopicPartition partition : List.copyOf(last.keySet())) {
      if (shown.contains(partition.topic()) && !existing.contains(partition)) {
        last.remove(partition);
        unsaved.add(partition.topic());
      }
    }
  }

  boolean knows(String topic) {
    return last.keySet().stream().anyMatch(partition -> partition.topic().equals(topic));
  }

  void note(TopicPartition partition, Position committed) {
    if (!committed.equals(last.put(partition, committed))) {
      unsaved.add(partition.topic());
    }
  }

  /** No reading depends on the notes, so a failure here stops nothing. */
  void save() {
    try {
      for (String topic : List.copyOf(unsaved)) {
        String draft = name(topic) + "." + UUID.randomUUID();
        try (var file = new AtomicFile(new FileDisk(folder), name(topic), draft)) {
          file.append(ByteBuffer.wrap(text(topic).getBytes(UTF_8)));
          file.commit();
        }
        unsaved.remove(topic);
      }
    } catch (RuntimeException e) {
      if (!warned) {
        Progress.say(
            "cannot note the offsets in %s, so a gap would go unreported once Kafka forgets the group: %s"
                .formatted(folder, e));
      }
      warned = true;
    }
  }

  private String text(String topic) {
    return last.entrySet().stream()
        .filter(note -> note.getKey().topic().equals(topic))
        .sorted(Comparator.comparingInt(note -> note.getKey().partition()))
        .map(note -> lines(note.getKey().partition(), note.getValue()))
        .collect(Collectors.joining("", "# How far Kafka's topic " + topic + " was read\n", ""));
  }

  private static String lines(int partition, Position position) {
    String name = "partition " + partition;
    return name
        + " offset "
        + position.offset()
        + " topic "
        + position.topicId()
        + "\n"
        + position.epoch().map(epoch -> "# " + name + " epoch " + epoch + "\n").orElse("");
  }

  /** The names of a group and a topic may each be too long for a file's. */
  private String name(String topic) {
    String key = String.join("\n", kafkaCluster, topic, group.name(), group.owner());
    String hash = UUID.nameUUIDFromBytes(key.getBytes(UTF_8)).toString().substring(24);
    return Group.fileName(group.dataset()) + "." + hash + ".offsets";
  }
}
