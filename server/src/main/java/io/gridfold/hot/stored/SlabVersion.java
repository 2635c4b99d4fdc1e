package io.gridfold.hot.stored;

import io.gridfold.env.Hold;
import io.gridfold.env.Turn;
import io.gridfold.hot.memory.Space;
import io.gridfold.hot.search.SearchScratch;
import io.gridfold.hot.slab.HotShape;
import io.gridfold.hot.slab.SavedBox;
import io.gridfold.hot.slab.Slab;
import io.gridfold.hot.slab.UnsavedSensors;
import io.gridfold.reading.Box;
import io.gridfold.reading.Rows;
import io.gridfold.reading.SensorSet;
import io.gridfold.region.Extent;
import io.gridfold.walk.Walk;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.IntConsumer;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The whole rows that a {@link StoredSlab} had at one moment. Each read takes them from memory as
 * far as they are there, and otherwise from files, and may then throw {@link
 * io.gridfold.env.DamagedFileException}. Immutable, and any thread may read it.
 */
public final class SlabVersion {
  final StoredSlab stored;
  public final int firstBin;
  public final int endBin;
  private final SlabFiles files;
  private final long slabMillis;
  private final int binBits;
  private final int rowsEver;
  private final Extent place;

  /** {@code rowsEver} counts the rows that have been trimmed too, as {@link SlabFiles} does. */
  SlabVersion(StoredSlab stored, SlabFiles files, int endBin, int rowsEver, Extent place) {
    this.stored = stored;
    this.files = files;
    this.endBin = endBin;
    this.rowsEver = rowsEver;
    this.place = place;
    firstBin = Math.min(endBin, files.firstBin());
    slabMillis = stored.kind().fromMillis();
    binBits = stored.kind().binBits();
  }

  /** The rows of all of one slab's files, which no index has. */
  public static SlabVersion of(List<SlabFile> files) {
    return StoredSlab.apart(SlabFiles.whole(files)).version();
  }

  /** The same bins with the files that the slab has by now, less any that have been trimmed. */
  public SlabVersion refreshed() {
    SlabFiles now = stored.saved();
    return now.equals(files) ? this : new SlabVersion(stored, now, endBin, rowsEver, place);
  }

  /** Those of its bins that are saved by now. Its hold covers them. */
  public SlabVersion savedOnly() {
    SlabFiles saved = files.endingAt(endBin);
    return saved.endBin() >= endBin
        ? new SlabVersion(stored, saved, endBin, rowsEver, place)
        : new SlabVersion(stored, saved, saved.endBin(), saved.rowsEver(), place);
  }

  public long fromMillis() {
    return millis(firstBin);
  }

  public long untilMillis() {
    return millis(endBin);
  }

  public int rows() {
    return Math.max(0, rowsEver - files.trimmedRows);
  }

  /** The same with those that have been trimmed since its slab was begun or opened. */
  public int rowsEver() {
    return rowsEver;
  }

  /** A box around its rows, with all the time of its bins. */
  public Box bounds() {
    return Box.of(place).during(fromMillis(), untilMillis());
  }

  /** Its codes are below this. One sensor may have several. */
  public int sensorCount() {
    return isSaved() ? files.endCode() : unsavedSensors().codesBefore(endBin);
  }

  /** About how long the text of those sensors is. */
  public long sensorBytes() {
    return files.list.stream().mapToLong(file -> file.outline.sensors().idBytes()).sum()
        + unsavedIdBytes();
  }

  long unsavedIdBytes() {
    return isSaved()
        ? 0
        : unsavedSensors().idBytesBefore(endBin) - unsavedSensors().idBytesBefore(files.endBin());
  }

  private boolean isSaved() {
    return files.endBin() >= endBin;
  }

  UnsavedSensors unsavedSensors() {
    return Objects.requireNonNull(stored.unsavedSensors);
  }

  /** Keeps it whole for a long read, whatever becomes of its slab, or throws if it is too late. */
  public Hold hold() {
    return stored.hold(this);
  }

  /** The rows in a box, in small batches, some of which may be empty. */
  public Iterator<Rows> scan(Box box) {
    return new ScannedRows(columns(box));
  }

  /** Drops most of its files from the page cache. */
  public void evict() {
    filesNow().forEach(file -> file.evictLeaves(stored.kind()));
  }

