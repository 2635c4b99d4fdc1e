package io.gridfold.hot.head;

import io.gridfold.reading.Box;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Tells from a few rows whether a feed comes roughly in order of time, and from when. */
public final class FeedOrder {
  /** Of so many rows in no order, about eight would ascend. */
  public static final int SAMPLES = 31;

  private FeedOrder() {}

  /**
   * Takes times in their order of arrival. Returns those from a little before the feed's beginning
   * until its latest, or null unless about half of them ascend, give or take the usual disorder.
   */
  public static @Nullable Box of(long[] times) {
    int[] lengths = new int[times.length];
    int[] previous = new int[times.length];
    long[] latest = times.clone();
    int best = 0;
    for (int next = 0; next < times.length; next++) {
      lengths[next] = 1;
      for (int i = 0; i < next; i++) {
        if (lengths[i] + 1 >= lengths[next]
            && times[next] >= latest[i] - RecentRows.DISORDER_MILLIS) {
          lengths[next] = lengths[i] + 1;
          previous[next] = i;
          latest[next] = Math.max(times[next], latest[i]);
        }
      }
      best = lengths[next] >= lengths[best] ? next : best;
    }
    if (lengths[best] < times.length / 2) {
      return null;
    }
    long[] feed = new long[lengths[best]];
    for (int i = 0, at = best; i < feed.length; i++, at = previous[at]) {
      feed[i] = times[at];
    }
    Arrays.sort(feed);
    // The first and the last two may be stragglers.
    long fromMillis = feed[2] - (feed[feed.length / 2] - feed[2]) / 2;
    return Box.ALL.during(fromMillis, feed[feed.length - 3] + 1);
  }
}
