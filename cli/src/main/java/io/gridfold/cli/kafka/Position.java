package io.gridfold.cli.kafka;

import java.util.Optional;

/**
 * The next record to read in a partition. An offset alone does not name it: a topic that is made
 * again uses its offsets again, and so does a log that has lost its tail.
 *
 * @param epoch the leader epoch of the record before it, by which Kafka notices a lost tail
 * @param topicId empty if the offset was set by hand, or committed before 0.4.1
 * @param isStart whether the group was put here, and has not got past a record yet
 */
record Position(long offset, Optional<Integer> epoch, String topicId, boolean isStart) {
  static Position start(long offset, String topicId) {
    return new Position(offset, Optional.empty(), topicId, true);
  }

  boolean isIn(String id) {
    return topicId.isEmpty() || topicId.equals(id);
  }

  Position in(String id) {
    return new Position(offset, epoch, id, isStart);
  }
}
