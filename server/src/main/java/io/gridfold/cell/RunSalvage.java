package io.gridfold.cell;

import io.gridfold.cell.codec.Image;
import io.gridfold.env.DamagedFileException;
import io.gridfold.reading.Rows;
import io.gridfold.reading.RowsBuilder;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.function.Consumer;

/**
 * Reads what is sound of a damaged run. A leaf that fails a check is left out, and so is a row
 * whose page of sensors does. The blocks that lead to the leaves are mended where they can be,
 * since each would take many sound ones with it. One thread uses it.
 */
public final class RunSalvage {
  private final Run run;
  private final Consumer<Rows> saved;
  private final Leaf leaf = new Leaf();
  private final Dictionary.Reader sensor = new Dictionary.Reader();
  private boolean directoryMended;
  private long savedRows;

  private RunSalvage(Run run, Consumer<Rows> saved) {
    this.run = run;
    this.saved = saved;
  }

  /**
   * Hands over the rows, a leaf at a time, and returns how many it left out. It may change the
   * bytes. Throws {@link DamagedFileException} if the run's end is gone, and with it every sensor.
   */
  public static long read(String name, byte[] bytes, Consumer<Rows> saved) {
    Run run = Run.openMending(new Image(name, MemorySegment.ofArray(bytes)));
    var salvage = new RunSalvage(run, saved);
    salvage.descend(run.slabs());
    return run.rows() - salvage.savedRows;
  }

  /** Whether every word passes its check, also in the blocks that a salvage does not need. */
  public static boolean isSound(String name, byte[] bytes) {
    try {
      Run.open(name, MemorySegment.ofArray(bytes)).sensors().checkImage();
      return true;
    } catch (DamagedFileException _) {
      return false;
    }
  }

  /** Whether these bytes have another outline. It may change them, and throws as {@link #read}. */
  public static boolean isAnother(String name, byte[] bytes, long[] outline) {
    long[] found = Run.openMending(new Image(name, MemorySegment.ofArray(bytes))).outline();
    return !Arrays.equals(found, 0, found.length - 1, outline, 0, outline.length - 1);
  }

  private void descend(Cells cells) {
    for (int cell = 0; cell < cells.size(); cell++) {
      int children = cells.children(cell);
      if (children == 0) {
        leaf.open(run, cells, cell);
        Rows rows = soundRows();
        savedRows += rows.size();
        saved.accept(rows);
      } else if (Cells.mend(run.image(), cells.offset(cell), children)) {
        descend(new Cells(children).readChildren(run.image(), cells, cell));
      }
    }
  }

  private Rows soundRows() {
    var rows = new RowsBuilder(leaf.rows());
    try {
      long[] lons = leaf.decode(Leaf.LON);
      long[] values = leaf.decode(Leaf.VALUE);
      long[] lats = leaf.decode(Leaf.LAT);
      long[] times = leaf.decode(Leaf.TIME);
      long[] codes = leaf.decode(Leaf.SENSOR);
      long[] tags = leaf.decode(Leaf.TAG);
      for (int row = 0; row < leaf.rows(); row++) {
        if (findSensor((int) codes[row])) {
          rows.add(
              sensor.bytes(),
              sensor.from(),
              sensor.length(),
              times[row],
              (int) lats[row],
              (int) lons[row],
              values[row]);
          rows.tagLast((int) tags[row]);
        }
      }
    } catch (DamagedFileException _) {
      // Its rows are counted by their absence.
    }
    return rows.build();
  }

  private boolean findSensor(int code) {
    try {
      sensor.seek(run.sensors(), code);
      return true;
    } catch (DamagedFileException _) {
      if (directoryMended) {
        return false;
      }
      directoryMended = true;
      run.sensors().mendDirectory();
      return findSensor(code);
    }
  }
}
