package io.gridfold.hot.stored;

import io.gridfold.env.DamagedFileException;
import io.gridfold.env.Hold;
import io.gridfold.hot.memory.Epochs;
import io.gridfold.hot.memory.PageReader;
import io.gridfold.hot.memory.Space;
import io.gridfold.hot.slab.Slab;
import java.util.List;
import java.util.Objects;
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
    @Nullable SensorReader codes;

    Opened(Hold hold) {
      this.hold = hold;
    }
  }

  private final SlabVersion version;
  private final StoredSlab stored;
  private final Epochs.Epoch epoch;
  private final Slab.View[] memory;
  private final List<SlabFile> files;
  private @Nullable Opened[] opened = NONE_OPENED;

  private boolean sweeping;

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

  /** The end of the bins that have both their rows and their sensors where a bin has. */
  int endOfWholeRows(int bin) {
    int index = fileOf(bin);
    return Math.min(
        view(bin).bins(),
        index == files.size() ? version.endBin : files.get(index).outline.endBin());
  }

  /**
   * Gives the sensors of a range of a cell's rows, which lie from a bin to {@link #endOfWholeRows}.
   * A code is one of the files, or else the complement of one of the {@code SensorIds}.
   */
  void readCodes(int bin, int cell, int from, int until, int[] into, int at) {
    int index = fileOf(bin);
    if (index < files.size()) {
      Opened file = open(index);
      if (file.codes == null) {
        file.codes = new SensorReader(files.get(index).outline.sensors(), space(index));
      }
      file.codes.read(cell, from, until, into, at);
      return;
    }
    Objects.requireNonNull(stored.unsavedSensors)
        .read(view(bin).slab().bins, bin, cell, from, until, into, at);
    for (int i = at; i < at + until - from; i++) {
      into[i] = ~into[i];
    }
  }

  /** Copies the id of such a code, and returns its length. */
  public int readId(int code, byte[] into, int at) {
    if (code < 0) {
      int from = version.ids.offsets()[~code];
      int length = version.ids.offsets()[~code + 1] - from;
      System.arraycopy(version.ids.text(), from, into, at, length);
      return length;
    }
    for (int index = 0; index < files.size(); index++) {
      FileSensors sensors = files.get(index).outline.sensors();
      if (sensors.has(code)) {
        return sensors.readId(space(index), code, into, at);
      }
    }
    throw new DamagedFileException(files.getLast().source.name(), "an earlier part is missing");
  }

  private int fileOf(int bin) {
    int index = files.size();
    while (index > 0 && bin < files.get(index - 1).outline.endBin()) {
      index--;
    }
    return index;
  }

  private Space space(int index) {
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
