package io.gridfold.sim.check;

import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;

/** A dataset's horizon at the cuts where a catalog showed it, and so its bounds at the others. */
final class Horizons {
  private final Dataset dataset;
  private final TreeMap<Long, Long> millisByCut = new TreeMap<>();
  private long shortestRetentionMillis = Long.MAX_VALUE;

  Horizons(Dataset dataset) {
    this.dataset = dataset;
  }

  void allow(long retentionMillis) {
    if (retentionMillis > 0) {
      shortestRetentionMillis = Math.min(shortestRetentionMillis, retentionMillis);
    }
  }

  /** Records a horizon, given the latest time that any node's clock has shown. */
  void see(long cut, long horizonMillis, long latestClockMillis) {
    String what = dataset + " has horizon " + horizonMillis + " at cut " + cut;
    if (horizonMillis > Math.max(0, latestClockMillis - shortestRetentionMillis)) {
      throw Invariant.RETENTION_IS_KEPT.broken(what + ", which no retention allows");
    }
    if (millisByCut.getOrDefault(cut, horizonMillis) != horizonMillis) {
      throw Invariant.EQUAL_CUTS_EQUAL_ANSWERS.broken(what + ", and " + millisByCut.get(cut));
    }
    if (horizonMillis < lowest(cut) || horizonMillis > highest(cut)) {
      throw Invariant.RETENTION_IS_KEPT.broken(what + ", out of order with " + millisByCut);
    }
    millisByCut.put(cut, horizonMillis);
  }

  long lowest(long cut) {
    Map.Entry<Long, Long> before = millisByCut.floorEntry(cut);
    return before == null || dataset.mayBeDeletedIn(before.getKey(), cut) ? 0 : before.getValue();
  }

  long highest(long cut) {
    if (shortestRetentionMillis == Long.MAX_VALUE) {
      return 0;
    }
    Map.Entry<Long, Long> after = millisByCut.ceilingEntry(cut);
    return after == null || dataset.mayBeDeletedIn(cut, after.getKey())
        ? Long.MAX_VALUE
        : after.getValue();
  }

  /** One horizon for each set of readings that may have expired at this cut. */
  long[] candidates(long cut) {
    long lowest = lowest(cut);
    long highest = highest(cut);
    if (lowest == highest) {
      return new long[] {lowest};
    }
    LongStream between =
        dataset.readings.stream()
            .mapToLong(reading -> reading.timeMillis() + 1)
            .filter(millis -> millis > lowest && millis <= highest);
    return LongStream.concat(LongStream.of(lowest), between).sorted().distinct().toArray();
  }
}
