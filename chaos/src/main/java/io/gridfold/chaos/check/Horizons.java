package io.gridfold.chaos.check;

import static io.gridfold.chaos.history.Promise.RETENTION_HAPPENS_AT_A_CUT;

import io.gridfold.chaos.history.Event.Listing;
import io.gridfold.chaos.history.Event.Retain;
import io.gridfold.chaos.history.Event.Start;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Where retention had cut one dataset off, at the cuts of the listings. */
final class Horizons {
  private final NavigableMap<Long, Long> byCut = new TreeMap<>();
  private final boolean everRetained;

  /** The listings must have succeeded, and come in the order of their cuts. */
  Horizons(
      String dataset, List<Listing> listings, List<Retain> retains, Start start, Verdict verdict) {
    everRetained = !retains.isEmpty();
    for (Listing listing : listings) {
      Long horizonMs = listing.horizonsMs().get(dataset);
      if (horizonMs == null) {
        continue;
      }
      long cut = listing.call().cut();
      long endMicros = listing.call().endMicros();
      long latestNowMs = start.startedMs() + endMicros / 1_000 + start.skewMs();
      long allowedMs =
          retains.stream()
              .filter(retain -> retain.retentionMs() > 0 && retain.call().startMicros() < endMicros)
              .mapToLong(retain -> latestNowMs - retain.retentionMs())
              .max()
              .orElse(0);
      long earlierMs = atLeast(cut);
      verdict.check(
          RETENTION_HAPPENS_AT_A_CUT,
          horizonMs <= allowedMs
              && (byCut.containsKey(cut) ? horizonMs == earlierMs : horizonMs >= earlierMs),
          () ->
              "%s: the horizon was %d and may be %d at most, but %s"
                  .formatted(dataset, earlierMs, allowedMs, listing));
      byCut.put(cut, horizonMs);
    }
  }

  long atLeast(long cut) {
    Map.Entry<Long, Long> before = byCut.floorEntry(cut);
    return before == null ? 0 : before.getValue();
  }

  long atMost(long cut) {
    Map.Entry<Long, Long> after = byCut.ceilingEntry(cut);
    return after != null ? after.getValue() : everRetained ? Long.MAX_VALUE : 0;
  }
}
