package io.gridfold.store;

import io.gridfold.cell.Run;
import io.gridfold.env.Disk;
import io.gridfold.env.Hold;
import io.gridfold.env.Mappable;
import io.gridfold.env.OutdatedException;
import io.gridfold.hot.stored.SlabFile;
import java.lang.foreign.MemorySegment;
import java.lang.ref.Reference;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * A tile's file, as its readers need it. It counts the lists of {@link Segments} that are in use
 * and have it. After the last its mappings are discarded, for good. Any thread may call it.
 */
final class MappedFile implements Run.Source, SlabFile.Source {
  private final Disk disk;
  private final Mappings mappings;
  private final String folder;
  private final long number;
  private final Manifest.Kind kind;

  /** One that its run has let go of holds the file until it is collected. */
  private final List<Reference<MemorySegment>> made = new ArrayList<>(0);

  private final List<Reference<Disk.ReadAhead>> readers = new ArrayList<>(0);

  private int holders;
  private boolean ended;

  MappedFile(Disk disk, Mappings mappings, String folder, long number, Manifest.Kind kind) {
    this.kind = kind;
    this.disk = disk;
    this.mappings = mappings;
    this.folder = folder;
    this.number = number;
  }

  @Override
  public String name() {
    return folder + "/" + kind.fileName(number);
  }

  @Override
  public MemorySegment map(Run run) {
    return mapFor(run);
  }

  @Override
  public MemorySegment map(SlabFile file) {
    return mapFor(file);
  }

  MemorySegment mapFor(Mappable body) {
    MemorySegment bytes = disk.map(name());
    synchronized (this) {
      made.removeIf(earlier -> earlier.refersTo(null));
      made.add(new WeakReference<>(bytes));
    }
    mappings.admit(body);
    return bytes;
  }

  @Override
  public Consumer<MemorySegment> readAhead(MemorySegment file) {
    Disk.ReadAhead reader = disk.readAhead(file);
    synchronized (this) {
      readers.removeIf(earlier -> earlier.refersTo(null));
      readers.add(new WeakReference<>(reader));
    }
    return reader;
  }

  @Override
  public void evict(long from, long until) {
    List<Reference<Disk.ReadAhead>> known;
    synchronized (this) {
      known = List.copyOf(readers);
    }
    known.stream()
        .map(Reference::get)
        .filter(Objects::nonNull)
        .forEach(one -> one.release(from, until));
    disk.evict(name(), from, until);
  }

  /** Throws {@link OutdatedException} if it is too late. */
  @Override
  public synchronized Hold hold() {
    if (ended) {
      throw new OutdatedException();
    }
    holders++;
    return this::release;
  }

  private synchronized void release() {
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
