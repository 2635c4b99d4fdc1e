package io.gridfold.hot.stored;

import static io.gridfold.hot.stored.FileSensors.GROUP_IDS;

import io.gridfold.cell.SensorIndex;
import io.gridfold.env.DamagedFileException;
import io.gridfold.env.Hold;
import io.gridfold.hot.memory.Epochs;
import io.gridfold.hot.memory.Memory;
import io.gridfold.hot.memory.PageReader;
import io.gridfold.hot.memory.Space;
import io.gridfold.hot.slab.Bins;
import io.gridfold.hot.slab.Slab;
import io.gridfold.hot.slab.UnsavedSensors;
import io.gridfold.kernel.Packed;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One short read of a {@link SlabVersion}. It finds each bin in memory or else in a file, and keeps
 * what it has found from being freed until it is closed. The thread that makes it uses it.
 */
public final class SlabAccess implements AutoCloseable {
  private static final Opened[] NONE_OPENED = {};

  /** One of the files, once it has been read. */
  private static final class Opened {
    final Hold hold;
    Slab.@Nullable View view;
    @Nullable CodeReader codes;
    @Nullable OldSensors oldCodes;
    @Nullable Bins bins;

    Opened(Hold hold) {
      this.hold = hold;
    }
  }

  private final SlabVersion version;
  private final StoredSlab stored;
  private final Epochs.Epoch epoch;
  private final Slab.View[] memory;
  final List<SlabFile> files;
  private @Nullable Opened[] opened = NONE_OPENED;

  private boolean sweeping;

  /** The code after the group in which an id was last found. */
  private int groupEndCode;

  /** A bin is saved before it leaves memory, so memory is looked at before the files. */
  SlabAccess(SlabVersion version) {
    this.version = version;
    stored = version.stored;
    epoch = stored.readers.enter();
    memory = stored.memory;
    files = version.filesNow();
  }

  /** Says that what follows each range of a file will soon be read too. */
  void beginSweep() {
    sweeping = true;
  }

  /** The range of the version's bins that lies in one place with a bin. */
  Slab.View view(int bin) {
    for (int i = memory.length - 1; i >= 0; i--) {
      if (bin >= memory[i].firstBin()) {
        return memory[i].within(version.firstBin, version.endBin);
      }
    }
    int index = fileOf(bin);
    if (index == files.size()) {
      throw stored.tooLate();
    }
    Opened file = open(index);
    if (file.view == null) {
      SlabOutline outline = files.get(index).outline;
      int endBin =
          Math.min(version.endBin, memory.length == 0 ? version.endBin : memory[0].firstBin());
      file.view =
          new Slab.View(files.get(index).slab(stored.kind()), outline.firstBin(), outline.endBin())
              .within(0, endBin);
    }
    return file.view;
  }

  /** Gives the sensors' codes of a range of a leaf's ranks, none of which lies before a bin. */
  void readCodes(int firstBin, int leaf, int from, int until, int[] into, int at) {
    int bin = firstBin;
    for (int index = fileOf(bin), rank = from; rank < until; index++) {
      boolean isSaved = index < files.size();
      int first = isSaved ? files.get(index).outline.firstBin() : bin;
      bin = isSaved ? files.get(index).outline.endBin() : bin + 1;
      Bins bins = binsFrom(first, index);
      // A salvage must not need a file's last table for all its rows.
      boolean isLast = bin >= version.endBin;
      int count = (isLast ? until : Math.min(until, bins.rank(bin, leaf))) - rank;
      if (count > 0) {
        int to = at + rank - from;
        if (!isSaved) {
          version
              .unsavedSensors()
              .read(first, rowOf(bins, first, bin, leaf, rank), count, into, to);
        } else if (files.get(index).outline.format() < SlabOutline.SENSORS_BY_LEAF) {
          oldCodes(index, leaf / Slab.CELL_LEAVES)
              .read(leaf % Slab.CELL_LEAVES, rank, count, into, to);
        } else {
          codes(index).read(rowOf(bins, first, bin, leaf, rank), count, into, to);
        }
        rank += count;
      }
    }
  }

  /** Where a leaf's rank lies among the codes of a range of bins. */
  private static int rowOf(Bins bins, int first, int end, int leaf, int rank) {
    return bins.count(end, leaf) - bins.count(first, leaf) + rank - bins.rank(first, leaf);
  }

  /** Has the disk fetch the code of a bin's row, without waiting for it. */
  void announceCode(int bin, int leaf, int rank) {
    int index = fileOf(bin);
    if (index < files.size() && files.get(index).outline.format() >= SlabOutline.SENSORS_BY_LEAF) {
      SlabOutline outline = files.get(index).outline;
      Bins bins = binsFrom(outline.firstBin(), index);
      int row = rowOf(bins, outline.firstBin(), outline.endBin(), leaf, rank);
      long address = Packed.address(Space.FILE + outline.sensors().codesAt(), row);
      space(index).announce(address, address + Long.BYTES);
    }
  }

