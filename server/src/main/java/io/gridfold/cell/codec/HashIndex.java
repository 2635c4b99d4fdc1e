package io.gridfold.cell.codec;

import io.gridfold.env.HeapArrays;

/**
 * Finds numbered things by their hashes, with open addressing. The caller walks the slots of a hash
 * and compares the things themselves. A large one lies in {@linkplain HeapArrays#page pages}. One
 * thread uses it at a time.
 */
public final class HashIndex {
  /** A slot is the number of a page, and below it so many bits for a place there. */
  private static final int PLACE_BITS = 17;

  private static final int PLACE_MASK = (1 << PLACE_BITS) - 1;

  /** A hash's first slot begins a cache line, if its page is large enough to begin a region. */
  private static final int LINE_SLOTS = 8;

  private static final int FIRST_PLACE = 6;

  /** Pairs of a hash and a number plus one. At most two thirds of them are used. */
  private long[][] pages = new long[1][FIRST_PLACE + LINE_SLOTS];

  private int pageLines = 1;

  /** Takes what was read only to warm the cache, so that the compiler keeps the reads. */
  long touched;

  /** Makes room for this many numbers in all. */
  public void expect(int numbers) {
    if (3L * numbers <= 2L * LINE_SLOTS * pages.length * pageLines) {
      return;
    }
    long[][] old = pages;
    long slots = 9L * numbers / 4 + LINE_SLOTS;
    int places = HeapArrays.page(Long.BYTES * (FIRST_PLACE + slots)) / Long.BYTES;
    pageLines = (places - FIRST_PLACE) / LINE_SLOTS;
    pages = new long[(int) Math.ceilDiv(slots / LINE_SLOTS, pageLines)][places];
    for (long[] page : old) {
      for (long entry : page) {
        if (entry != 0) {
          int slot = home(Pairs.high(entry));
          while (entry(slot) != 0) {
            slot = after(slot);
          }
          put(slot, Pairs.high(entry), Pairs.low(entry) - 1);
        }
      }
    }
  }

  /**
   * Gives so many hashes the number of a slot with each, or -1. The cache misses overlap in a loop
   * of their own, and a line's slots are compared with no branch that could go either way.
   */
  public void guess(int[] hashes, int count, int[] numbers) {
    for (int i = 0; i < count; i++) {
      numbers[i] = home(hashes[i]);
    }
    long seen = 0;
    for (int i = 0; i < count; i++) {
      seen += entry(numbers[i]);
    }
    touched = seen;
    for (int i = 0; i < count; i++) {
      long[] page = pages[numbers[i] >>> PLACE_BITS];
      int place = numbers[i] & PLACE_MASK;
      long wanted = Pairs.of(hashes[i], 0);
      int found = 0;
      for (int slot = 0; slot < LINE_SLOTS; slot++) {
        long rest = page[place + slot] ^ wanted;
        found = Math.max(found, (int) (rest & (((rest >>> Integer.SIZE) - 1) >> Integer.SIZE)));
      }
      boolean isBeyond = found == 0 && page[place + LINE_SLOTS - 1] != 0;
      numbers[i] = isBeyond ? number(first(hashes[i])) : found - 1;
    }
  }

  /** The first slot that has this hash or is free. */
  public int first(int hash) {
    return from(hash, home(hash));
  }

  /** The next slot that has this hash or is free. */
  public int next(int hash, int slot) {
    return from(hash, after(slot));
  }

  private int from(int hash, int first) {
    int slot = first;
    for (long entry = entry(slot); entry != 0 && Pairs.high(entry) != hash; entry = entry(slot)) {
      slot = after(slot);
    }
    return slot;
  }

  /** Slots are in the order of their hashes, so growing reads and writes memory in order. */
  private int home(int hash) {
    long scaled = Integer.toUnsignedLong(hash) * pages.length;
    int line = (int) ((Integer.toUnsignedLong((int) scaled) * pageLines) >>> Integer.SIZE);
    return (int) (scaled >>> Integer.SIZE) << PLACE_BITS | (FIRST_PLACE + LINE_SLOTS * line);
  }

  private int after(int slot) {
    return (slot & PLACE_MASK) + 1 < FIRST_PLACE + LINE_SLOTS * pageLines
        ? slot + 1
        : ((slot >>> PLACE_BITS) + 1) % pages.length << PLACE_BITS | FIRST_PLACE;
  }

  private long entry(int slot) {
    return pages[slot >>> PLACE_BITS][slot & PLACE_MASK];
  }

  /** A slot's number, or -1 if it is free. */
  public int number(int slot) {
    return Pairs.low(entry(slot)) - 1;
  }

  public void put(int slot, int hash, int number) {
    pages[slot >>> PLACE_BITS][slot & PLACE_MASK] = Pairs.of(hash, number + 1);
  }

  public long bytes() {
    return (long) Long.BYTES * pages.length * pages[0].length;
  }
}
