package io.gridfold.cli.kafka;

import java.util.Optional;

/**
 * The next record to read in a partition. An offset alone does not name it: a topic that is made
 * again uses its offsets again, and so does a log that has lost its tail.
 *
 * @param epoch the leader epoch of the record before it, or else the log's first. It shows a lost
 *     tail
 * @param topicId empty if the offset was set by hand, or committed before 0.4.1
 * @param isStart whether the group was put here, and has not got past a record yet
 * @param owedFrom below it, compaction takes nothing from the group: the partition's end at the
 *     group's first start, or how far the group once got. It is never behind the position
 */
record Position(
    long offset, Optional<Integer> epoch, String topicId, boolean isStart, LogOffset owedFrom) {
  Position {
    if (owedFrom.offset() <= offset) {
      owedFrom = new LogOffset(offset, epoch);
    }
  }

  static Position start(LogOffset at, String topicId) {
    return new Position(at.offset(), at.epoch(), topicId, true, at);
  }

  boolean isIn(String id) {
    return topicId.isEmpty() || topicId.equals(id);
  }

  Position in(String id) {
    return new Position(offset, epoch, id, isStart, owedFrom);
  }

  Position at(LogOffset other) {
    return new Position(other.offset(), other.epoch(), topicId, isStart, owedFrom);
  }

  Position owed(LogOffset from) {
    return new Position(offset, epoch, topicId, isStart, from);
  }
}
