package io.gridfold.store;

import io.gridfold.env.DamagedFileException;
import io.gridfold.env.Disk;
import io.gridfold.env.Hold;
import io.gridfold.env.Mappable;
import java.lang.foreign.MemorySegment;
import java.lang.ref.Reference;
import java.lang.ref.ReferenceQueue;
import java.lang.ref.WeakReference;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;

/**
 * Maps a node's tile files as they are read, and lets go of the earliest, so that a node stays well
 * within the 65,530 mappings that Linux allows. It discards those of files that no version needs
 * any more, which gives their room back. Any thread may call it.
 */
final class Mappings {
  private static final int MOST_MAPPED = 24_000;
  private static final int MOST_KEPT = 8_000;

  /** The kernel's record of a mapping takes about this much. */
  private static final int BYTES_EACH = 256;

  /** Five seconds, which is longer than a query. Ticks stand still while the process does. */
  static final int LINGER_TICKS = 50;

  private record Lingering(Hold hold, long untilTick) {}

  private final Disk disk;
  private final int mostMapped;
  private final ArrayDeque<Reference<Mappable>> mapped = new ArrayDeque<>();
  private final Set<Reference<Mappable>> kept = new HashSet<>();
  private final ReferenceQueue<Mappable> collected = new ReferenceQueue<>();
  private final ArrayDeque<Lingering> lingering = new ArrayDeque<>();
  private final Queue<Reference<MemorySegment>> toDiscard = new ConcurrentLinkedQueue<>();
  private long ticks;

  Mappings(Disk disk, long cacheBytes) {
    this.disk = disk;
    mostMapped = Math.clamp(cacheBytes / BYTES_EACH, 2, MOST_MAPPED);
  }

  MappedFile file(String folder, long number, Manifest.Kind kind) {
    return new MappedFile(disk, this, folder, number, kind);
  }

  /** Closes a store's own hold on what it has replaced, once queries have had their time. */
  synchronized void closeLater(Hold hold) {
    lingering.add(new Lingering(hold, ticks + LINGER_TICKS));
  }

  void discard(List<Reference<MemorySegment>> unused) {
    toDiscard.addAll(unused);
  }

  /** Freeing a file's blocks may take a while, so the pool does that. */
  void tick(Executor pool) {
    takeDue().forEach(Hold::close);
    var unused = new ArrayList<Reference<MemorySegment>>();
    while (toDiscard.poll() instanceof Reference<MemorySegment> one) {
      unused.add(one);
    }
    if (!unused.isEmpty()) {
      pool.execute(() ->
          unused.stream().map(Reference::get).filter(Objects::nonNull).forEach(disk::discard));
    }
  }

  private synchronized List<Hold> takeDue() {
    ticks++;
    var due = new ArrayList<Hold>();
    while (!lingering.isEmpty() && lingering.getFirst().untilTick <= ticks) {
      due.add(lingering.removeFirst().hold);
    }
    return due;
  }

  synchronized void admit(Mappable file) {
    if (mapped.size() == mostMapped && mapped.remove().get() instanceof Mappable earliest) {
      earliest.unmap();
    }
    mapped.add(new WeakReference<>(file));
  }

  /** Lets a file be read after it is deleted, unless it is damaged. Blocks on the disk. */
  static void keep(Mappable file) {
    try {
      DamagedFileException.whileMapped(() -> {
        file.keepMapped();
        return file;
      });
    } catch (DamagedFileException _) {
      // Whoever still reads it finds the same.
    }
  }

  /**
   * The same for a file of a store that closes. Thousands of those may go at once, so past a limit
   * they are left alone, and an export that still needs one fails.
   */
  void keepIfRoom(Mappable file) {
    if (countKept(file)) {
      keep(file);
    }
  }

  private synchronized boolean countKept(Mappable file) {
    for (Reference<?> gone; (gone = collected.poll()) != null; ) {
      kept.remove(gone);
    }
    return kept.size() < MOST_KEPT && kept.add(new WeakReference<>(file, collected));
  }
}
