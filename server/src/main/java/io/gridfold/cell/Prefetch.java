package io.gridfold.cell;

/**
 * Brings blocks into the processor's cache together. Java has no prefetch instruction, but loads in
 * a tight loop overlap just as well. One thread uses it at a time.
 */
final class Prefetch {
  private static final int LINE_WORDS = 8;

  private final int[] starts = new int[4 * Scratch.BATCH_CELLS];
  private final int[] ends = new int[starts.length];
  private int size;

  void add(int fromWord, int untilWord) {
    starts[size] = fromWord;
    ends[size++] = untilWord;
  }

  /** Reads each block's ends, for its pages, and then every line. Returns a number to keep. */
  long fetch(Image image) {
    int blocks = size;
    size = 0;
    long seen = 0;
    for (int block = 0; block < blocks; block++) {
      seen += image.unchecked(starts[block]) + image.unchecked(ends[block] - 1);
    }
    for (int block = 0; block < blocks; block++) {
      for (int at = starts[block] + LINE_WORDS; at < ends[block]; at += LINE_WORDS) {
        seen += image.unchecked(at);
      }
    }
    return seen;
  }
}
