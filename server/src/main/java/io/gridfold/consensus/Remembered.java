package io.gridfold.consensus;

import io.gridfold.env.Disk;
import io.gridfold.env.NodeId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a member would remember if it started from a disk.
 *
 * @param lastIndex where its log ends
 */
public record Remembered(int term, @Nullable NodeId votedFor, long lastIndex) {
  /** Blocks on the disk, and changes nothing. */
  public static Remembered on(Disk disk) {
    var log = new Log(disk, List.of());
    long snapshotIndex = log.snapshot() instanceof Snapshot snapshot ? snapshot.at().index() : 0;
    return new Remembered(
        log.standing().term(), log.standing().votedFor(), snapshotIndex + log.entries().size());
  }
}
