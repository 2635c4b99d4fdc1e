package io.gridfold.hot;

import static io.gridfold.hot.Head.COUNT;
import static io.gridfold.hot.Head.FIRST_TIME;
import static io.gridfold.hot.Head.HIGH_HALVES;
import static io.gridfold.hot.Head.LAST_TIME;
import static io.gridfold.hot.Head.MAX;
import static io.gridfold.hot.Head.MIN;
import static io.gridfold.hot.Head.SUM;
import static io.gridfold.hot.Head.WORDS;

/**
 * Adds up a head for one question. A part that lies in the place and in a span gives its summary,
 * and any other is scanned. The thread that makes it uses it.
 */
final class HeadSearch {
  private static final int BY_LON = 1;
  private static final int BY_LAT = 2;
  private static final int BY_TIME = 4;

  private final HotQuestion question;
  private final Head head;
  private final long[] summaries;
  private final Overlap overlap;
  private final Selection selection;
  private final Tally tally;
  private final Lines lines;
  private final Runs runs;
  private long fromMillis;
  private long untilMillis;

  private HeadSearch(Head.View view, HotQuestion question) {
    this.question = question;
    head = view.head();
    summaries = view.summaries();
    overlap = question.scratch.overlap;
    selection = question.scratch.selection;
    lines = question.scratch.lines;
    runs = question.scratch.runs;
    tally = question.scratch.tally;
  }

  static void add(Head.View view, HotQuestion question) {
    int first = question.firstSpan(view.firstMillis());
    if (!question.begins(first, view.lastMillis() + 1)) {
      return;
    }
    var search = new HeadSearch(view, question);
    view.head().bounds.classify(question.place, search.overlap);
    search.fetchSummaries();
    for (int span = first; question.begins(span, view.lastMillis() + 1); span++) {
      search.addSpan(span);
    }
  }

  private void fetchSummaries() {
    long seen = 0;
    for (int i = 0; i < overlap.crossedCount; i++) {
      int part = overlap.leaf(i);
      seen +=
          summaries[part * WORDS] + summaries[part * WORDS + WORDS - 1] + head.pages.touch(part, 0);
    }
    lines.seen += seen;
  }

  private void addSpan(int span) {
    fromMillis = question.edge(span);
    untilMillis = question.edge(span + 1);
    tally.clear();
    for (int end = 0; end < overlap.insideEnds; end += 2) {
      for (int part = overlap.inside[end]; part < overlap.inside[end + 1]; part++) {
        addPart(part, false, false);
      }
    }
    for (int i = 0; i < overlap.crossedCount; i++) {
      addPart(overlap.leaf(i), overlap.isByLon(i), overlap.isByLat(i));
    }
    scanRuns();
    ValueCode.PLAIN.addTo(question.totals, span, tally);
  }

  private void addPart(int part, boolean byLon, boolean byLat) {
    int at = part * WORDS;
    if (summaries[at + FIRST_TIME] >= untilMillis || summaries[at + LAST_TIME] < fromMillis) {
      return;
    }
    boolean byTime =
        summaries[at + FIRST_TIME] < fromMillis || summaries[at + LAST_TIME] >= untilMillis;
    if (byLon || byLat || byTime) {
      list(part, (byLon ? BY_LON : 0) | (byLat ? BY_LAT : 0) | (byTime ? BY_TIME : 0));
    } else {
      tally.add(summaries[at + COUNT], summaries[at + SUM], summaries[at + HIGH_HALVES]);
      tally.offer(summaries[at + MIN], summaries[at + MAX]);
      question.cells++;
    }
  }

  private void list(int part, int axes) {
    int count = (int) summaries[part * WORDS + COUNT];
    int pageRows = head.pages.rows;
    for (int rank = 0; rank < count; rank += pageRows) {
      int page = head.pages.page(part, rank);
      int rows = head.pages.together(rank, count);
      lines.want(page + Head.VALUES * pageRows, Long.BYTES, 0, rows);
      if ((axes & BY_LON) != 0) {
        lines.want(page, Integer.BYTES, 0, rows);
      }
      if ((axes & BY_LAT) != 0) {
        lines.want(page + Head.LATS * pageRows, Integer.BYTES, 0, rows);
      }
      if ((axes & BY_TIME) != 0) {
        lines.want(page + Head.TIMES * pageRows, Long.BYTES, 0, rows);
      }
      if (runs.add(part, axes, page, 0, rows)) {
        scanRuns();
      }
    }
    question.rows += count;
  }

  private void scanRuns() {
    lines.fetch(head.memory);
    for (int run = 0; run < runs.size; run++) {
      for (int piece = 0; piece < runs.untils[run]; piece += Pieces.ROWS) {
        scan(runs.pages[run], piece, Pieces.mask(piece, 0, runs.untils[run]), runs.crossings[run]);
      }
    }
    runs.size = 0;
    selection.flush(head.memory, Long.BYTES, tally);
  }

  private void scan(int page, int piece, int rows, int axes) {
    Place place = question.place;
    byte[] chunk = head.memory.chunk(page);
    int at = Memory.offset(page);
    int pageRows = head.pages.rows;
    int mask = rows;
    if ((axes & BY_LON) != 0) {
      mask =
          Pieces.intsBetween(chunk, at + Integer.BYTES * piece, mask, place.west(), place.east());
    }
    if ((axes & BY_LAT) != 0) {
      mask =
          Pieces.intsBetween(
              chunk,
              at + Head.LATS * pageRows + Integer.BYTES * piece,
              mask,
              place.south(),
              place.north());
    }
    if ((axes & BY_TIME) != 0) {
      mask =
          Pieces.longsBetween(
              chunk,
              at + Head.TIMES * pageRows + Long.BYTES * piece,
              mask,
              fromMillis,
              untilMillis - 1);
    }
    selection.add(page + Head.VALUES * pageRows + Long.BYTES * piece, mask);
  }
}
