package io.gridfold.hot.stored;

import io.gridfold.env.DamagedFileException;
import io.gridfold.env.Hold;
import io.gridfold.env.Mappable;
import io.gridfold.hot.memory.Allocator;
import io.gridfold.hot.memory.Pages;
import io.gridfold.hot.memory.Space;
import io.gridfold.hot.slab.Slab;
import io.gridfold.hot.slab.Stripes;
import io.gridfold.kernel.Packed;
import io.gridfold.reading.Box;
import java.lang.foreign.MemorySegment;
import java.lang.ref.SoftReference;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * An immutable file with a range of a slab's bins, whole rows and all. Its {@link Pages} hold a
 * {@link SlabDirectory}, the {@link FileSensors}, the blocks as memory has them, and a {@link
 * SlabOutline}. It is mapped when it is first read. Any thread may call it.
 */
public final class SlabFile implements Mappable {
  /** Where a file's bytes are. */
  public interface Source {
    /** For errors. */
    String name();

    /** May block on the disk. */
    MemorySegment map(SlabFile file);

    /** See {@link io.gridfold.env.Disk#readAhead}. */
    default Consumer<MemorySegment> readAhead(MemorySegment file) {
      return _ -> {};
    }

    /** See {@link io.gridfold.env.Disk#evict}. */
    default void evict(long from, long until) {}

    /** Keeps the bytes readable, or throws if it is too late for that. */
    default Hold hold() {
      return Hold.NONE;
    }
  }

  /** A file that is yet to be written. */
  public interface Draft {
    /**
     * Hands over the file's bytes, in steps of a huge page and in a buffer that it uses again, and
     * returns its outline. It may block on the disk, and meet damage.
     */
    long[] writeTo(Consumer<ByteBuffer> out);
  }

  /** The directory takes 60 bytes a leaf and is soon read again, so the collector may take it. */
  private static final class Mapped {
    final Pages pages;
    final Space space;
    volatile boolean usedLately;
    volatile SoftReference<@Nullable Slab> slab = new SoftReference<>(null);

    /** In an old format, the sensors of some cells that were read lately, by their low bits. */
    volatile SoftReference<@Nullable OldSensors @Nullable []> sensors = new SoftReference<>(null);

    Mapped(Pages pages) {
      this.pages = pages;
      space = new Space(pages);
    }
  }

  /** A city's roads are searched 64 at a time, and would each have the same cells sorted. */
  private static final int OLD_CELLS_KEPT = 16;

  public final SlabOutline outline;
  final Source source;
  private volatile @Nullable Mapped mapped;

  /** The same, once it must stay. */
  private @Nullable Mapped kept;

  private SlabFile(SlabOutline outline, Source source) {
    this.outline = outline;
    this.source = source;
  }

  /** The file that has this {@link #outline}. */
  public static SlabFile outlined(long[] outline, Source source) {
    return new SlabFile(SlabOutline.of(source.name(), outline), source);
  }

  /** Sorts a tile's files into its slabs, in order of time. */
  public static List<List<SlabFile>> bySlab(List<SlabFile> files) {
    var slabs = new ArrayList<List<SlabFile>>();
    for (SlabFile file :
        files.stream()
            .sorted(
                Comparator.<SlabFile>comparingLong(one -> one.outline.slabMillis())
                    .thenComparingInt(one -> one.outline.firstBin()))
            .toList()) {
      if (slabs.isEmpty()
          || slabs.getLast().getLast().outline.slabMillis() != file.outline.slabMillis()) {
        slabs.add(new ArrayList<>());
      }
      slabs.getLast().add(file);
    }
    return slabs;
  }

  /** All that is kept of it while it is not mapped. */
  public long[] outline() {
    return outline.words();
  }

  public int rows() {
    return outline.rows();
  }

  /** A box around its rows, with all the time of its bins. */
  public Box bounds() {
    return Box.of(outline.place())
        .during(outline.millis(outline.firstBin()), outline.millis(outline.endBin()));
  }

