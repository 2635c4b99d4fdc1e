package io.gridfold.hot;

import io.gridfold.env.Work;
import io.gridfold.reading.Totals;
import io.gridfold.region.Extent;
import io.gridfold.walk.PlainBox;
import java.util.stream.LongStream;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;
import org.jspecify.annotations.Nullable;

/**
 * Adds a head's rows to a plain box. A part within one bucket gives its summary, and the others are
 * scanned. One thread uses it at a time.
 */
final class HeadSearch {
  private static final VectorSpecies<Long> LONGS = Memory.INTS.withLanes(long.class);
  private static final VectorSpecies<Integer> INTS = VectorSpecies.of(int.class, Memory.HALF);
  private static final long[] LANE_NUMBERS = LongStream.range(0, LONGS.length()).toArray();
  private static final int CROSSES_TIME = 4;

  /** A part whose times meet more spans than this is read row by row. */
  private static final int MOST_SPANS = 4;

  private static final int SCANS_AT_ONCE = 32;

  private final SearchScratch scratch;

  /** Each waiting scan's part, as where its summary is, its span, and the edges that cross it. */
  private final int[] parts = new int[SCANS_AT_ONCE + MOST_SPANS];

  private final int[] spans = new int[parts.length];
  private final int[] edges = new int[parts.length];
  private int size;

  HeadSearch(SearchScratch scratch) {
    this.scratch = scratch;
  }

  /** A saved box remembers a head that lies within one span, under the head's number. */
  void add(Head.View head, PlainBox question, @Nullable SavedBox box, int number) {
    int span = question.times.firstFrom(head.firstMillis());
    if (!question.times.begins(span, head.lastMillis() + 1)) {
      return;
    }
    if (box == null
        || head.firstMillis() < question.times.edge(span)
        || head.lastMillis() >= question.times.edge(span + 1)) {
      add(head, question);
      return;
    }
    SavedBox.InHead known = box.heads[number];
    if (known == null || known.view() != head.serial()) {
      PlainBox own = question.always();
      add(head, own);
      known = new SavedBox.InHead(head.serial(), own.totals);
      box.heads[number] = known;
    }
    question.totals.add(span, known.totals(), 0);
  }

  private void add(Head.View head, PlainBox question) {
    Work.HOT_PART_SEARCHED.count(1);
    long[] summaries = head.parts();
    int count = head.find(question.place, scratch);
    int[] found = scratch.found;
    size = 0;
    for (int i = 0; i < count; i++) {
      if (summaries[Head.WORDS * (found[i] >> 2) + Head.COUNT] > 0) {
        addPart(head, found[i] >> 2, found[i] & Bounds.CROSSES_BOTH, question);
      }
      if (size >= SCANS_AT_ONCE) {
        run(head, question);
      }
    }
    run(head, question);
  }

  private void addPart(Head.View head, int part, int axes, PlainBox question) {
    long[] summary = head.parts();
    int at = Head.WORDS * part;
    int first = question.times.interval(summary[at + Head.FIRST_MILLIS]);
    int last = question.times.interval(summary[at + Head.LAST_MILLIS]);
    int spanCount = question.times.intervals();
    if (last < 0 || first == spanCount) {
      return;
    }
    if (first == last && axes == 0) {
      addSummary(summary, at, question.totals, first);
      scratch.summaries++;
      return;
    }
    scratch.scans.rows += summary[at + Head.COUNT];
    if (last - first >= MOST_SPANS) {
      int start = (int) summary[at + Head.START];
      int end = start + (int) summary[at + Head.COUNT];
      Columns rows = head.columns();
      for (int row = start; row < end; row++) {
        question.add(rows.lons[row], rows.lats[row], rows.times[row], rows.values[row]);
      }
      return;
    }
    for (int span = Math.max(0, first); span <= Math.min(last, spanCount - 1); span++) {
      parts[size] = at;
      spans[size] = span;
      edges[size++] = axes | (first == last ? 0 : CROSSES_TIME);
    }
  }

  /** Adds the part whose summary is at an index. */
  static void addSummary(long[] parts, int at, Totals totals, int bucket) {
    ValueCode.PLAIN.addTo(
        totals,
        bucket,
        parts[at + Head.COUNT],
        parts[at + Head.SUM],
        parts[at + Head.HIGH_HALVES],
        parts[at + Head.MIN],
        parts[at + Head.MAX]);
  }

