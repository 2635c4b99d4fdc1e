package io.gridfold.hot;

import io.gridfold.region.Extent;

/** A thread's searchers, and what they share. A search may be abandoned at any point. */
final class SearchScratch {
  private static final ThreadLocal<SearchScratch> OWN = ThreadLocal.withInitial(SearchScratch::new);

  /** Enough for a grid of 128 by 128, in 700 kB. The widest grid takes 8 MB. */
  private static final int KEPT_BUCKETS = 17_500;

  final Lines lines = new Lines();
  final Tally tally = new Tally();
  final Intervals intervals = new Intervals();
  final MetCells met = new MetCells();
  final RowScans scans = new RowScans(tally);
  final CellLeaves leaves = new CellLeaves(this);
  final RegionSearch regions = new RegionSearch(this);
  final SlabSearch slabs = new SlabSearch(this);
  final GridSearch grids = new GridSearch(this);
  final HeadSearch heads = new HeadSearch(this);

  /** How many cells, leaves, parts and bins have been taken whole. */
  long summaries;

  private final CrossedCells crossed = new CrossedCells(this);
  private final BinParts parts = new BinParts(this);
  private final WholeCells whole = new WholeCells(this);
  private final ExtremeSearch extremes = new ExtremeSearch(this);

  private SearchScratch() {
    tally.makeRoom(SlabSearch.END_BUCKET);
  }

  static SearchScratch begin() {
    SearchScratch scratch = OWN.get();
    scratch.lines.clear();
    scratch.summaries = 0;
    scratch.scans.rows = 0;
    return scratch;
  }

  /** The calling thread's search is over, however it ended. */
  static void end() {
    OWN.get().tally.keepAtMost(KEPT_BUCKETS);
  }

  /** Adds the rows of the met cells in each interval to its bucket. */
  void search(Slab.View view, Extent place) {
    scans.begin(view.slab().code);
    if (met.crossed > 0) {
      crossed.add(view.slab(), place);
      parts.add(view.slab(), place);
    }
    if (met.runs > 0) {
      whole.add(view);
    }
    scans.run();
    extremes.add(view.slab());
  }
}
