package io.gridfold.breakdown;

import io.gridfold.env.SecretHash;

/** A count for each pair of a bucket and a value, found by hash. One thread uses it. */
final class ValueTallies extends Entries {
  static final int VALUE = 1;
  static final int WIDTH = 2;

  static final int FEW_SLOTS = 64;

  /** Each entry plus one, by its hash. At most half are taken. */
  private int[] slots;

  /** It begins with so many slots, a power of two. */
  ValueTallies(int firstSlots) {
    super(WIDTH);
    slots = new int[firstSlots];
  }

  void add(int bucket, long valueE6, long count) {
    int slot = slot(bucket, valueE6);
    int entry = slots[slot] > 0 ? slots[slot] - 1 : make(slot, bucket, valueE6);
    words[entry] += count;
  }

  /** The pair must have an entry. */
  long countOf(int bucket, long valueE6) {
    return count(words, slots[slot(bucket, valueE6)] - 1);
  }

  private int slot(int bucket, long valueE6) {
    int slot =
        SecretHash.finish(SecretHash.term(0, valueE6) + SecretHash.term(1, bucket))
            & (slots.length - 1);
    for (int entry;
        (entry = slots[slot] - 1) >= 0
            && (words[entry + VALUE] != valueE6 || bucket(words, entry) != bucket); ) {
      slot = (slot + 1) & (slots.length - 1);
    }
    return slot;
  }

  private int make(int slot, int bucket, long valueE6) {
    int made = append(bucket, valueE6);
    slots[slot] = made + 1;
    if (2 * size() > slots.length) {
      slots = new int[2 * slots.length];
      for (int entry = 0; entry < used; entry += WIDTH) {
        slots[slot(bucket(words, entry), words[entry + VALUE])] = entry + 1;
      }
    }
    return made;
  }
}
