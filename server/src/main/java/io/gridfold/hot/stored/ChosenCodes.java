package io.gridfold.hot.stored;

import io.gridfold.cell.SensorIndex;
import io.gridfold.cell.UnpackedRows;
import io.gridfold.hot.memory.Space;
import io.gridfold.hot.slab.SensorIds;
import io.gridfold.reading.SensorSet;
import java.util.BitSet;

/**
 * The codes that some sensors have in a slab: one in its files, and another in the bins that are in
 * none. One thread uses it at a time.
 */
final class ChosenCodes {
  private final SensorSet sensors;
  private final BitSet saved = new BitSet();
  private BitSet unsaved = new BitSet();

  /** How many of the files it has looked at. More come as the slab's bins are saved. */
  private int files = -1;

  /** The zones that have their rows in the bins before one. */
  private long zones;

  private int zonedBins;
  private int depth;

  ChosenCodes(SensorSet sensors) {
    this.sensors = sensors;
  }

  /** Learns of the codes that an access may give for the bins before one. */
  void update(SlabAccess access, SensorIds ids, int endBin) {
    if (files < 0) {
      files = 0;
      if (access.files.isEmpty() || access.files.getLast().outline.endBin() < endBin) {
        unsaved = SensorIndex.search(sensors, ids.size(), ids::id);
      }
    }
    for (; files < access.files.size(); files++) {
      SlabOutline outline = access.files.get(files).outline;
      if (outline.firstBin() < endBin) {
        add(outline, access.space(files));
      }
    }
  }

  private void add(SlabOutline outline, Space file) {
    FileSensors own = outline.sensors();
    UnpackedRows.Ids names = (code, into, at) -> own.readId(file, own.firstCode() + code, into, at);
    BitSet found;
    if (outline.format() < SlabOutline.SENSORS_BY_LEAF) {
      found = SensorIndex.search(sensors, own.ids(), names);
    } else {
      long address = Space.FILE + own.indexAt();
      var index = new SensorIndex(own.ids(), at -> file.getLong(address + (long) Long.BYTES * at));
      found = index.codesOf(sensors, names);
      if (outline.rowsAt() > own.indexAt() + (long) Long.BYTES * SensorIndex.words(own.ids())) {
        zones = index.zonesOf(found);
        zonedBins = outline.endBin();
        depth = outline.depth();
      }
    }
    found.stream().forEach(code -> saved.set(own.firstCode() + code));
  }

  boolean isEmpty() {
    return saved.isEmpty() && unsaved.isEmpty();
  }

  /** Whether a leaf may have their rows in the bins before one. */
  boolean mayBeIn(int leaf, int endBin) {
    return endBin > zonedBins || (zones >>> SensorWriter.zoneOf(leaf, depth) & 1) != 0;
  }

  boolean has(int code) {
    return code < 0 ? unsaved.get(~code) : saved.get(code);
  }
}
