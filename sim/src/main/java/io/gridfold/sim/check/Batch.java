package io.gridfold.sim.check;

import io.gridfold.reading.Rows;
import io.gridfold.reading.RowsBuilder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.TreeSet;

/** The readings of one write, which a client may send many times. The world owns it. */
public final class Batch {
  final int id;

  /** As late as any of the readings, so that it is the last to expire. */
  final Reading marker;

  /** Positions in the dataset's list of distinct readings, the marker's among them. */
  final int[] readings;

  final List<Attempt> attempts = new ArrayList<>();

  /** Cuts at which an answer showed this batch. */
  final TreeSet<Long> shownAt = new TreeSet<>();

  private final Dataset dataset;

  Batch(Dataset dataset, int id, Reading marker, int[] readings) {
    this.dataset = dataset;
    this.id = id;
    this.marker = marker;
    this.readings = readings;
  }

  public Dataset dataset() {
    return dataset;
  }

  public Rows rows() {
    var rows = new RowsBuilder(readings.length);
    for (int position : readings) {
      Reading row = dataset.readings.get(position);
      rows.add(row.sensor(), row.timeMillis(), row.latE7(), row.lonE7(), row.valueE6());
    }
    return rows.build();
  }

  /** Records that the batch is being sent. */
  public Attempt send(long floorCut) {
    attempts.add(new Attempt(floorCut));
    return attempts.getLast();
  }

  /** Checks a reply's count of expired rows. */
  public void checkExpired(long cut, int expired) {
    long horizon = dataset.horizons().at(cut);
    long before =
        Arrays.stream(readings)
            .filter(row -> dataset.readings.get(row).timeMillis() < horizon)
            .count();
    if (horizon == Horizons.DELETED || expired != before) {
      throw Invariant.RETENTION_IS_KEPT.broken(
          this
              + " has "
              + before
              + " rows before "
              + horizon
              + ", but "
              + expired
              + " were called expired at cut "
              + cut);
    }
  }

  public String name() {
    return dataset + " batch " + id;
  }

  @Override
  public String toString() {
    return name() + " " + attempts;
  }
}
