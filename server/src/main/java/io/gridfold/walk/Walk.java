package io.gridfold.walk;

import static io.gridfold.walk.Column.LAT;
import static io.gridfold.walk.Column.LON;
import static io.gridfold.walk.Column.TIME;

import io.gridfold.reading.Box;
import io.gridfold.reading.Buckets;
import io.gridfold.reading.Fold;
import io.gridfold.reading.Rows;
import io.gridfold.reading.SensorNames;
import io.gridfold.reading.Totals;
import io.gridfold.region.Digest;
import io.gridfold.region.Extent;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * One question on its way through a store. A structure {@link #enter}s its cells from the top, in
 * whatever order suits its memory, and has the walk {@link #scan} the leaves that stay open. All
 * the filter's places go down together, as two masks on each cell. The thread that makes it uses
 * it.
 */
public final class Walk {
  private static final int PLACE_COLUMNS = Column.setOf(LON, LAT);

  private final Box box;
  private final Extent place;
  private final Axis[] axes;
  private final RowFilter filter;
  private final Visitor visitor;
  private final ChunkScan scan = ChunkScan.get();

  /** How far apart the buckets of neighbouring rows, spans and places are. */
  private final int columns;

  private final int squares;
  private final int bucketsAPlace;

  private Walk(Box box, Axis[] axes, RowFilter filter, Visitor visitor) {
    this.box = box;
    this.axes = axes;
    this.filter = filter;
    this.visitor = visitor;
    place = box.extent();
    columns = axes[LON].intervals();
    squares = columns * axes[LAT].intervals();
    bucketsAPlace = squares * axes[TIME].intervals();
  }

  /** Adds up the rows that lie in both the clip and the buckets, and that the buckets select. */
  public static Walk of(Box clip, Buckets buckets, Totals totals) {
    return of(clip, buckets, new TotalsVisitor(totals));
  }

  /** Gives the same rows to a visitor. */
  public static Walk of(Box clip, Buckets buckets, Visitor visitor) {
    if (buckets.fold() instanceof Fold fold) {
      return FoldingVisitor.walk(clip, buckets, fold, visitor);
    }
    Box box = clip.intersect(buckets.bounds());
    // No reading is before 0, and differences between later times do not overflow.
    box = box.during(Math.max(0, box.fromMillis()), Math.max(0, box.untilMillis()));
    Axis[] axes = {
      Axis.of(buckets.lonEdgesE7(), box.lonFromE7(), box.lonUntilE7()),
      Axis.of(buckets.latEdgesE7(), box.latFromE7(), box.latUntilE7()),
      new Axis(buckets.timeEdgesMillis(), box.fromMillis(), box.untilMillis())
    };
    return new Walk(box, axes, RowFilter.of(buckets.selection()), visitor);
  }

  /** The same question under another filter, in place of its own. */
  public Walk under(RowFilter other) {
    return new Walk(box, axes, other, visitor);
  }

  /** The same question for a part of its time, which may be empty. */
  public Walk during(long fromMillis, long untilMillis) {
    Box part = box.intersect(box.during(fromMillis, untilMillis));
    if (part.equals(box)) {
      return this;
    }
    Axis times = axes[TIME].within(part.fromMillis(), part.untilMillis());
    return new Walk(part, new Axis[] {axes[LON], axes[LAT], times}, filter, visitor);
  }

  /** Adds the same rows to other totals, whose spans divide the same time at other edges. */
  public Walk into(Totals totals, long... timeEdgesMillis) {
    var times = new Axis(timeEdgesMillis, box.fromMillis(), box.untilMillis());
    Axis[] divided = {axes[LON], axes[LAT], times};
    return new Walk(box, divided, filter, new TotalsVisitor(totals));
  }

  /** No row outside this counts. */
  public Box box() {
    return box;
  }

  public Extent place() {
    return place;
  }

  /** The spans of time. */
  public Axis times() {
    return axes[TIME];
  }

  /** How many buckets each span has in each place. */
  public int squares() {
    return squares;
  }

  public int bucket(int ofPlace, int span, int row, int column) {
    return ofPlace * bucketsAPlace + span * squares + row * columns + column;
  }

  /** The bucket of a cell's first span, row and column. */
  int firstBucket(int ofPlace, Cell cell) {
    return bucket(ofPlace, cell.firsts[TIME], cell.firsts[LAT], cell.firsts[LON]);
  }

  public RowFilter filter() {
    return filter;
  }

  Axis axis(int column) {
    return axes[column];
  }

  Visitor visitor() {
    return visitor;
  }

  /** The mask of places with which a structure's top cells are entered, as both of its masks. */
  public long places() {
    return filter.placesNear(place);
  }

  /** For each place, what its rows in the box are remembered by, whatever the time. */
  public Digest[] placeKeys() {
    return filter.keysWithin(place);
  }

  /**
   * Null unless the question is only for totals, with one bucket for each place and span. Totals
   * that were remembered under the filter's key may then be added to these.
   */
  public @Nullable Totals totalsByPlace() {
    return squares() == 1 && visitor instanceof TotalsVisitor(Totals totals) ? totals : null;
  }

  /**
   * The same, if the filter takes every row or is a {@link QuickFilter}. Each span has one bucket.
   */
  public @Nullable Totals boxTotals() {
    return filter.takesAll() || filter.quick() != null ? totalsByPlace() : null;
  }

  /** Null unless that is all that is asked. */
  public @Nullable PlainBox plainBox() {
    Totals totals = totalsByPlace();
    return totals != null && filter.takesAll() ? new PlainBox(place, times(), totals) : null;
  }

  /** Whether its conditions and its visitor read no {@link Column} outside a set. */
  public boolean readsOnly(int held) {
    return Column.hasAll(held, filter.conditionColumns() | visitor.columns());
  }

  /**
   * Judges a cell, and offers it whole to the visitor for each place that covers it. The masks are
   * its parent's. Returns whether some place still needs its rows.
   */
  public boolean enter(Cell cell, long open, long crossing) {
    filter.judge(cell, open, crossing);
    if (cell.open == 0 || !locate(cell)) {
      cell.open = 0;
    } else if (cell.open != cell.crossing
        && cell.stickingOut == 0
        && (cell.divided == 0 || (cell.divided == 1 << TIME && cell.dividesTime()))) {
      offerWhole(cell);
    }
    return cell.open != 0;
  }

  private void offerWhole(Cell cell) {
    for (long rest = (cell.open ^ cell.crossing) & ~filter.conditioned;
        rest != 0;
        rest &= rest - 1) {
      int bucket = firstBucket(Long.numberOfTrailingZeros(rest), cell);
      if (cell.matches
          ? visitor.takeWhole(cell, bucket)
          : visitor.takeMatching(cell, filter.anywhere(), bucket)) {
        cell.open ^= Long.lowestOneBit(rest);
        visitor.addWork(1, 0, 0);
      }
    }
  }

  /** Makes a chunk stand for some of an open cell's rows, which lie in a range of time. */
  public void narrow(Cell cell, long fromMillis, long untilMillis, RowChunk chunk) {
    chunk.copy(cell);
    if (fromMillis > cell.least(TIME) || untilMillis <= cell.greatest(TIME)) {
      chunk.setBounds(TIME, fromMillis, untilMillis - 1);
      locate(chunk);
    }
  }

  /** Notes the intervals of a cell's bounds, and returns whether it overlaps the box. */
  private boolean locate(Cell cell) {
    cell.divided = 0;
    cell.stickingOut = 0;
    return locate(cell, LON, axes[LON].guess(cell.least(LON)), axes[LON].guess(cell.greatest(LON)))
        && locate(cell, LAT, axes[LAT].guess(cell.least(LAT)), axes[LAT].guess(cell.greatest(LAT)))
        && locate(
            cell, TIME, times().interval(cell.least(TIME)), times().interval(cell.greatest(TIME)));
  }

  /** It works on the signs of differences, since branches here would often be mispredicted. */
  private boolean locate(Cell cell, int axis, int first, int last) {
    int before = first >>> 31;
    int beyond = (axes[axis].intervals() - 1 - last) >>> 31;
    cell.divided |= ((first - last) >>> 31) << axis;
    cell.stickingOut |= (before | beyond) << axis;
    cell.firsts[axis] = first + before;
    cell.counts[axis] = last - beyond - first - before + 1;
    return cell.counts[axis] > 0;
  }

  /** The set of {@link Column}s that will be read of an open cell's rows. */
  public int columnsOf(Cell cell) {
    return visitor.columns()
        | cell.divided
        | (cell.matches && filter.conditioned == 0 ? 0 : filter.conditionColumns())
        | (cell.crossing == 0 ? 0 : PLACE_COLUMNS);
  }

  /** Gives the visitor the rows that count of a chunk that has been entered or resumed. */
  public void scan(RowChunk chunk) {
    visitor.addWork(0, (long) chunk.rows() - chunk.firstRow(), 0);
    scan.scan(this, chunk);
  }

  /**
   * The same for a list of up to {@link RowChunk#MOST_ROWS} rows that are in no cell. The caller
   * counts the work.
   */
  public void scan(Rows rows, int[] listed, int count) {
    scan(rows, listed, count, row -> row, rows);
  }

  /** The same for rows whose sensors are codes. */
  public void scan(
      Rows rows, int[] listed, int count, IntUnaryOperator codeOfRow, SensorNames names) {
    if (count == 0) {
      return;
    }
    ListedRows chunk = scan.gather(rows, listed, count);
    long places = places();
    if (!enter(chunk, places, places)) {
      return;
    }
    if (readsSensors()) {
      chunk.names = names;
      for (int row = 0; row < count; row++) {
        chunk.sensors[row] = codeOfRow.applyAsInt(listed[row]);
      }
    }
    try {
      scan.scan(this, chunk);
    } finally {
      chunk.names = null;
    }
  }

  public boolean readsSensors() {
    return Column.has(filter.conditionColumns() | visitor.columns(), Column.SENSOR);
  }

  /** See {@link Visitor#addWork}. */
  public void addWork(long cells, long scanned, long buffered) {
    visitor.addWork(cells, scanned, buffered);
  }
}
