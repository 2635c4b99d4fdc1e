package io.gridfold.sim.check;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Checks one dataset's answers once a run is over. For each, it works out which batches must be at
 * the cut and which may be, and looks for a choice among the latter, and a horizon, whose scan
 * equals the answer. An answer with a witness leaves no choice of batches.
 */
final class Oracle {
  /** An answer with more open choices than this is checked only for the batches that it shows. */
  private static final int MAX_CHOICES = 4096;

  private final Dataset dataset;
  private final List<Observation> byCut;

  Oracle(Dataset dataset) {
    this.dataset = dataset;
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
    Invariant broken = forbids(batch, seen.cut());
    if (broken != null) {
      throw broken.broken(seen + " shows " + batch + "; deletions " + dataset.deletions);
    }
    if (batch.marker.timeMillis() < dataset.horizons.lowest(seen.cut())) {
      throw Invariant.RETENTION_IS_KEPT.broken(seen + " shows the expired " + batch);
    }
    return batch;
  }

  /** The invariant that this batch would break by being at this cut, if any. */
  private @Nullable Invariant forbids(Batch batch, long cut) {
    Invariant reason = Invariant.REFUSED_STORES_NOTHING;
    for (Attempt write : batch.attempts) {
      if (write.mayLieIn(-1, cut)) {
        if (dataset.deletions.stream().noneMatch(gone -> write.cut < gone.cut && gone.cut <= cut)) {
          return null;
        }
        reason = Invariant.DELETED_STAYS_DELETED;
      } else if (!write.refused && reason == Invariant.REFUSED_STORES_NOTHING) {
        reason = Invariant.EQUAL_CUTS_EQUAL_ANSWERS;
      }
    }
    return reason;
  }

  /** The invariant that this batch would break by not being at this cut, expiry aside, if any. */
  private @Nullable Invariant requires(Batch batch, long cut) {
    for (Attempt write : batch.attempts) {
      if (write.cut <= cut && !dataset.mayBeDeletedIn(write.cut, cut)) {
        return Invariant.P2_READS_SEE_WRITES;
      }
    }
    Long shown = batch.shownAt.floor(cut);
    if (shown == null || dataset.mayBeDeletedIn(shown, cut)) {
      return null;
    }
    return shown == cut ? Invariant.EQUAL_CUTS_EQUAL_ANSWERS : Invariant.P1_NOTHING_LOST;
  }

  /** Whether the next answer that witnesses this batch proves that it had not arrived yet. */
  private boolean arrivesLater(Batch batch, int position) {
    for (Observation later : byCut.subList(position, byCut.size())) {
      if (batch.id < later.witnessed()) {
        return !later.shown().get(batch.id)
            && !dataset.mayBeDeletedIn(byCut.get(position).cut(), later.cut())
            && batch.marker.timeMillis() >= dataset.horizons.highest(later.cut());
      }
    }
    return false;
  }

  private boolean checkAgainstScan(int position) {
    Observation seen = byCut.get(position);
    long cut = seen.cut();
    long leastHorizon = 0;
    long mostHorizon = dataset.horizons.highest(cut);
    var certain = new BitSet();
    var doubtful = new ArrayList<Batch>();
    for (Batch batch : dataset.batches) {
      Invariant required = requires(batch, cut);
      if (batch.id < seen.witnessed() && !seen.shown().get(batch.id)) {
        if (required != null && batch.marker.timeMillis() >= mostHorizon) {
          throw required.broken(seen + " lacks " + batch + ", shown at cuts " + batch.shownAt);
        } else if (required != null) {
          leastHorizon = Math.max(leastHorizon, batch.marker.timeMillis() + 1);
        }
      } else if (required != null) {
        include(batch, certain);
      } else if (forbids(batch, cut) == null
          && !arrivesLater(batch, position)
          && matters(batch, seen)) {
        doubtful.add(batch);
      }
    }
    long[] horizons = dataset.horizons.candidates(cut);
    if (Math.scalb((double) horizons.length, doubtful.size()) > MAX_CHOICES) {
      return false;
    }
    search(seen, certain, doubtful, horizons, leastHorizon);
    return true;
  }

  private void search(
      Observation seen, BitSet certain, List<Batch> doubtful, long[] horizons, long leastHorizon) {
    AssertionError first = null;
    for (int choice = 0; choice < 1 << doubtful.size(); choice++) {
      var chosen = (BitSet) certain.clone();
      BitSet.valueOf(new long[] {choice}).stream().forEach(i -> include(doubtful.get(i), chosen));
      for (long horizon : horizons) {
        if (horizon >= leastHorizon) {
          Stream<Reading> readings = chosen.stream().mapToObj(dataset.readings::get);
          Optional<AssertionError> difference =
              seen.differenceFrom(readings.filter(reading -> reading.timeMillis() >= horizon));
          if (difference.isEmpty()) {
            return;
          }
          first = first == null ? difference.get() : first;
        }
      }
    }
    throw first == null ? Invariant.RETENTION_IS_KEPT.broken(seen + " fits no horizon") : first;
  }

  private boolean matters(Batch batch, Observation seen) {
    for (int position : batch.readings) {
      if (seen.covers(dataset.readings.get(position))) {
        return true;
      }
    }
    return false;
  }

  private static void include(Batch batch, BitSet readings) {
    for (int position : batch.readings) {
      readings.set(position);
    }
  }
}
