package io.gridfold.cell.codec;

/**
 * Finds numbered things by their hashes, with open addressing. The caller walks the slots of a hash
 * and compares the things themselves. One thread uses it at a time.
 */
public final class HashIndex {
  /** Pairs of a hash and a number plus one, at most three quarters of them used. */
  private long[] slots = new long[8];

  /** Makes room for this many numbers in all. */
  public void expect(int numbers) {
    if (4L * numbers > 3L * slots.length) {
      long[] old = slots;
      slots = new long[Integer.highestOneBit(numbers + numbers / 3) * 2];
      for (long entry : old) {
        if (entry != 0) {
          int slot = first(Pairs.high(entry));
          while (slots[slot] != 0) {
            slot = next(Pairs.high(entry), slot);
          }
          slots[slot] = entry;
        }
      }
    }
  }

  /** The first slot that has this hash or is free. */
  public int first(int hash) {
    return next(hash, home(hash) - 1);
  }

  /** Brings a hash's first slots into the cache, with no branch. The result means nothing. */
  public int touch(int hash) {
    int home = home(hash);
    return (int) (slots[home] + slots[(home + 2) & (slots.length - 1)]);
  }

  private int home(int hash) {
    return hash >>> Integer.numberOfLeadingZeros(slots.length - 1);
  }

  /** The next slot that has this hash or is free. */
  public int next(int hash, int slot) {
    do {
      slot = (slot + 1) & (slots.length - 1);
    } while (slots[slot] != 0 && Pairs.high(slots[slot]) != hash);
    return slot;
  }

  /** A slot's number, or -1 if it is free. */
  public int number(int slot) {
    return Pairs.low(slots[slot]) - 1;
  }

  public void put(int slot, int hash, int number) {
    slots[slot] = Pairs.of(hash, number + 1);
  }

  public long bytes() {
    return (long) Long.BYTES * slots.length;
  }
}
