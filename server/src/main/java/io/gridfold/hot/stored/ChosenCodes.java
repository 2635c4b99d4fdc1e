package io.gridfold.hot.stored;

import io.gridfold.cell.SensorIndex;
import io.gridfold.cell.UnpackedRows;
import io.gridfold.hot.memory.Space;
import io.gridfold.reading.SensorSet;
import java.util.BitSet;

/** The codes that some sensors have in a slab. One thread uses it at a time. */
final class ChosenCodes {
  private final SensorSet sensors;
  private final BitSet codes = new BitSet();

  /** The zones that have their rows in the bins before one. */
  private long zones;

  private int zonedBins;
  private int depth;

  ChosenCodes(SensorSet sensors) {
    this.sensors = sensors;
  }

  /** Learns their codes in a version's bins before one. */
  void find(SlabVersion version, SlabAccess access, int endBin) {
    int savedBins = 0;
    for (int file = 0; file < access.files.size() && savedBins < endBin; file++) {
      SlabOutline outline = access.files.get(file).outline;
      add(outline, access.space(file));
      savedBins = outline.endBin();
    }
    if (savedBins < endBin) {
      int first = version.unsavedSensors().codesBefore(savedBins);
      int count = version.unsavedSensors().codesBefore(endBin) - first;
      SensorIndex.search(sensors, count, (code, into, at) -> access.readId(first + code, into, at))
          .stream()
          .forEach(code -> codes.set(first + code));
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
    found.stream().forEach(code -> codes.set(own.firstCode() + code));
  }

  boolean isEmpty() {
    return codes.isEmpty();
  }

  /** Whether a leaf may have their rows in the bins before one. */
  boolean mayBeIn(int leaf, int endBin) {
    return endBin > zonedBins || (zones >>> SensorWriter.zoneOf(leaf, depth) & 1) != 0;
  }

  boolean has(int code) {
    return codes.get(code);
  }
}
