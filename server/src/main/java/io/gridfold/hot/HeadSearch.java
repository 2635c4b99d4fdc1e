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
  private final HotQuestion question;
  private final Head head;
  private final long[] summaries;
  private final Overlap overlap;
  private final Selection selection;
  private final Tally tally;
  private long fromMillis;
  private long untilMillis;

  private HeadSearch(Head.View view, HotQuestion question) {
    this.question = question;
    head = view.head();
    summaries = view.summaries();
    overlap = question.scratch.overlap;
    selection = question.scratch.selection;
    tally = question.scratch.tally;
  }

  static void add(Head.View view, HotQuestion question) {
    int first = question.firstSpan(view.firstMillis());
    if (!question.begins(first, view.lastMillis() + 1)) {
      return;
    }
    var search = new HeadSearch(view, question);
    view.head().bounds.classify(question.place, search.overlap);
    search.fetchCrossed();
    for (int span = first; question.begins(span, view.lastMillis() + 1); span++) {
      search.addSpan(span);
    }
  }

  private void fetchCrossed() {
    Lines lines = question.scratch.lines;
    for (int i = 0; i < overlap.crossedCount; i++) {
      int part = overlap.leaf(i);
      lines.seen += summaries[part * WORDS] + summaries[part * WORDS + WORDS - 1] + head.pages.touch(part, 0);
    }
    for (int i = 0, runs = 0; i < overlap.crossedCount; i++) {
      int part = overlap.leaf(i);
      int count = (int) summaries[part * WORDS + COUNT];
      for (int rank = 0; rank < count; rank += head.pages.rows) {
        int position = head.pages.position(part, rank);
        int rows = head.pages.together(rank, count);
        if (overlap.isByLon(i)) {
          lines.want(head.lons, position, rows);
        }
        if (overlap.isByLat(i)) {
          lines.want(head.lats, position, rows);
        }
        lines.want(head.values, position, rows);
        if (++runs % Lines.RUNS == 0) {
          lines.fetch(head.columns);
        }
      }
    }
    lines.fetch(head.columns);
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
    selection.flush(head.values, tally);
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
      scan(part, byLon, byLat, byTime);
    } else {
      tally.add(summaries[at + COUNT], summaries[at + SUM], summaries[at + HIGH_HALVES]);
      tally.offer(summaries[at + MIN], summaries[at + MAX]);
      question.cells++;
    }
  }

  private void scan(int part, boolean byLon, boolean byLat, boolean byTime) {
    Place place = question.place;
    int count = (int) summaries[part * WORDS + COUNT];
    for (int rank = 0; rank < count; rank += head.pages.rows) {
      int position = head.pages.position(part, rank);
      int rows = head.pages.together(rank, count);
      long mask = Column.firstRows(rows);
      if (byLon) {
        mask &= head.lons.between(position, rows, place.west(), place.east());
      }
      if (byLat) {
        mask &= head.lats.between(position, rows, place.south(), place.north());
      }
      if (byTime) {
        mask &= head.times.between(position, rows, fromMillis, untilMillis - 1);
      }
      selection.add(head.values, position, mask, tally);
    }
    question.rows += count;
  }
}
