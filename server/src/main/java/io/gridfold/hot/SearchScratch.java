package io.gridfold.hot;

/** The buffers that one thread uses again from search to search. */
final class SearchScratch {
  private static final ThreadLocal<SearchScratch> OF_THREAD =
      ThreadLocal.withInitial(SearchScratch::new);

  final Overlap overlap = new Overlap();
  final Lines lines = new Lines();
  final Runs runs = new Runs();
  final Selection selection = new Selection();
  final Tally tally = new Tally();
  final Tally binTally = new Tally();
  final Tally extremesTally = new Tally();

  private SearchScratch() {}

  static SearchScratch get() {
    return OF_THREAD.get();
  }
}