  /** The same with codes in place of the sensors' ids. */
  public SlabScan columns(Box box) {
    return columns(box, HotShape.MOST_SCAN_ROWS);
  }

  public SlabScan columns(Box box, int batchRows) {
    return new SlabScan(
        this,
        box,
        HotShape.MOST_SLAB_BINS,
        batchRows,
        damage -> {
          throw damage;
        });
  }

  /** Names those of the first so many chosen rows that it holds. */
  public void markHeld(Rows rows, int[] chosen, int count, IntConsumer held) {
    Repeats.seek(this, rows, chosen, count, held);
  }

  /**
   * The slab's next part, with those of these bins that are in no file yet. A slab's drafts are
   * written one at a time, and one that fails or is not used needs no undoing.
   */
  public SlabFile.@Nullable Draft unsaved() {
    SlabVersion now = refreshed();
    SlabFiles saved = now.files;
    return saved.endBin() >= endBin
        ? null
        : out ->
            SlabDraft.write(
                now,
                saved.endBin(),
                new SlabDraft.Ids(true, saved.endCode(), now.sensorCount(), saved.idsHash()),
                out);
  }

  /**
   * One file in place of all that the slab has by now, without the bins that end by a time. It
   * always keeps the last of their bins.
   */
  public SlabFile.Draft joined(long fromMillis) {
    return joined(stored.files().size(), fromMillis);
  }

  /** The same in place of so many of its first files. */
  public SlabFile.Draft joined(int count, long fromMillis) {
    SlabFiles saved = stored.saved().first(count);
    var all = new SlabVersion(stored, saved, saved.endBin(), saved.rowsEver(), place);
    int first = Math.min(all.binAt(fromMillis), all.endBin - 1);
    return out ->
        SlabDraft.write(
            all, first, new SlabDraft.Ids(false, 0, saved.endCode(), saved.idsHash()), out);
  }

  /** Offers its rows to a walk. The saved box is that of a plain box's place, if it has one. */
  public void offer(Walk walk, @Nullable SavedBox box, SearchScratch scratch) {
    int first = binAt(walk.box().fromMillis());
    int end = binFrom(walk.box().untilMillis());
    if (first >= end || walk.box().isEmpty() || !place.overlaps(walk.place())) {
      return;
    }
    SensorSet chosen = walk.filter().sensors();
    if (chosen != null || !Slab.servesWithSensors(walk)) {
      columns(walk.box()).of(chosen).offer(walk);
      return;
    }
    scratch.lines.seen += box == null ? 0 : stored.kind().caches().boxes().touch(box);
    try (var access = new SlabAccess(this)) {
      scratch.chunks.useSensors(walk.readsSensors() ? new LeafSensors(this, first, access) : null);
      for (int bin = first; bin < end; ) {
        Slab.View view = access.view(bin);
        scratch.offer(view, walk, box);
        bin = view.bins();
      }
    } finally {
      scratch.read(Space.MEMORY);
      scratch.chunks.useSensors(null);
    }
  }

  /** The hashes of the ids of a range of codes. The disk also fetches those that follow. */
  int[] idHashes(int firstCode, int endCode) {
    int[] hashes = new int[endCode - firstCode];
    byte[] text = new byte[(1 + Rows.MAX_SENSOR_BYTES) * hashes.length];
    sweep(0, 1, (access, _) -> access.readIds(firstCode, endCode, text, hashes, 0));
    return hashes;
  }

  /** Takes a long pass in numbered steps, between which memory may be freed. */
  void sweep(int first, int end, ObjIntConsumer<SlabAccess> step) {
    for (int number = first; number < end; number++) {
      try (var access = new SlabAccess(this)) {
        access.beginSweep();
        step.accept(access, number);
      }
      Turn.giveWay();
    }
  }

  /** The files that it was made with, and those that have since been written of its other bins. */
  List<SlabFile> filesNow() {
    return files.until(endBin);
  }

  public long millis(int bin) {
    return slabMillis + ((long) bin << binBits);
  }

  /** The first of its bins that ends after a time. */
  public int binAt(long millis) {
    return (int) ((Math.clamp(millis, fromMillis(), untilMillis()) - slabMillis) >> binBits);
  }

  /** The first of its bins that does not begin before a time. */
  int binFrom(long millis) {
    return binAt(Math.min(millis, untilMillis()) + (1L << binBits) - 1);
  }
}
