package io.gridfold.hot.search;

import io.gridfold.hot.memory.CacheLines;
import io.gridfold.hot.memory.Space;
import io.gridfold.hot.slab.Slab;
import io.gridfold.hot.slab.Stripes;
import io.gridfold.hot.slab.ValueCode;
import io.gridfold.kernel.Kernels;
import io.gridfold.kernel.Packed;
import io.gridfold.kernel.PackedKernels;
import io.gridfold.kernel.TagSet;
import io.gridfold.reading.Totals;
import io.gridfold.region.Points;
import io.gridfold.walk.Column;
import io.gridfold.walk.Marks;
import io.gridfold.walk.RowChunk;
import io.gridfold.walk.ValueScale;
import org.jspecify.annotations.Nullable;

/** A range of a slab's rows, which are tested and added up where they lie. One thread uses it. */
abstract class SlabChunk extends RowChunk {
  /** The most rows that it can be opened on, wherever they begin. */
  static final int MOST_OPENED = MOST_ROWS - Packed.ALIGNED_ROWS;

  /** A column of no width. */
  private static final long NO_TAGS = 0;

  /** Its columns, in the order of the {@link Stripes}, and what their numbers count from. */
  private final long[] columns = new long[Stripes.TAGS + 1];

  private final int[] origins = new int[columns.length];
  private final long[] found = new long[PackedKernels.TOTALS];
  private ValueCode code = ValueCode.PLAIN;

  /** What its columns refer to. */
  Space space = Space.MEMORY;

  private final ShortNumbers shorts;
  private boolean unpacked;
  private boolean hasUnpackedTags;

  /** Chunks may share the shorts if each is scanned before the next one is. */
  SlabChunk(ShortNumbers shorts) {
    this.shorts = shorts;
  }

  /** The rank that stands first in a chunk. */
  static int aligned(int from) {
    return from & -Packed.ALIGNED_ROWS;
  }

  /** Becomes a range of a leaf's ranks. */
  final void open(Slab slab, int leaf, int from, int until) {
    // Storing a reference in an old object costs the collector's fence, so it is seldom done.
    if (!code.equals(slab.code)) {
      code = slab.code;
    }
    long[] directory = slab.stripes.directory(leaf / Slab.CELL_LEAVES);
    int inCell = leaf % Slab.CELL_LEAVES;
    for (int stripe = Stripes.LONS; stripe <= Stripes.LATS; stripe++) {
      columns[stripe] = Packed.from(Stripes.column(directory, inCell, stripe), aligned(from));
      origins[stripe] = Stripes.origin(directory, inCell, stripe);
    }
    columns[Stripes.TAGS] =
        Stripes.count(directory) > Stripes.TAGS
            ? Packed.from(Stripes.column(directory, inCell, Stripes.TAGS), aligned(from))
            : NO_TAGS;
    unpacked = false;
    hasUnpackedTags = false;
    setRows(from - aligned(from), until - aligned(from));
  }

  /** Names the memory of a set of columns. */
  final void want(int wanted, CacheLines lines) {
    if (Column.has(wanted, Column.LON)) {
      lines.want(columns[Stripes.LONS], 0, rows());
    }
    lines.want(columns[Stripes.NUMBERS], 0, rows());
    if (Column.has(wanted, Column.LAT)) {
      lines.want(columns[Stripes.LATS], 0, rows());
    }
    if (Column.has(wanted, Column.TAGS) && columns[Stripes.TAGS] != NO_TAGS) {
      lines.want(columns[Stripes.TAGS], 0, rows());
    }
  }

  private long readable(int stripe) {
    return space.rows(columns[stripe], 0, rows());
  }

  private static int stripe(int column) {
    return switch (column) {
      case Column.LON -> Stripes.LONS;
      case Column.LAT -> Stripes.LATS;
      case Column.VALUE -> Stripes.NUMBERS;
      default -> throw new IllegalArgumentException("it has no column " + column);
    };
  }

  /** Its bounds may have grown since its columns were made, so the limit may lie beyond those. */
  @Override
  protected void markBelow(int column, long limit, long[] marks) {
    long packed = readable(stripe(column));
    long number =
        column == Column.VALUE
            ? code.numberFrom(limit)
            : Math.max(0, limit - origins[stripe(column)]);
    if (column != Column.VALUE && number > Packed.mask(Packed.widthOf(packed))) {
      Marks.setFirst(rows(), rows(), marks);
    } else {
      Kernels.packed().markBelow(packed, rows(), number, marks);
    }
  }

  @Override
  protected final void keepTagged(TagSet passing, long[] marks) {
    if (!hasUnpackedTags) {
      shorts.unpackTags(
          columns[Stripes.TAGS] == NO_TAGS ? NO_TAGS : readable(Stripes.TAGS), rows());
      hasUnpackedTags = true;
    }
    Kernels.packed().keepTagged(shorts.tags, rows(), passing, marks);
  }

  @Override
  public long[] read(int column) {
    long packed = readable(stripe(column));
    long base = column == Column.VALUE ? code.baseE6() : origins[stripe(column)];
    long step = column == Column.VALUE ? code.stepE6() : 1;
    long[] fields = buffer(column);
    for (int row = firstRow(), rows = rows(); row < rows; row++) {
      fields[row] = base + step * Packed.get(packed, row);
    }
    return fields;
  }

  @Override
  public final @Nullable ValueScale readNumbers(int[] numbers) {
    if (code.isWide()) {
      return null;
    }
    Kernels.packed().unpack(readable(Stripes.NUMBERS), rows(), 0, numbers);
    return new ValueScale(code.baseE6(), code.stepE6(), code.width());
  }

  @Override
  protected final void readPlaces(Points points) {
    Kernels.packed().unpack(readable(Stripes.LONS), rows(), origins[Stripes.LONS], points.lonsE7);
    Kernels.packed().unpack(readable(Stripes.LATS), rows(), origins[Stripes.LATS], points.latsE7);
  }

  @Override
  public final void addMarked(long[] marks, Totals totals, int bucket) {
    // A span's rows stand together. A square's do not, and loops of equal length are predicted.
    int from = isInOneSpan() ? 0 : Marks.first(marks, rows()) & -Long.SIZE;
    int until = isInOneSpan() ? rows() : Marks.end(marks, rows());
    if (hasShorts()) {
      Kernels.packed()
          .addMarked(shorts().numbers, code.width(), from >> 6, Marks.words(until), marks, found);
    } else {
      Kernels.packed().addMarked(readable(Stripes.NUMBERS), from, until, marks, found);
    }
    code.addTo(totals, bucket, found);
  }

  @Override
  public final void addEach(long[] marks, Totals totals, int firstBucket, int[] ofRows) {
    if (hasShorts() && offsets <= rows()) {
      shorts().addEach(marks, rows(), ofRows);
      shorts.moveTo(totals, firstBucket, offsets, code);
    } else {
      super.addEach(marks, totals, firstBucket, ofRows);
    }
  }

  private boolean hasShorts() {
    return code.width() <= PackedKernels.SHORT_WIDTH;
  }

  private ShortNumbers shorts() {
    if (!unpacked) {
      shorts.unpack(readable(Stripes.NUMBERS), rows());
      unpacked = true;
    }
    return shorts;
  }

  /** A square's pass costs about as much as adding one row in 20 by itself, and seven more. */
  @Override
  protected final boolean prefersMarks(int squares, int spans) {
    int rows = rows() / spans;
    return squares * (rows / 20L + 7) <= rows + 7;
  }
}
