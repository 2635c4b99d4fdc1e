package io.gridfold.node.folder;

import io.gridfold.env.DamageReports;
import io.gridfold.env.DamagedFileException;
import io.gridfold.env.Disk;
import io.gridfold.ledger.Context;
import io.gridfold.node.folder.FolderPart.Note;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;

/**
 * Leaves a registered start's stamp alone in every part, keeps the notes recent, and writes again
 * what is harmed. It also warns for as long as anything is {@link SetAside set aside}. Owned by the
 * main loop; one turn at a time goes to the disk.
 */
public final class StampKeeper {
  /** About a second on three nodes, and twelve on many, which may share their disks. */
  private static final int CUT_GAPS_A_TURN = 300;

  private static final int TURNS_A_SYNC = 64;

  private final Context context;
  private final Disk disk;
  private final DamageReports reports;

  // Only the turns use these.
  private final Map<FolderPart, Note> synced = new EnumMap<>(FolderPart.class);
  private final Map<FolderPart, Note> recent = new EnumMap<>(FolderPart.class);
  private List<String> batches = List.of();
  private long turns;

  private volatile List<String> warnings = List.of();
  private boolean stamped;
  private boolean listIsWhole;

  public StampKeeper(Context context) {
    this.context = context;
    disk = context.env().disk();
    reports = new DamageReports(context.env().meters());
  }

  /**
   * Runs the task after the first try, which a full disk may have failed. The notes list the
   * unnamed files only once that list is known to lack none of the node's own.
   */
  void start(
      long stamp, Map<String, Integer> unnamedFiles, BooleanSupplier lacksNone, Runnable then) {
    listIsWhole = listIsWhole || lacksNone.getAsBoolean();
    var note =
        new Note(
            stamp,
            context.view().chain().recent(),
            context.map().header().nextIds().stream(),
            listIsWhole ? unnamedFiles : null);
    context
        .loop()
        .offload(
            context.env().io(),
            () -> turn(note),
            all -> {
              stamped |= all;
              then.run();
              context
                  .loop()
                  .schedule(
                      CUT_GAPS_A_TURN * context.view().cutGapNanos(),
                      () -> start(stamp, unnamedFiles, lacksNone, () -> {}));
            });
  }

  /** Until then no reading may be stored. */
  public boolean isStamped() {
    return stamped;
  }

  public List<String> warnings() {
    return warnings;
  }

  private boolean turn(Note note) {
    turns++;
    for (FolderPart part : FolderPart.values()) {
      keep(part, note);
    }
    List<String> found = SetAside.list(disk);
    if (!found.equals(batches)) {
      batches = found;
      warnings = found.isEmpty() ? List.of() : List.of(warning());
    }
    return synced.size() == FolderPart.values().length;
  }

  private void keep(FolderPart part, Note note) {
    try {
      if (synced.containsKey(part)) {
        part.check(disk, note.stamp());
      }
    } catch (DamagedFileException damage) {
      reports.report(damage, "it will be written again");
      synced.remove(part);
      recent.remove(part);
    }
    if (!(synced.get(part) instanceof Note last)) {
      if (part.stampAlone(disk, note)) {
        synced.put(part, note);
      }
    } else if (turns % TURNS_A_SYNC == 0) {
      if (isOutdated(part, last, note) && part.writeNote(disk, note)) {
        synced.put(part, note);
      }
    } else if (isOutdated(part, recent.getOrDefault(part, last), note)
        && part.writeRecentNote(disk, note)) {
      recent.put(part, note);
    }
  }

  /** Whether a newer note would account for more of the part's files. */
  private static boolean isOutdated(FolderPart part, Note last, Note now) {
    return switch (part) {
      case LEDGER -> false;
      case TILES -> last.chain().cut() < now.chain().cut();
      case INTAKE ->
          last.nextStream() < now.nextStream()
              || !Objects.equals(last.unnamedFiles(), now.unnamedFiles());
    };
  }

  private String warning() {
    return ("Node %s has set aside %d MiB of files that may be from another fork of the ledger, in"
            + " %s. Delete them once every tile is healthy, or save them with `gridfold recover`.")
        .formatted(context.self(), Math.ceilDiv(SetAside.bytesOf(disk, batches), 1 << 20), batches);
  }
}
