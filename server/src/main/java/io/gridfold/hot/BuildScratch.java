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

  /** Lets go of the arrays that an unusually large head took. */
  static void trim(HotShape shape) {
    BuildScratch scratch = OWN.get();
    if (Math.max(scratch.first.lons.length, scratch.second.lons.length)
        > Math.max(1 << 16, 6 * shape.binRows())) {
      OWN.remove();
    }
  }

  static BuildScratch get() {
    BuildScratch scratch = OWN.get();
    scratch.lines.clear();
    return scratch;
  }
}
