package io.gridfold.consensus;

import io.gridfold.env.AtomicFile;
import io.gridfold.env.DamagedFileException;
import io.gridfold.env.Disk;
import io.gridfold.env.DiskFullException;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a stopped member's log holds, up to any damage.
 *
 * @param snapshot the machine's state, if one was taken
 * @param commands those after it; the last few may never have been committed
 * @param damaged whether entries that once followed them are lost
 * @param group the newest members that it knew to be committed
 * @param readError why it could not be read, if so
 * @param kept whether it is one that an earlier start could not read, and put aside
 */
public record StoredLog(
    byte @Nullable [] snapshot,
    List<byte[]> commands,
    boolean damaged,
    Group group,
    @Nullable DamagedFileException readError,
    boolean kept) {
  /** A file that the log is written over once the disk is full. */
  public static final String ROOM = RaftLogFile.FOLDER + "/" + RaftLogFile.LOG + AtomicFile.ROOM;

  /** Whether the folder has none of a member's files. Blocks on the disk. */
  public static boolean isMissing(Disk disk) {
    return Collections.disjoint(
        disk.list(RaftLogFile.FOLDER),
        List.of(RaftLogFile.LOG, RaftLogFile.KEPT, RaftLogFile.REACH));
  }

  /** Blocks on the disk, and does not change it. A folder with no log gives an empty one. */
  public static StoredLog read(Disk disk) {
    var log = new Log(disk, List.of());
    boolean kept = log.file().isKeeping() && log.file().readError() == null && log.lastIndex() == 0;
    return of(kept ? Log.kept(disk) : log, kept);
  }

  /** The log that a start has put aside, or null unless there is one that can now be read. */
  public static @Nullable StoredLog readKept(Disk disk) {
    Log log = Log.kept(disk);
    return log.file().isKeeping() && log.file().readError() == null ? of(log, true) : null;
  }

  private static StoredLog of(Log log, boolean kept) {
    Snapshot snapshot = log.snapshot();
    return new StoredLog(
        snapshot == null ? null : snapshot.state(),
        log.entries().stream().map(RaftEntry::command).filter(Objects::nonNull).toList(),
        log.file().damage() != null || mayHaveReachedFurther(log) || log.isEndInDoubt(),
        log.standing().known(),
        log.file().readError(),
        kept);
  }

  private static boolean mayHaveReachedFurther(Log log) {
    try {
      return log.file().readReach() > log.lastIndex();
    } catch (DamagedFileException _) {
      // Only a sole voter needs that file.
      return log.standing().known().members().size() <= 1;
    }
  }

  /**
   * Leaves the member of this start just what was read here: no log if it could not be read, though
   * the file is kept, and a kept one that could. Blocks on the disk.
   */
  public void handToMember(Disk disk) {
    try {
      if (readError != null && !kept) {
        RaftLogFile.keep(disk);
      } else if (readError == null && kept) {
        RaftLogFile.takeBack(disk);
      }
    } catch (DiskFullException _) {
      // The member waits for room, and destroys neither file.
    }
  }
}
