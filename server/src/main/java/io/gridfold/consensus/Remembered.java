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
    return new Remembered(log.standing().term(), log.standing().votedFor(), log.lastIndex());
  }
}
