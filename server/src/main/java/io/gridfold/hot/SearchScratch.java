package io.gridfold.hot;

/** The buffers that one thread uses again from search to search. */
final class SearchScratch {
  private static final ThreadLocal<SearchScratch> OF_THREAD =
      ThreadLocal.withInitial(SearchScratch::new);

  final Overlap overlap = new Overlap();
  final Lines lines = new Lines();
  final Selection selection = new Selection();
  final Tally tally = new Tally();
  final Tally binTally = new Tally();
  final Tally extremesTally = new Tally();

  /** For each run: its position, its length, and what the search wants to remember of it. */
  final int[] runPositions = new int[Lines.RUNS];

  final int[] runRows = new int[Lines.RUNS];
  final int[] runCrossings = new int[Lines.RUNS];
  final int[] runTimes = new int[Lines.RUNS];

  private SearchScratch() {}

  static SearchScratch get() {
    return OF_THREAD.get();
  }
}