  private void run(Head.View head, PlainBox question) {
    Columns rows = head.columns();
    long seen = 0;
    for (int i = 0; i < size; i++) {
      int from = (int) head.parts()[parts[i] + Head.START];
      int until = from + (int) head.parts()[parts[i] + Head.COUNT];
      int[] firsts = (edges[i] & Bounds.CROSSES_LON) != 0 ? rows.lons : rows.lats;
      int[] seconds = (edges[i] & Bounds.CROSSES_LAT) != 0 ? rows.lats : firsts;
      long[] times = (edges[i] & CROSSES_TIME) != 0 ? rows.times : rows.values;
      for (int row = from; row < until + 7; row += 8) {
        seen += firsts[row] + seconds[row] + times[row] + rows.values[row];
      }
    }
    scratch.lines.seen += seen;
    for (int from = 0, until; from < size; from = until) {
      for (until = from + 1; until < size && spans[until] == spans[from]; ) {
        until++;
      }
      scan(head, from, until, question);
    }
    size = 0;
  }

  /** An edge that does not cross a part compares a column that is at hand with no limits. */
  private void scan(Head.View head, int firstScan, int endScan, PlainBox question) {
    Columns rows = head.columns();
    Extent place = question.place;
    int span = spans[firstScan];
    LongVector sums = LongVector.zero(LONGS);
    LongVector highs = sums;
    LongVector mins = LongVector.broadcast(LONGS, Long.MAX_VALUE);
    LongVector maxes = LongVector.broadcast(LONGS, Long.MIN_VALUE);
    LongVector lanes = LongVector.fromArray(LONGS, LANE_NUMBERS, 0);
    long count = 0;
    for (int i = firstScan; i < endScan; i++) {
      int from = (int) head.parts()[parts[i] + Head.START];
      int until = from + (int) head.parts()[parts[i] + Head.COUNT];
      boolean byLon = (edges[i] & Bounds.CROSSES_LON) != 0;
      boolean byLat = (edges[i] & Bounds.CROSSES_LAT) != 0;
      boolean byTime = (edges[i] & CROSSES_TIME) != 0;
      int[] firsts = byLon ? rows.lons : rows.lats;
      int[] seconds = byLat ? rows.lats : firsts;
      long[] times = byTime ? rows.times : rows.values;
      long west = byLon ? place.west() : Integer.MIN_VALUE;
      long east = byLon ? place.east() : Integer.MAX_VALUE;
      long south = byLat ? place.south() : Integer.MIN_VALUE;
      long north = byLat ? place.north() : Integer.MAX_VALUE;
      long earliest = byTime ? question.times.edge(span) : Long.MIN_VALUE;
      long end = byTime ? question.times.edge(span + 1) : Long.MAX_VALUE;
      for (int row = from; row < until; row += LONGS.length()) {
        var first =
            (LongVector)
                IntVector.fromArray(INTS, firsts, row).convertShape(VectorOperators.I2L, LONGS, 0);
        var second =
            (LongVector)
                IntVector.fromArray(INTS, seconds, row).convertShape(VectorOperators.I2L, LONGS, 0);
        LongVector time = LongVector.fromArray(LONGS, times, row);
        LongVector value = LongVector.fromArray(LONGS, rows.values, row);
        VectorMask<Long> in =
            lanes
                .lt(until - row)
                .and(first.compare(VectorOperators.GE, west))
                .and(first.compare(VectorOperators.LE, east))
                .and(second.compare(VectorOperators.GE, south))
                .and(second.compare(VectorOperators.LE, north))
                .and(time.compare(VectorOperators.GE, earliest))
                .and(time.lt(end));
        sums = sums.add(value, in);
        highs = highs.add(value.lanewise(VectorOperators.ASHR, 32), in);
        mins = mins.lanewise(VectorOperators.MIN, value, in);
        maxes = maxes.lanewise(VectorOperators.MAX, value, in);
        count += in.trueCount();
      }
    }
    ValueCode.PLAIN.addTo(
        question.totals,
        span,
        count,
        sums.reduceLanes(VectorOperators.ADD),
        highs.reduceLanes(VectorOperators.ADD),
        mins.reduceLanes(VectorOperators.MIN),
        maxes.reduceLanes(VectorOperators.MAX));
  }
}
