package io.gridfold.sim.check;

import static io.gridfold.sim.check.Horizons.DELETED;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Checks one dataset's answers once a run is over. At any cut, a batch counts from some time on:
 * the highest horizon since the last cut that stored it. An acknowledgement names such a cut, and a
 * write in doubt leaves a choice. The oracle looks for choices whose scan equals the answer.
 */
final class Oracle {
  /** An answer with more open choices than this is checked only for the batches that it shows. */
  private static final int MAX_CHOICES = 4096;

  /** The times from which a batch may count in an answer. */
  private record Choice(Batch batch, long[] fromMillis) {}

  private final Dataset dataset;
  private final Horizons horizons;
  private final List<Observation> byCut;

  Oracle(Dataset dataset) {
    this.dataset = dataset;
    horizons = dataset.horizons();
    byCut =
        dataset.observations.stream().sorted(Comparator.comparingLong(Observation::cut)).toList();
  }

  /** Throws at the first wrong answer. Returns how many answers were found equal to a scan. */
  int check() {
    for (Observation seen : byCut) {
      seen.shown().stream().forEach(id -> checkAllowed(id, seen).shownAt.add(seen.cut()));
    }
    int exact = 0;
    for (int i = 0; i < byCut.size(); i++) {
      exact += checkAgainstScan(i) ? 1 : 0;
    }
    return exact;
  }

  private Batch checkAllowed(int id, Observation seen) {
    if (id >= dataset.batches.size()) {
      throw Invariant.P3_EXACT.broken(seen + " shows batch " + id + ", which does not exist");
    }
    Batch batch = dataset.batches.get(id);
    long[] starts = starts(batch, seen.cut());
    if (starts[0] > batch.marker.timeMillis()) {
      throw whyAbsent(batch, seen.cut(), starts[0])
          .broken(seen + " shows " + batch + "; " + horizons);
    }
    return batch;
  }

  private Invariant whyAbsent(Batch batch, long cut, long fromMillis) {
    List<Attempt> writes = batch.attempts.stream().filter(write -> !write.refused).toList();
    if (writes.isEmpty()) {
      return Invariant.REFUSED_STORES_NOTHING;
    }
    if (writes.stream().allMatch(write -> write.earliestCut > cut)) {
      return Invariant.COUNTS_FROM_ITS_CUT;
    }
    return fromMillis == DELETED ? Invariant.DELETED_STAYS_DELETED : Invariant.RETENTION_IS_KEPT;
  }

  /** The time from which the acknowledgements make this batch count at a cut. */
  private long promisedFrom(Batch batch, long cut) {
    long from = DELETED;
    for (Attempt write : batch.attempts) {
      if (write.cut <= cut) {
        from = Math.min(from, horizons.keptSince(write.cut, cut));
      }
    }
    return from;
  }

  /** Every time from which this batch may count at a cut, the earliest first. */
  private long[] starts(Batch batch, long cut) {
    long promised = promisedFrom(batch, cut);
    var starts = new ArrayList<>(List.of(promised));
    for (Attempt write : batch.attempts) {
      if (!write.refused && cut < write.cut) {
        horizons
            .turningPoints(write.earliestCut, cut)
            .map(storedAt -> horizons.keptSince(storedAt, cut))
            .filter(from -> from < promised)
            .forEach(starts::add);
      }
    }
    return starts.size() == 1
        ? new long[] {promised}
        : starts.stream().mapToLong(from -> from).sorted().toArray();
  }

  /** The invariant that this batch's marker would break by not being at this cut, if any. */
  private @Nullable Invariant requires(Batch batch, long cut) {
    if (promisedFrom(batch, cut) <= batch.marker.timeMillis()) {
      return Invariant.P2_READS_SEE_WRITES;
    }
    Long shown = batch.shownAt.floor(cut);
    if (shown == null || horizons.keptSince(shown, cut) > batch.marker.timeMillis()) {
      return null;
    }
    return shown == cut ? Invariant.EQUAL_CUTS_EQUAL_ANSWERS : Invariant.P1_NOTHING_LOST;
  }

  /** Whether the next answer that witnesses this batch proves that its marker was not there. */
  private boolean isAbsent(Batch batch, int position) {
    long cut = byCut.get(position).cut();
    for (Observation later : byCut.subList(position, byCut.size())) {
      if (batch.id < later.witnessed()) {
        return !later.shown().get(batch.id)
            && horizons.keptSince(cut, later.cut()) <= batch.marker.timeMillis();
      }
    }
    return false;
  }

  private boolean checkAgainstScan(int position) {
    Observation seen = byCut.get(position);
    var certain = new BitSet();
    var open = new ArrayList<Choice>();
    double combinations = 1;
    for (Batch batch : dataset.batches) {
      long[] starts = startsIn(batch, position);
      include(batch, starts[starts.length - 1], certain);
      if (starts.length > 1) {
        open.add(new Choice(batch, starts));
        combinations *= starts.length;
      }
    }
    if (combinations > MAX_CHOICES) {
      return false;
    }
    Optional<AssertionError> difference = search(seen, certain, open);
    if (difference.isPresent()) {
      throw difference.get();
    }
    return true;
  }

  /** The starts that agree with the markers, one for each way in which they fill this answer. */
  private long[] startsIn(Batch batch, int position) {
    Observation seen = byCut.get(position);
    Invariant required = requires(batch, seen.cut());
    if (required != null && batch.id < seen.witnessed() && !seen.shown().get(batch.id)) {
      throw required.broken(
          seen + " lacks " + batch + ", shown at cuts " + batch.shownAt + "; " + horizons);
    }
    long[] starts = starts(batch, seen.cut());
    if (starts.length == 1) {
      return starts;
    }
    boolean absent = required == null && isAbsent(batch, position);
    var byRowsLeftOut = new TreeMap<Long, Long>();
    for (long from : starts) {
      if (from <= batch.marker.timeMillis() ? !absent : required == null) {
        long leftOut =
            Arrays.stream(batch.readings)
                .mapToObj(dataset.readings::get)
                .filter(reading -> reading.timeMillis() < from && seen.covers(reading))
                .count();
        byRowsLeftOut.putIfAbsent(leftOut, from);
      }
    }
    return byRowsLeftOut.values().stream().mapToLong(from -> from).toArray();
  }

  /** How the answer differs from the fullest choice, unless it equals some choice. */
  private Optional<AssertionError> search(Observation seen, BitSet readings, List<Choice> open) {
    if (open.isEmpty()) {
      return seen.differenceFrom(readings.stream().mapToObj(dataset.readings::get));
    }
    Optional<AssertionError> first = Optional.empty();
    for (long from : open.getFirst().fromMillis) {
      var chosen = (BitSet) readings.clone();
      include(open.getFirst().batch, from, chosen);
      Optional<AssertionError> difference = search(seen, chosen, open.subList(1, open.size()));
      if (difference.isEmpty()) {
        return difference;
      }
      first = first.or(() -> difference);
    }
    return first;
  }

  private void include(Batch batch, long fromMillis, BitSet readings) {
    for (int position : batch.readings) {
      if (dataset.readings.get(position).timeMillis() >= fromMillis) {
        readings.set(position);
      }
    }
  }
}
