package io.gridfold.hot;

/** The buffers that one thread uses again while it adds to any tile's index. */
final class BuildScratch {
  private static final ThreadLocal<BuildScratch> OF_THREAD =
      ThreadLocal.withInitial(BuildScratch::new);

  final Points first = new Points();
  final Points second = new Points();

  private BuildScratch() {}

  /** Empty buffers. */
  static BuildScratch get(HotShape shape) {
    BuildScratch scratch = OF_THREAD.get();
    scratch.first.clear(shape.mostHeadRows() / 2);
    scratch.second.clear(shape.mostHeadRows() / 2);
    return scratch;
  }
}
