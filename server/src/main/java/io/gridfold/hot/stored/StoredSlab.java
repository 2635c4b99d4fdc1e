package io.gridfold.hot.stored;

import io.gridfold.cell.repeat.SensorFilter;
import io.gridfold.env.Hold;
import io.gridfold.hot.memory.BlockPool;
import io.gridfold.hot.memory.Epochs;
import io.gridfold.hot.slab.Extremes;
import io.gridfold.hot.slab.HotShape;
import io.gridfold.hot.slab.ResidentBins;
import io.gridfold.hot.slab.Slab;
import io.gridfold.hot.slab.SlabWriter;
import io.gridfold.hot.slab.UnsavedSensors;
import io.gridfold.reading.Box;
import io.gridfold.region.Extent;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One slab, wherever its bins are. Its files have the bins up to some bin, and memory has those
 * from some bin on. Between them they have all, since only a bin that is saved can be dropped.
 *
 * <p>One thread at a time owns it, and alone makes versions and changes what is in memory. Any
 * thread may call the public methods.
 */
public final class StoredSlab {
  /** A row takes about this much in a file besides the two copies of its number. */
  private static final int OTHER_BITS_A_ROW = 56;

  /** A long read of the bins before one. */
  private final class Pin implements Hold {
    final int endBin;
    final List<Hold> files = new ArrayList<>();

    Pin(int endBin) {
      this.endBin = endBin;
    }

    @Override
    public void close() {
      synchronized (StoredSlab.this) {
        pins.remove(this);
        freeIfUnused();
      }
      files.forEach(Hold::close);
    }
  }

  final Epochs readers;
  final @Nullable UnsavedSensors unsavedSensors;
  final SensorFilter savedSensors = new SensorFilter();
  public final BinFilters binFilters = new BinFilters();

  /** What memory has, in order. The writer's range reaches to the end of every version. */
  volatile Slab.View[] memory = {};

  private final int savedBoxes;
  private final List<ResidentBins> residents = new ArrayList<>();
  private final List<Pin> pins = new ArrayList<>();
  private volatile Slab.Kind kind;
  private volatile SlabFiles files;

  /** Null unless some of the bins that it has written are in memory, or it may write more. */
  private volatile @Nullable SlabWriter writer;

  private volatile SlabVersion version;

  /** Set once it is closed. */
  private volatile @Nullable Supplier<? extends RuntimeException> tooLate;

  /** A slab that is being written. */
  public StoredSlab(SlabWriter writer) {
    this.writer = writer;
    readers = writer.readers;
    unsavedSensors = writer.sensors;
    kind = writer.slab().kind;
    savedBoxes = kind.caches().boxes().boxes();
    files = new SlabFiles(List.of());
    version = new SlabVersion(this, files, 0, 0, writer.slab().extent());
    residents.add(writer.resident);
    publish();
  }

  /** A slab that takes no more bins, from all its files. None is read yet. */
  public StoredSlab(List<SlabFile> files, HotShape shape, Epochs readers) {
    this(SlabFiles.whole(files), shape.savedBoxes(), readers);
  }

  private StoredSlab(SlabFiles files, int savedBoxes, Epochs readers) {
    this.files = files;
    this.savedBoxes = savedBoxes;
    this.readers = readers;
    unsavedSensors = null;
    SlabOutline last = files.list.getLast().outline;
    kind = new Slab.Kind(last.slabMillis(), last.binBits(), last.code(), savedBoxes, last.endBin());
    version = new SlabVersion(this, files, last.endBin(), files.rowsEver(), last.place());
  }

  /** A slab that belongs to no index, and is never in memory. */
  static StoredSlab apart(SlabFiles files) {
    return new StoredSlab(files, 1, new Epochs(new BlockPool(0)));
  }

  /** The bins that have been written. Only its owner calls it. */
  public SlabVersion newVersion() {
    if (writer instanceof SlabWriter open && open.bins() > version.endBin) {
      Extent place = open.slab().extent();
      synchronized (this) {
        version = new SlabVersion(this, files, open.bins(), open.rows(), place);
      }
    }
    return version;
  }

  /** The bins of the last version that its owner has made, with the present files. */
  public SlabVersion version() {
    return version;
  }

  public List<SlabFile> files() {
    return files.list;
  }

  /** Whether it takes no more bins, and all that it has are in files. */
  public boolean isSaved() {
    return !(writer instanceof SlabWriter own)
        || (own.isFinished() && files.endBin() == own.bins());
  }

  /** About the size of its next part. */
  public long unsavedBytes() {
    SlabVersion now = version;
    if (files.endBin() >= now.endBin) {
      return 0;
    }
    long rows = Math.max(0, now.rows() - now.filesNow().stream().mapToInt(SlabFile::rows).sum());
    return rows * (OTHER_BITS_A_ROW + 2L * kind.code().width()) / Byte.SIZE + now.unsavedIdBytes();
  }

  /**
   * The room that it counts for until its next checkpoint. A slab names all its sensors as it
   * begins, which should bring no checkpoint forward unless they take more than half as much as its
   * bins.
   */
  public long undroppableBytes() {
    return files.list.isEmpty()
        ? Math.max(poolBytes() - unsavedIdBytes(), poolBytes() / 3 * 2)
        : unsavedBytes();
  }

  private long unsavedIdBytes() {
    return writer instanceof SlabWriter open ? open.sensors.idBytesBefore(open.bins()) : 0;
  }

