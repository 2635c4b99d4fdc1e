package io.gridfold.cell;

import java.util.Arrays;

/**
 * Brings blocks into the processor's cache together. Java has no prefetch instruction, but loads in
 * a tight loop overlap just as well. One thread uses it at a time.
 */
final class Prefetch {
  private static final int LINE_WORDS = 8;

  private final int[] starts = new int[Leaf.COLUMNS * Batch.CAPACITY];
  private final int[] ends = new int[starts.length];
  private final Image[] images = new Image[starts.length];
  private int size;

  void add(Image image, int fromWord, int untilWord) {
    images[size] = image;
    starts[size] = fromWord;
    ends[size++] = untilWord;
  }

  /** Reads each block's ends, for its pages, and then every line. Returns a number to keep. */
  long fetch() {
    long seen = 0;
    for (int block = 0; block < size; block++) {
      seen += images[block].unchecked(starts[block]) + images[block].unchecked(ends[block] - 1);
    }
    for (int block = 0; block < size; block++) {
      Image image = images[block];
      for (int at = starts[block] + LINE_WORDS; at < ends[block]; at += LINE_WORDS) {
        seen += image.unchecked(at);
      }
    }
    clear();
    return seen;
  }

  void clear() {
    Arrays.fill(images, 0, size, Image.NONE);
    size = 0;
  }
}
