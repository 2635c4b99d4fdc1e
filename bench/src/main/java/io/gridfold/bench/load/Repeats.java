package io.gridfold.bench.load;

import java.util.concurrent.ThreadLocalRandom;

/**
 * Picks readings to send again, from requests that were acknowledged lately. Those are in the store
 * already, so a repeat must change no answer. Any thread may use it.
 */
final class Repeats {
  private static final int MOST_REMEMBERED_REQUESTS = 1 << 13;

  private final double share;
  private final int runSlots;
  private final long[] firstSlots;
  private final int[] slotCounts;
  private long oldest;
  private long requests;

  /** Picks {@code share} repeats for each new reading, in whole runs of {@code runSlots}. */
  Repeats(double share, int runSlots, long rememberedRequests) {
    this.share = share;
    this.runSlots = runSlots;
    this.firstSlots = new long[Math.clamp(rememberedRequests, 1, MOST_REMEMBERED_REQUESTS)];
    this.slotCounts = new int[firstSlots.length];
  }

  synchronized void acknowledged(long firstSlot, int slots) {
    int at = place(requests++);
    firstSlots[at] = firstSlot;
    slotCounts[at] = slots;
    oldest = Math.max(oldest, requests - firstSlots.length);
  }

  /** First forgets the requests that ended before {@code leastSlot}. */
  synchronized long[] pick(int newSlots, long leastSlot) {
    while (oldest < requests && firstSlots[place(oldest)] + slotCounts[place(oldest)] < leastSlot) {
      oldest++;
    }
    var random = ThreadLocalRandom.current();
    int runs = oldest == requests ? 0 : (int) (newSlots * share / runSlots + random.nextDouble());
    var slots = new long[runs * runSlots];
    for (int run = 0; run < runs; run++) {
      int at = place(random.nextLong(oldest, requests));
      long first = firstSlots[at] + random.nextLong(slotCounts[at] / runSlots) * runSlots;
      for (int i = 0; i < runSlots; i++) {
        slots[run * runSlots + i] = first + i;
      }
    }
    return slots;
  }

  private int place(long request) {
    return (int) (request % firstSlots.length);
  }
}
