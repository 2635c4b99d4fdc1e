package io.gridfold.bench.load;

import java.util.concurrent.ThreadLocalRandom;

/**
 * Picks readings to send again, from requests that were acknowledged lately. Those are in the store
 * already, so a repeat must change no answer. Any thread may use it.
 */
final class Repeats {
  private static final int REMEMBERED_REQUESTS = 1 << 13;

  private final double share;
  private final long[] firstSlots = new long[REMEMBERED_REQUESTS];
  private final int[] slotCounts = new int[REMEMBERED_REQUESTS];
  private long requests;

  /** Picks {@code share} repeats for each new reading. */
  Repeats(double share) {
    this.share = share;
  }

  synchronized void acknowledged(long firstSlot, int slots) {
    int at = (int) (requests++ % REMEMBERED_REQUESTS);
    firstSlots[at] = firstSlot;
    slotCounts[at] = slots;
  }

  synchronized long[] pick(int newSlots) {
    var random = ThreadLocalRandom.current();
    var slots = new long[requests == 0 ? 0 : (int) (newSlots * share + random.nextDouble())];
    for (int i = 0; i < slots.length; i++) {
      int at = (int) random.nextLong(Math.min(requests, REMEMBERED_REQUESTS));
      slots[i] = firstSlots[at] + random.nextInt(slotCounts[at]);
    }
    return slots;
  }
}