  /** When its slab began, which tells the slabs of a tile apart. */
  public long slabMillis() {
    return outline.slabMillis();
  }

  public long byteSize() {
    return outline.pages() * Pages.BYTES;
  }

  public MemorySegment bytes() {
    return mapped().pages.file();
  }

  /** A range of those, which the disk is told to fetch. */
  @Override
  public MemorySegment bytes(long from, long length) {
    Pages pages = mapped().pages;
    pages.announceBytes(from, from + length);
    return pages.file().asSlice(from, length);
  }

  @Override
  public void unmap() {
    mapped = null;
  }

  @Override
  public synchronized void keepMapped() {
    kept = mapped();
  }

  /** For a salvage: from now on it reads these pages, however they end. */
  synchronized void readFrom(Pages pages) {
    kept = new Mapped(pages);
  }

  /**
   * Drops what it holds by leaf from the page cache. The rest is a quarter of it, and a scan of any
   * box would read that again in thousands of small pieces.
   */
  void evictLeaves(Slab.Kind kind) {
    long firstLeaf = Stripes.column(slab(kind).stripes.directory(0), 0, Stripes.LONS);
    long leavesAt = Packed.address(firstLeaf, 0) - Space.FILE;
    source.evict(0, outline.sensors().idsAt() / Pages.BODY_BYTES * Pages.BYTES);
    source.evict(Math.max(0, leavesAt) / Pages.BODY_BYTES * Pages.BYTES, byteSize());
  }

  /** Lets go of its directory, unless that has been used since the last call. */
  void age() {
    if (mapped instanceof Mapped file) {
      if (!file.usedLately) {
        file.slab.clear();
        file.sensors.clear();
      }
      file.usedLately = false;
    }
  }

  Space space() {
    return mapped().space;
  }

  /** Its bins, to be searched with what is remembered of its slab. */
  Slab slab(Slab.Kind kind) {
    Mapped file = mapped();
    if (!file.usedLately) {
      file.usedLately = true;
    }
    Slab slab = file.slab.get();
    if (slab == null) {
      int bytes =
          SlabDirectory.byteSize(
              outline.format(), outline.depth(), outline.endBin() - outline.firstBin());
      slab =
          SlabDirectory.decode(file.pages.read(0, bytes), outline)
              .layOut(kind.forgetting(1), file.space, Allocator.inFile(outline.rowsAt()));
      file.slab = new SoftReference<>(slab);
    }
    return slab.remembering(kind);
  }

  OldSensors oldSensors(Slab.Kind kind, int cell) {
    Mapped file = mapped();
    @Nullable OldSensors[] recent = file.sensors.get();
    if (recent == null) {
      recent = new OldSensors[OLD_CELLS_KEPT];
      file.sensors = new SoftReference<>(recent);
    }
    OldSensors known = recent[cell % OLD_CELLS_KEPT];
    if (known == null || known.cell != cell) {
      known = new OldSensors(outline, slab(kind), cell);
      recent[cell % OLD_CELLS_KEPT] = known;
    }
    return known;
  }

  private Mapped mapped() {
    Mapped known = mapped;
    return known != null ? known : map();
  }

  private synchronized Mapped map() {
    Mapped known = kept != null ? kept : mapped;
    if (known == null) {
      MemorySegment file = source.map(this);
      var pages = new Pages(source.name(), file, outline.salt(), source.readAhead(file), false);
      if (file.byteSize() != byteSize() || !Arrays.equals(lastWords(pages), outline())) {
        throw new DamagedFileException(source.name(), "it is not the slab that was written");
      }
      known = new Mapped(pages);
    }
    mapped = known;
    return known;
  }

  /** What a file has in the place of its outline. */
  static long[] lastWords(Pages pages) {
    long[] words = new long[SlabOutline.WORDS];
    int bytes = Long.BYTES * words.length;
    pages.read(pages.size() - bytes, bytes).asLongBuffer().get(words);
    return words;
  }
}
