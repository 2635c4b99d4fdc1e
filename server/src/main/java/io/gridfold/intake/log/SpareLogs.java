package io.gridfold.intake.log;

import io.gridfold.env.DamagedFileException;
import io.gridfold.env.Disk;
import io.gridfold.env.DiskFullException;
import io.gridfold.ledger.Context;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Trimmed files of the buffer that wait to be written over, which takes half the CPU that growing a
 * new file does. They take room and still hold readings, so none outlasts two checkpoints' time or
 * a shortage of room. Any may be deleted at any time. Owned by the main loop.
 */
final class SpareLogs {
  private static final String PREFIX = "spare-";

  private record Spare(String path, boolean reusable, long expiresAtNanos) {}

  private final Context context;
  private final Disk disk;
  private final DiskReserve reserve;

  /** Oldest first. */
  private final ArrayDeque<Spare> spares = new ArrayDeque<>();

  private final ArrayDeque<String> unwanted = new ArrayDeque<>();

  /** The files that had lower numbers may hold erased readings. */
  private long purgedBelow;

  private int deleting;

  SpareLogs(Context context, DiskReserve reserve) {
    this.context = context;
    this.reserve = reserve;
    disk = context.env().disk();
  }

  /**
   * Finds those that an earlier start left, which only expire. It blocks on the disk, and any
   * thread may call it.
   */
  void findOld() {
    List<String> found =
        disk.list(LogFile.FOLDER).stream()
            .filter(name -> name.startsWith(PREFIX))
            .map(name -> LogFile.FOLDER + "/" + name)
            .toList();
    context.loop().execute(() -> found.forEach(path -> add(path, false)));
  }

  /**
   * Whether the disk could take a whole buffer besides them, so that no policy misses their room.
   */
  boolean hasRoom() {
    return reserve.freeBytes() - 2 * context.tuning().reserveBytes()
        > context.tuning().bufferBytes();
  }

  /** Makes a file a spare, and says whether it could. It blocks, and any thread may call it. */
  boolean keep(String log) {
    String path = LogFile.FOLDER + "/" + PREFIX + LogFile.number(log);
    try {
      disk.rename(log, path);
    } catch (DiskFullException | DamagedFileException _) {
      return false;
    }
    disk.syncFolder(LogFile.FOLDER);
    context
        .loop()
        .execute(() -> {
          if (LogFile.number(log) < purgedBelow) {
            discard(path);
          } else {
            add(path, true);
          }
        });
    return true;
  }

  private void add(String path, boolean reusable) {
    spares.add(
        new Spare(path, reusable, context.nowNanos() + 2 * context.tuning().checkpointNanos()));
  }

  /** The newest, so that those which the feed does not need expire. */
  @Nullable String take() {
    return spares.peekLast() instanceof Spare spare && spare.reusable
        ? spares.removeLast().path
        : null;
  }

  /** Takes back one that could not be used. */
  void discard(String path) {
    unwanted.add(path);
  }

  /** Has those that it has deleted, and any that come from files below a number. */
  void purgeBelow(long number) {
    purgedBelow = number;
    while (spares.poll() instanceof Spare spare) {
      discard(spare.path);
    }
  }

  boolean isPurged() {
    return unwanted.isEmpty() && deleting == 0;
  }

  void tidy() {
    while (spares.peek() instanceof Spare oldest
        && (!hasRoom() || context.nowNanos() - oldest.expiresAtNanos > 0)) {
      unwanted.add(spares.remove().path);
    }
    while (unwanted.poll() instanceof String path) {
      deleting++;
      context
          .loop()
          .offload(
              context.env().background(),
              () -> disk.deleteIfRoom(path),
              deleted -> {
                deleting--;
                if (!deleted) {
                  unwanted.add(path);
                }
              });
    }
  }
}
