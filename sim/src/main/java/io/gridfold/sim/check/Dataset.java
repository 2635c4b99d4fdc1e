package io.gridfold.sim.check;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Everything that clients have sent to one dataset and learnt of it. The world owns it. */
public final class Dataset {
  final List<Reading> readings = new ArrayList<>();
  final List<Batch> batches = new ArrayList<>();
  final List<Attempt> deletions = new ArrayList<>();
  final List<Observation> observations = new ArrayList<>();
  private final Horizons horizons = new Horizons();
  private final Set<Long> retentionsAsked = new HashSet<>(Set.of(0L));
  private final Map<Reading, Integer> positions = new HashMap<>();
  private final int index;
  private final String name;

  Dataset(int index, String name) {
    this.index = index;
    this.name = name;
  }

  public String name() {
    return name;
  }

  public int batchCount() {
    return batches.size();
  }

  /** Every distinct reading that has been put in a batch, markers included. */
  public List<Reading> readings() {
    return Collections.unmodifiableList(readings);
  }

  /** Makes a batch of these readings, none of them on the markers' latitude, and a marker. */
  public Batch newBatch(List<Reading> rows) {
    long latestMillis = rows.stream().mapToLong(Reading::timeMillis).max().orElseThrow();
    return newBatch(rows, Markers.of(index, batches.size(), latestMillis));
  }

  /** The same, but the marker lies on the first reading, where no witness finds it. */
  public Batch newUnwitnessedBatch(List<Reading> rows) {
    long latestMillis = rows.stream().mapToLong(Reading::timeMillis).max().orElseThrow();
    String sensor = Markers.of(index, batches.size(), latestMillis).sensor();
    Reading at = rows.getFirst();
    return newBatch(rows, new Reading(sensor, latestMillis, at.latE7(), at.lonE7(), 0));
  }

  private Batch newBatch(List<Reading> rows, Reading marker) {
    int[] held = Stream.concat(rows.stream(), Stream.of(marker)).mapToInt(this::intern).toArray();
    batches.add(new Batch(this, batches.size(), marker, held));
    return batches.getLast();
  }

  private int intern(Reading reading) {
    return positions.computeIfAbsent(
        reading,
        _ -> {
          readings.add(reading);
          return readings.size() - 1;
        });
  }

  /** Records that a deletion is being sent. */
  public Attempt delete(long floorCut) {
    deletions.add(new Attempt(floorCut));
    return deletions.getLast();
  }

  /** Records that a retention is being sent. */
  public void retain(long retentionMillis) {
    retentionsAsked.add(retentionMillis);
  }

  public boolean wasAskedToRetain(long retentionMillis) {
    return retentionsAsked.contains(retentionMillis);
  }

  public Horizons horizons() {
    return horizons;
  }

  public List<Batch> batches() {
    return Collections.unmodifiableList(batches);
  }

  /** Checks that the ledger deleted this dataset when clients asked it to, and only then. */
  void checkDeletions() {
    for (Attempt deletion : deletions) {
      if (deletion.isAcknowledged() && horizons.at(deletion.cut) != Horizons.DELETED) {
        throw Invariant.DELETED_STAYS_DELETED.broken(name + " outlived a deletion " + deletion);
      }
    }
    horizons
        .deletionCuts()
        .forEach(cut -> {
          if (!mayBeDeletedIn(cut - 1, cut)) {
            throw Invariant.P1_NOTHING_LOST.broken(
                name + " was deleted at cut " + cut + " by none of " + deletions);
          }
        });
  }

  public void observe(Observation observation) {
    observations.add(observation);
  }

  boolean mayBeDeletedIn(long afterCut, long throughCut) {
    return !deletions.isEmpty()
        && deletions.stream().anyMatch(deletion -> deletion.mayLieIn(afterCut, throughCut));
  }

  @Override
  public String toString() {
    return name;
  }
}