  /** Takes the file of a version's {@link SlabVersion#unsaved} bins, which will stay. */
  public synchronized void saved(SlabFile part) {
    for (Pin pin : pins) {
      if (pin.endBin > part.outline.firstBin()) {
        pin.files.add(part.source.hold());
      }
    }
    files = files.with(part);
    version = version.refreshed();
    Objects.requireNonNull(unsavedSensors).drop(0, files.endBin());
  }

  /** Takes the file that was {@link SlabVersion#joined} from its first ones. */
  public synchronized void replaceFiles(SlabFile joined) {
    files = files.replacedBy(joined);
    version = version.refreshed();
  }

  public long fromMillis() {
    return version.fromMillis();
  }

  public long untilMillis() {
    return version.millis(endBin());
  }

  /** From when on its bins are in memory. */
  public long memoryFromMillis() {
    return version.millis(firstBinInMemory());
  }

  public long poolBytes() {
    long bytes = unsavedSensors == null ? 0 : unsavedSensors.bytes();
    for (ResidentBins resident : residents) {
      bytes += resident.blocks.bytes();
    }
    return bytes;
  }

  public long heapBytes() {
    long bytes = kind.caches().bytes() + savedSensors.bytes() + binFilters.bytes();
    for (ResidentBins resident : residents) {
      bytes += resident.slab().layoutBytes();
    }
    return bytes;
  }

  /** Where the bins that {@link #dropOldest} would free end, or else {@link Box#FOREVER}. */
  public long droppableUntilMillis() {
    return !residents.isEmpty() && (droppableBin() > firstBinInMemory() || isSaved())
        ? version.millis(droppableBin())
        : Box.FOREVER;
  }

  /** Frees the oldest group of bins in memory, as far as it is saved. Says whether it freed any. */
  public boolean dropOldest() {
    if (droppableUntilMillis() == Box.FOREVER) {
      return false;
    }
    int bin = droppableBin();
    if (bin == endOfOldest() && (residents.size() > 1 || isSaved())) {
      freeOldest();
    } else {
      residents.getFirst().dropBefore(bin, endOfOldest(), this::publish);
    }
    return true;
  }

  private int droppableBin() {
    int groupEnd = (firstBinInMemory() | (Extremes.GROUP_BINS - 1)) + 1;
    return Math.min(groupEnd, Math.min(endOfOldest(), files.endBin()));
  }

  private int endOfOldest() {
    return residents.size() > 1 ? residents.get(1).firstBin() : endBin();
  }

  /** Call it now and then. It frees the heap that reading its files has taken. */
  public void forgetTotals() {
    files.list.forEach(SlabFile::age);
    savedSensors.age(files.endCode());
    binFilters.age();
    if (residents.isEmpty()) {
      kind = kind.forgetting(savedBoxes);
    }
  }

  /** Plans to load the bins from a time up to those in memory, if there are any. */
  public @Nullable SlabLoad beginLoad(long fromMillis) {
    SlabVersion now = version;
    int first = now.binAt(fromMillis);
    return first < firstBinInMemory() ? new SlabLoad(now, first, firstBinInMemory()) : null;
  }

  /** Takes a load that has been run, or frees it if it no longer fits on. Says which. */
  public boolean finishLoad(SlabLoad load) {
    if (!(load.result() instanceof ResidentBins loaded)) {
      return false;
    }
    if (tooLate != null || load.endBin != firstBinInMemory()) {
      loaded.blocks.retireAll();
      return false;
    }
    residents.addFirst(loaded);
    publish();
    return true;
  }

  /**
   * Frees its memory, and is the last thing that its owner does but for {@link #finishLoad}. Bins
   * that are in no file stay while a version is held. A read that needs them later gets an error.
   */
  public synchronized void close(Supplier<? extends RuntimeException> error) {
    tooLate = error;
    while (residents.size() > (files.endBin() < version.endBin ? 1 : 0)) {
      freeOldest();
    }
    freeIfUnused();
  }

  synchronized Hold hold(SlabVersion held) {
    List<SlabFile> needed = held.filesNow();
    int saved = needed.isEmpty() ? 0 : needed.getLast().outline.endBin();
    if (saved < held.endBin && memory.length == 0) {
      throw tooLate();
    }
    var pin = new Pin(held.endBin);
    pins.add(pin);
    try {
      needed.forEach(file -> pin.files.add(file.source.hold()));
    } catch (RuntimeException gone) {
      pin.close();
      throw gone;
    }
    return pin;
  }

  RuntimeException tooLate() {
    return Objects.requireNonNull(tooLate, "a bin is neither in memory nor in a file").get();
  }

  Slab.Kind kind() {
    return kind;
  }

  SlabFiles saved() {
    return files;
  }

  private int endBin() {
    return writer instanceof SlabWriter open ? open.bins() : version.endBin;
  }

  private int firstBinInMemory() {
    return residents.isEmpty() ? endBin() : residents.getFirst().firstBin();
  }

  private void freeIfUnused() {
    if (tooLate != null && pins.isEmpty()) {
      while (!residents.isEmpty()) {
        freeOldest();
      }
    }
  }

  private void freeOldest() {
    ResidentBins oldest = residents.removeFirst();
    publish();
    oldest.blocks.retireAll();
    if (residents.isEmpty() && writer instanceof SlabWriter own) {
      own.sensors.drop(0, HotShape.MOST_SLAB_BINS);
      writer = null;
    }
    forgetTotals();
  }

  private void publish() {
    var views = new Slab.View[residents.size()];
    int end = writer == null ? version.endBin : HotShape.MOST_SLAB_BINS;
    for (int i = views.length - 1; i >= 0; end = views[i--].firstBin()) {
      views[i] = new Slab.View(residents.get(i).slab(), residents.get(i).firstBin(), end);
    }
    memory = views;
  }
}
