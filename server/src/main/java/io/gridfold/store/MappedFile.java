package io.gridfold.store;

import io.gridfold.cell.Run;
import io.gridfold.env.Disk;
import java.lang.foreign.MemorySegment;
import java.lang.ref.Reference;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * A segment's file, as its run needs it. It counts the lists of {@link Segments} that are in use
 * and have it. After the last its mappings are discarded, for good. Any thread may call it.
 */
final class MappedFile implements Run.Source {
  private final Disk disk;
  private final Mappings mappings;
  private final String folder;
  private final long number;

  /** One that its run has let go of holds the file until it is collected. */
  private final List<Reference<MemorySegment>> made = new ArrayList<>(0);

  private int holders;
  private boolean ended;

  MappedFile(Disk disk, Mappings mappings, String folder, long number) {
    this.disk = disk;
    this.mappings = mappings;
    this.folder = folder;
    this.number = number;
  }

  @Override
  public String name() {
    return folder + "/" + Manifest.Entry.name(number);
  }

  @Override
  public MemorySegment map(Run run) {
    MemorySegment bytes = disk.map(name());
    synchronized (this) {
      made.removeIf(earlier -> earlier.refersTo(null));
      made.add(new WeakReference<>(bytes));
    }
    mappings.admit(run);
    return bytes;
  }

  @Override
  public Consumer<MemorySegment> readAhead(MemorySegment file) {
    return disk.readAhead(file);
  }

  /** Returns false if it is too late. */
  synchronized boolean hold() {
    holders += ended ? 0 : 1;
    return !ended;
  }

  synchronized void release() {
    if (--holders == 0) {
      end();
    }
  }

  /** For a file that no version has, or has any more. */
  synchronized void end() {
    ended = true;
    if (!made.isEmpty()) {
      mappings.discard(List.copyOf(made));
      made.clear();
    }
  }
}
