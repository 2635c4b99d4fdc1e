package io.gridfold.chaos.check;

import io.gridfold.chaos.history.Tally;
import java.util.BitSet;
import java.util.List;

/**
 * Searches for the sets of whole batches, among those in doubt at a cut, that give an answer
 * exactly. Counts prune the search, so "none of them" and "all of them" cost one pass.
 */
final class Explanation {
  private static final int MAX_STEPS = 2_000_000;

  private final List<Probe> probes;
  private final boolean fingerprints;
  private final Tally[] certain;
  private final List<Tally[]> doubtful;
  private final long[] missing;
  private final long[][] available;
  private final BitSet chosen = new BitSet();
  private final BitSet inEvery = new BitSet();
  private final BitSet inSome = new BitSet();

  /** What the chosen batches leave of the sums, all added up modulo 2^64: a quick first test. */
  private long missingSum;

  private boolean found;
  private int steps;

  /** Each array of tallies has one for each probe. */
  Explanation(List<Probe> probes, boolean fingerprints, Tally[] certain, List<Tally[]> doubtful) {
    this.probes = probes;
    this.fingerprints = fingerprints;
    this.certain = certain;
    this.doubtful = doubtful;
    missing = new long[probes.size()];
    available = new long[doubtful.size() + 1][probes.size()];
    for (int p = 0; p < probes.size(); p++) {
      missing[p] = probes.get(p).got().count() - certain[p].count();
      missingSum += probes.get(p).got().sumE6().longValue() - certain[p].wrappedSum();
      for (int d = doubtful.size() - 1; d >= 0; d--) {
        available[d][p] = available[d + 1][p] + doubtful.get(d)[p].count();
      }
    }
    inEvery.set(0, doubtful.size());
    search(0);
  }

  boolean found() {
    return found;
  }

  /** Whether every set was tried. If not, the answer is neither explained nor refuted. */
  boolean complete() {
    return steps <= MAX_STEPS;
  }

  boolean surelyPresent(int batch) {
    return inEvery.get(batch);
  }

  boolean surelyAbsent(int batch) {
    return !inSome.get(batch);
  }

  private void search(int next) {
    if (++steps > MAX_STEPS) {
      return;
    }
    for (int p = 0; p < missing.length; p++) {
      if (missing[p] < 0 || missing[p] > available[next][p]) {
        return;
      }
    }
    if (next == doubtful.size()) {
      if (missingSum == 0 && matches()) {
        found = true;
        inEvery.and(chosen);
        inSome.or(chosen);
      }
      return;
    }
    search(next + 1);
    choose(next, true);
    search(next + 1);
    choose(next, false);
  }

  private void choose(int batch, boolean present) {
    chosen.set(batch, present);
    for (int p = 0; p < missing.length; p++) {
      Tally share = doubtful.get(batch)[p];
      missing[p] += present ? -share.count() : share.count();
      missingSum += present ? -share.wrappedSum() : share.wrappedSum();
    }
  }

  private boolean matches() {
    for (int p = 0; p < probes.size(); p++) {
      Tally sum = new Tally();
      sum.add(certain[p]);
      for (int d = chosen.nextSetBit(0); d >= 0; d = chosen.nextSetBit(d + 1)) {
        sum.add(doubtful.get(d)[p]);
      }
      if (!sum.summary(fingerprints).equals(probes.get(p).got())) {
        return false;
      }
    }
    return true;
  }
}
