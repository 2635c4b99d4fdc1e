package io.gridfold.hot;

/**
 * Finds the extremes of the leaves inside a place, over some whole bins of a slab. Unlike sums they
 * cannot be subtracted. But a leaf's or a part's own over the whole slab bound them, so it looks at
 * the two most promising, and then only at those that could still win. One thread uses it.
 */
final class InsideExtremes {
  private final Slab slab;
  private final Overlap overlap;
  private final LeafScanner scanner;
  private final int first;
  private final int end;
  private final boolean wholeSlab;
  private final Tally best;
  private final Tally scanned;

  InsideExtremes(
      Slab.View view, HotQuestion question, LeafScanner scanner, int first, int end, Tally best) {
    this.scanner = scanner;
    this.first = first;
    this.end = end;
    this.best = best;
    slab = view.slab();
    overlap = question.scratch.overlap;
    scanned = question.scratch.extremesTally.clear();
    wholeSlab = view.whole() && first == 0 && end == view.bins();
  }

  void find() {
    search(true, slab.partExtremes);
    search(false, slab.leafExtremes);
  }

  /** Goes through the whole parts inside, or through the other leaves inside. */
  private void search(boolean parts, long[] extremes) {
    int lowest = -1;
    int highest = -1;
    long min = best.min;
    long max = best.max;
    for (int run = 0; run < overlap.insideEnds; run += parts ? 2 : 1) {
      for (int node = from(parts, run), until = until(parts, run); node < until; node++) {
        if (extremes[2 * node] < min) {
          min = extremes[2 * node];
          lowest = node;
        }
        if (extremes[2 * node + 1] > max) {
          max = extremes[2 * node + 1];
          highest = node;
        }
      }
    }
    if (wholeSlab) {
      best.offer(min, max);
      return;
    }
    if (lowest >= 0) {
      look(parts, lowest);
    }
    if (highest >= 0 && highest != lowest) {
      look(parts, highest);
    }
    settle();
    for (int run = 0; run < overlap.insideEnds && best.isBeatenBy(min, max); run += parts ? 2 : 1) {
      for (int node = from(parts, run), until = until(parts, run); node < until; node++) {
        if (best.isBeatenBy(extremes[2 * node], extremes[2 * node + 1])
            && node != lowest
            && node != highest) {
          look(parts, node);
        }
      }
    }
    settle();
  }

  /** Each range inside is a run of whole parts, with a run of leaves before it and one after. */
  private int from(boolean parts, int run) {
    int from = overlap.inside[run & -2];
    int until = overlap.inside[run | 1];
    if (parts) {
      return Bounds.parents(from);
    }
    return run % 2 == 0 ? from : Math.max(until & -Bounds.FAN_OUT, until(false, run - 1));
  }

  private int until(boolean parts, int run) {
    int from = overlap.inside[run & -2];
    int until = overlap.inside[run | 1];
    if (parts) {
      return until / Bounds.FAN_OUT;
    }
    return run % 2 == 0 ? Math.min(until, Bounds.parents(from) * Bounds.FAN_OUT) : until;
  }

  private void look(boolean part, int node) {
    if (!part) {
      scanner.addInside(node, slab.table(first), slab.table(end), scanned);
      return;
    }
    for (int pair = node * slab.mostBins + first; pair < node * slab.mostBins + end; pair++) {
      best.offer(slab.binExtremes[2 * pair], slab.binExtremes[2 * pair + 1]);
    }
  }

  private void settle() {
    scanner.finish(scanned);
    best.offer(scanned.min, scanned.max);
  }
}
