package io.gridfold.cli.kafka;

import java.io.IOException;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;

/**
 * What a consumer group's offsets say: how much of a topic is in one dataset of one cluster. So the
 * default group is named after both, and every commit is marked with both.
 *
 * @param cluster empty if its nodes name none
 */
record Group(String dataset, Optional<String> cluster) {
  private static final String MARK_START = "gridfold dataset ";

  String defaultName() {
    return nameWithoutCluster() + cluster.map(id -> "-" + id).orElse("");
  }

  /** The default name before 0.4.0. */
  String nameWithoutCluster() {
    return "gridfold-" + dataset;
  }

  String mark() {
    return cluster.map(id -> MARK_START + dataset + " of cluster " + id).orElse("");
  }

  void requireOwn(String name, Map<TopicPartition, OffsetAndMetadata> committed)
      throws IOException {
    for (OffsetAndMetadata offset : committed.values()) {
      String found = offset.metadata();
      if (cluster.isPresent() && found.startsWith(MARK_START) && !found.equals(mark())) {
        throw new IOException(
            ("the offsets of group %s belong to the %s, not to the %s, which would miss records."
                    + " Give another --group, or leave it out")
                .formatted(name, found, mark()));
      }
    }
  }
}
