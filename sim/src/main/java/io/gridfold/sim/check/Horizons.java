package io.gridfold.sim.check;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.LongStream;

/** A dataset's horizon at every cut, as the ledger had it. The world owns it. */
public final class Horizons {
  /** The horizon of a deleted dataset, which keeps no reading. */
  public static final long DELETED = Long.MAX_VALUE;

  private final NavigableMap<Long, Long> millisByCut = new TreeMap<>();

  Horizons() {}

  /** Records the horizon from a cut on. Cuts come in order. */
  public void move(long cut, long horizonMillis) {
    if (horizonMillis != at(cut)) {
      millisByCut.put(cut, horizonMillis);
    }
  }

  long at(long cut) {
    Map.Entry<Long, Long> last = millisByCut.floorEntry(cut);
    return last == null ? 0 : last.getValue();
  }

  /** The earliest time that is left, at a later cut, of the readings that one cut stored. */
  long keptSince(long storedAt, long cut) {
    long highest = at(storedAt);
    if (millisByCut.higherKey(storedAt) != null) {
      for (long millis : millisByCut.subMap(storedAt, false, cut, true).values()) {
        highest = Math.max(highest, millis);
      }
    }
    return highest;
  }

  /** A range's first cut, and those in it that moved the horizon. Both ends are included. */
  LongStream turningPoints(long firstCut, long lastCut) {
    return firstCut > lastCut
        ? LongStream.empty()
        : LongStream.concat(
            LongStream.of(firstCut),
            millisByCut.subMap(firstCut, false, lastCut, true).keySet().stream()
                .mapToLong(cut -> cut));
  }

  LongStream deletionCuts() {
    return millisByCut.keySet().stream().mapToLong(cut -> cut).filter(cut -> at(cut) == DELETED);
  }

  @Override
  public String toString() {
    return "horizons " + millisByCut;
  }
}
