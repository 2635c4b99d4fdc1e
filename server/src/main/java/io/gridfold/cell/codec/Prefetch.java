package io.gridfold.cell.codec;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.ref.Reference;
import java.util.ArrayList;

/**
 * Brings blocks into the processor's cache together. Java has no prefetch instruction, but loads in
 * a tight loop overlap just as well. The tighter the loop, the more of them overlap, so it reads by
 * address, and keeps the images reachable meanwhile. The blocks of segments are announced to the
 * disk too, neighbours as one. One thread uses it at a time.
 */
public final class Prefetch {
  @SuppressWarnings("restricted")
  private static final MemorySegment MEMORY = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);

  private static final int LINE_BYTES = 64;

  /** Reading a gap this long costs less than another request to the disk. */
  private static final int GAP_WORDS = 4_096;

  /** Lines are listed so many at a time, so that the loop's end is seldom mispredicted. */
  private static final int STEP = 8;

  private final long[] lines = new long[8192];
  private int size;

  /** A mapping that nothing refers to may end at any time. */
  private final ArrayList<Image> images = new ArrayList<>();

  /** The range that is yet to be announced. */
  private Image cold = Image.NONE;

  private int coldFrom;
  private int coldUntil;

  /** Takes what was read from the heap, so that the compiler keeps the reads. */
  private long seen;

  /** A block on the heap has no address, and is read at once. One out of range is left out. */
  public void add(Image image, int fromWord, int untilWord) {
    if (fromWord < 0 || untilWord > image.words()) {
      return;
    }
    if (image.address() == 0) {
      for (int at = fromWord; at < untilWord; at += LINE_BYTES / Long.BYTES) {
        seen += image.unchecked(at);
      }
      return;
    }

    if (image.cold() != null) {
      addCold(image, fromWord, untilWord);
    }
    long first = (image.address() + (long) Long.BYTES * fromWord) & -LINE_BYTES;
    long until = image.address() + (long) Long.BYTES * untilWord;
    int count = (int) ((until - first + LINE_BYTES - 1) >> 6);
    if (size + count + STEP > lines.length) {
      return;
    }
    for (int line = 0; line < count; line += STEP) {
      for (int i = 0; i < STEP; i++) {
        lines[size + line + i] = first + (long) LINE_BYTES * (line + i);
      }
    }
    size += count;
    if (images.isEmpty() || images.getLast().address() != image.address()) {
      images.add(image);
    }
  }

  private void addCold(Image image, int fromWord, int untilWord) {
    if (image.address() != cold.address()
        || fromWord < coldFrom
        || fromWord > coldUntil + GAP_WORDS) {
      cold.announce(coldFrom, coldUntil);
      cold = image;
      coldFrom = fromWord;
      coldUntil = fromWord;
    }
    coldUntil = Math.max(coldUntil, untilWord);
  }

  /** Reads a byte of every line. Returns a number to keep. */
  public long fetch() {
    cold.announce(coldFrom, coldUntil);
    long sum = seen;
    try {
      for (int line = 0; line < size; line++) {
        sum += MEMORY.get(ValueLayout.JAVA_BYTE, lines[line]);
      }
    } finally {
      Reference.reachabilityFence(images);
    }
    clear();
    return sum;
  }

  public void clear() {
    size = 0;
    images.clear();
    cold = Image.NONE;
  }
}