  /** The same for the ids of so many codes. It waits once, to learn where they are. */
  void announceIds(int[] codes, int count) {
    for (boolean isListed : new boolean[] {false, true}) {
      for (int i = 0; i < count; i++) {
        int index = fileWith(codes[i]);
        if (index < files.size()) {
          files.get(index).outline.sensors().announce(space(index), codes[i], isListed);
        }
      }
    }
  }

  /** Tables that reach from a bin to the end of its file, or of all the bins. */
  private Bins binsFrom(int bin, int index) {
    for (int i = memory.length - 1; i >= 0; i--) {
      if (bin >= memory[i].firstBin()
          && (index >= files.size() || files.get(index).outline.endBin() <= memory[i].bins())) {
        return memory[i].slab().bins;
      }
    }
    if (index >= files.size()) {
      throw stored.tooLate();
    }
    Opened file = open(index);
    if (file.bins == null) {
      file.bins = files.get(index).slab(stored.kind()).bins;
    }
    return file.bins;
  }

  private OldSensors oldCodes(int index, int cell) {
    Opened file = open(index);
    if (file.oldCodes == null || file.oldCodes.cell != cell) {
      file.oldCodes = files.get(index).oldSensors(stored.kind(), cell);
    }
    return file.oldCodes;
  }

  private CodeReader codes(int index) {
    Opened file = open(index);
    if (file.codes == null) {
      file.codes = new CodeReader(files.get(index).outline, space(index));
    }
    return file.codes;
  }

  /** Copies a code's id, and returns its length. */
  public int readId(int code, byte[] into, int at) {
    return FileSensors.copy(find(code), into, at);
  }

  /**
   * Copies the ids of a range of codes, each with a byte of length before it, and gives their
   * {@link SensorIndex#hash}es from a place on.
   */
  void readIds(int firstCode, int endCode, byte[] into, int[] hashes, int firstHash) {
    for (int code = firstCode, at = 0; code < endCode; ) {
      long first = find(code);
      int end = Math.min(endCode, groupEndCode);
      int bytes = (int) (FileSensors.skip(first, end - code) - first);
      MemorySegment.copy(Memory.ALL, ValueLayout.JAVA_BYTE, first, into, at, bytes);
      for (; code < end; at += 1 + into[at]) {
        hashes[firstHash + code++ - firstCode] = SensorIndex.hash(into, at + 1, into[at]);
      }
    }
  }

  /** The address of a code's id. */
  private long find(int code) {
    int savedCodes = files.isEmpty() ? 0 : files.getLast().outline.sensors().endCode();
    if (code >= savedCodes && stored.unsavedSensors instanceof UnsavedSensors unsaved) {
      if (memory.length == 0) {
        throw stored.tooLate();
      }
      int bin = unsaved.binOf(code, version.endBin);
      int number = code - unsaved.codesBefore(bin);
      groupEndCode = Math.min(code - number % GROUP_IDS + GROUP_IDS, unsaved.codesBefore(bin + 1));
      return FileSensors.skip(unsaved.group(bin, number / GROUP_IDS), number % GROUP_IDS);
    }
    int index = fileWith(code);
    if (index == files.size()) {
      throw new DamagedFileException(files.getLast().source.name(), "an earlier part is missing");
    }
    FileSensors sensors = files.get(index).outline.sensors();
    int number = code - sensors.firstCode();
    groupEndCode = Math.min(code - number % GROUP_IDS + GROUP_IDS, sensors.endCode());
    return sensors.find(space(index), code);
  }

  /** The file that has a code's id, or else their number. */
  private int fileWith(int code) {
    int index = 0;
    while (index < files.size() && !files.get(index).outline.sensors().has(code)) {
      index++;
    }
    return index;
  }

  private int fileOf(int bin) {
    int index = files.size();
    while (index > 0 && bin < files.get(index - 1).outline.endBin()) {
      index--;
    }
    return index;
  }

  Space space(int index) {
    var _ = open(index);
    return files.get(index).space();
  }

  private Opened open(int index) {
    if (opened.length == 0) {
      opened = new Opened[files.size()];
      if (sweeping) {
        PageReader.beginSweep();
      }
    }
    Opened file = opened[index];
    if (file == null) {
      file = new Opened(files.get(index).source.hold());
      opened[index] = file;
    }
    return file;
  }

  @Override
  public void close() {
    stored.readers.leave(epoch);
    if (opened.length > 0) {
      PageReader.forget();
    }
    for (Opened file : opened) {
      if (file != null) {
        file.hold.close();
      }
    }
  }
}
