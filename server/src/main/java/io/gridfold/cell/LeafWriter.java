package io.gridfold.cell;

import io.gridfold.cell.codec.Ascending;
import io.gridfold.cell.codec.Image;
import io.gridfold.cell.codec.Pairs;
import io.gridfold.cell.codec.Planes;
import io.gridfold.cell.codec.Step;
import java.util.Arrays;

/** Writes what {@link Leaf} reads. One thread uses it. */
final class LeafWriter {
  final RunZones.Writer zones;

  private final UnpackedRows draft;
  private final Image.Writer out;
  private final int sensorBits;
  private final long[][] fields;
  private final int[] hashes;
  private final LeafOrder sorter;
  private final long[] numbers;
  private final long[] spare;
  private final long[] planes;
  private final long[] size = Image.buffer(1);

  /** The column by which the present leaf's rows are sorted. */
  private int ordered = Leaf.TIME;

  LeafWriter(UnpackedRows draft, Image.Writer out, int leafRows) {
    this.draft = draft;
    this.out = out;
    zones = new RunZones.Writer(draft);
    sensorBits = Dictionary.codeBits(draft.sensors().size());
    fields = new long[Leaf.COLUMNS][leafRows];
    hashes = new int[leafRows];
    sorter = new LeafOrder(leafRows);
    numbers = new long[64 * Planes.strips(leafRows)];
    spare = new long[numbers.length];
    planes = Image.buffer(numbers.length + 4);
  }

  /** Writes some of the draft's rows as a leaf, and adds its cell to its siblings. */
  void write(int[] draftRows, int from, int until, Cells siblings) {
    int rows = until - from;
    gather(draftRows, from, rows);
    Summary summary = summarize(rows);
    int[] order = sortInTime(rows, summary);
    int offset = out.offset();
    int valueBits = allButSensors(order, rows, summary);
    column(Leaf.SENSOR, order, rows, 0, (1L << sensorBits) - 1, Step.ONE);
    tagsAndLayers(order, rows);
    zones.addLeaf(offset, fields[Leaf.SENSOR], rows);
    siblings.addLeaf(summary, offset, valueBits);
  }

  /** The same for a leaf of a period's slice. */
  void writeOld(int[] draftRows, int from, int until, Cells siblings, SensorCodes codes) {
    int rows = until - from;
    gather(draftRows, from, rows);
    Summary summary = summarize(rows);
    int[] order = sortInTime(rows, summary);
    int offset = out.offset();
    int valueBits = allButSensors(order, rows, summary);
    int sensorWords = codes.pack(inOrder(Leaf.SENSOR, order, rows), rows, planes);
    out.block(planes, sensorWords);
    tagsAndLayers(order, rows);
    zones.addLeaf(offset, fields[Leaf.SENSOR], rows);
    siblings.addOldLeaf(summary, offset, valueBits, sensorWords);
  }

  /** The same for a leaf of an overview, whose rows all count as being of one instant. */
  void writeOverview(int[] draftRows, int from, int until, Cells siblings, long timeMillis) {
    int rows = until - from;
    gather(draftRows, from, rows);
    Arrays.fill(fields[Leaf.TIME], 0, rows, timeMillis);
    Summary summary = summarize(rows);
    ordered =
        Leaf.widerColumn(
            (long) summary.lonMax - summary.lonMin, (long) summary.latMax - summary.latMin);
    int[] order =
        ordered == Leaf.LON
            ? sorter.sort(fields[Leaf.LON], hashes, rows, summary.lonMin, summary.lonMax)
            : sorter.sort(fields[Leaf.LAT], hashes, rows, summary.latMin, summary.latMax);
    int offset = out.offset();
    siblings.addOverviewLeaf(summary, offset, allButSensors(order, rows, summary));
    ordered = Leaf.TIME;
  }

  private void tagsAndLayers(int[] order, int rows) {
    if (draft.tagBits() > 0) {
      column(Leaf.TAG, order, rows, 0, (1L << draft.tagBits()) - 1, Step.ONE);
    }
    if (draft.layers().size() > 1) {
      int words = draft.layers().pack(inOrder(Leaf.LAYER, order, rows), rows, planes);
      size[0] = words;
      out.block(size, 1);
      out.block(planes, words);
    }
  }

  private long[] inOrder(int column, int[] order, int rows) {
    for (int row = 0; row < rows; row++) {
      numbers[row] = fields[column][order[row]];
    }
    return numbers;
  }

  private Summary summarize(int rows) {
    var summary = new Summary();
    summary.coverPlaces(fields[Leaf.LON], fields[Leaf.LAT], rows);
    summary.coverTimes(fields[Leaf.TIME], rows);
    summary.coverHashes(hashes, rows);
    summary.addValues(fields[Leaf.VALUE], rows);
    return summary;
  }

  private int[] sortInTime(int rows, Summary summary) {
    return sorter.sort(fields[Leaf.TIME], hashes, rows, summary.timeMin, summary.timeMax);
  }

  /** Returns the values' width. */
  private int allButSensors(int[] order, int rows, Summary summary) {
    column(Leaf.LON, order, rows, summary.lonMin, summary.lonMax, Step.ONE);
    column(Leaf.LAT, order, rows, summary.latMin, summary.latMax, Step.ONE);
    Step step = Step.common(fields[Leaf.VALUE], rows, summary.min, summary.max);
    int valueBits = column(Leaf.VALUE, order, rows, summary.min, summary.max, step);
    column(Leaf.TIME, order, rows, summary.timeMin, summary.timeMax, Step.ONE);
    return valueBits;
  }

  private void gather(int[] draftRows, int from, int rows) {
    long[] lons = fields[Leaf.LON];
    long[] lats = fields[Leaf.LAT];
    long[] times = fields[Leaf.TIME];
    long[] values = fields[Leaf.VALUE];
    long[] codes = fields[Leaf.SENSOR];
    long[] tags = fields[Leaf.TAG];
    long[] layers = fields[Leaf.LAYER];
    // A short loop of its own lets many cache misses overlap.
    for (int row = 0; row < rows; row++) {
      times[row] = draft.time(draftRows[from + row]);
      hashes[row] = draft.hash(draftRows[from + row]);
    }
    for (int row = 0; row < rows; row++) {
      int source = draftRows[from + row];
      lons[row] = Pairs.high(draft.place(source));
      lats[row] = Pairs.low(draft.place(source));
      values[row] = draft.value(source);
      codes[row] = draft.sensorCode(source);
      tags[row] = draft.tag(source);
      layers[row] = draft.layer(source);
    }
  }

  /** Returns the column's width. */
  private int column(int column, int[] order, int rows, long min, long max, Step step) {
    long[] source = fields[column];
    for (int row = 0; row < rows; row++) {
      numbers[row] = step.divide(source[order[row]] - min);
    }
    int strips = Planes.strips(rows);
    int bits = Planes.bits(step.divide(max - min));
    int moreWords = 0;
    if (column == Leaf.VALUE) {
      planes[bits * strips + moreWords++] = step.size();
    } else if (column == ordered) {
      bits = Ascending.lowBits(max - min, rows);
      moreWords = Ascending.words(max - min, rows);
      Ascending.pack(numbers, rows, bits, planes, bits * strips, moreWords);
    }
    Arrays.fill(numbers, rows, 64 * strips, 0);
    Planes.pack(numbers, strips, bits, spare, planes);
    out.block(planes, bits * strips + moreWords);
    return bits;
  }
}
