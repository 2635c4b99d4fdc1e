package io.gridfold.hot;

/** What a thread uses again whenever it adds rows to an index. */
final class BuildScratch {
  private static final ThreadLocal<BuildScratch> OWN = ThreadLocal.withInitial(BuildScratch::new);

  final Columns first = new Columns();
  final Columns second = new Columns();
  final RowSort sort = new RowSort();
  final Lines lines = new Lines();

  /** Each row's time since its bin began. */
  int[] offsets = {};

  private BuildScratch() {}

  static BuildScratch get(HotShape shape) {
    BuildScratch scratch = OWN.get();
    scratch.first.clear(3 * shape.binRows());
    scratch.second.clear(3 * shape.binRows());
    scratch.lines.clear();
    return scratch;
  }
}
