package io.gridfold.store;

import io.gridfold.cell.Run;
import io.gridfold.env.DamagedFileException;
import io.gridfold.env.Disk;
import java.lang.foreign.MemorySegment;
import java.lang.ref.Reference;
import java.lang.ref.ReferenceQueue;
import java.lang.ref.WeakReference;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Maps a node's segments as they are read, and lets go of the earliest, so that a node stays well
 * within the 65,530 mappings that Linux allows. It keeps no run alive. Any thread may call it.
 */
final class Mappings {
  private static final int MOST_MAPPED = 24_000;
  private static final int MOST_KEPT = 8_000;

  /** The kernel's record of a mapping takes about this much. */
  private static final int BYTES_EACH = 256;

  private final Disk disk;
  private final int mostMapped;
  private final ArrayDeque<Reference<Run>> mapped = new ArrayDeque<>();
  private final Set<Reference<Run>> kept = new HashSet<>();
  private final ReferenceQueue<Run> collected = new ReferenceQueue<>();

  Mappings(Disk disk, long cacheBytes) {
    this.disk = disk;
    mostMapped = Math.clamp(cacheBytes / BYTES_EACH, 2, MOST_MAPPED);
  }

  /** A segment's file, as its run needs it. */
  Run.Source source(String folder, long number) {
    return new Run.Source() {
      @Override
      public String name() {
        return folder + "/" + Manifest.Entry.name(number);
      }

      @Override
      public MemorySegment map(Run run) {
        MemorySegment bytes = disk.map(name());
        admit(run);
        return bytes;
      }

      @Override
      public Consumer<MemorySegment> readAhead(MemorySegment file) {
        return disk.readAhead(file);
      }
    };
  }

  private synchronized void admit(Run run) {
    if (mapped.size() == mostMapped && mapped.remove().get() instanceof Run earliest) {
      earliest.unmap();
    }
    mapped.add(new WeakReference<>(run));
  }

  /** Lets a run be read after its file is deleted, unless that is damaged. Blocks on the disk. */
  static void keep(Run run) {
    try {
      DamagedFileException.whileMapped(() -> {
        run.keepMapped();
        return run;
      });
    } catch (DamagedFileException _) {
      // Whoever still reads it finds the same.
    }
  }

  /**
   * The same for a run of a store that closes. Thousands of those may go at once, so past a limit
   * they are left alone, and an export that still needs one fails.
   */
  void keepIfRoom(Run run) {
    if (countKept(run)) {
      keep(run);
    }
  }

  private synchronized boolean countKept(Run run) {
    for (Reference<?> gone; (gone = collected.poll()) != null; ) {
      kept.remove(gone);
    }
    return kept.size() < MOST_KEPT && kept.add(new WeakReference<>(run, collected));
  }
}
