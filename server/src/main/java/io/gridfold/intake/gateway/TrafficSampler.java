package io.gridfold.intake.gateway;

import io.gridfold.ledger.Context;
import io.gridfold.reading.Rows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/**
 * Keeps an even sample of the rows that this node takes, by which tiles are drawn. Owned by the
 * main loop.
 */
public final class TrafficSampler {
  /** Where and when some of a dataset's {@code rows} new rows lie. */
  public record Sample(int dataset, long rows, int[] lonE7, int[] latE7, long[] timeMillis) {}

  private final Context context;
  private final Map<Integer, Reservoir> reservoirs = new TreeMap<>();

  public TrafficSampler(Context context) {
    this.context = context;
  }

  void see(int dataset, Rows rows) {
    reservoirs
        .computeIfAbsent(
            dataset, _ -> new Reservoir(Math.clamp(1_024 / context.map().nodes().size(), 4, 64)))
        .see(rows, context.env().random());
  }

  /** The samples since the last call. */
  public List<Sample> take() {
    var samples = new ArrayList<Sample>();
    reservoirs.forEach((dataset, kept) -> {
      int size = (int) Math.min(kept.seen, kept.lonE7.length);
      samples.add(
          new Sample(
              dataset,
              kept.seen,
              Arrays.copyOf(kept.lonE7, size),
              Arrays.copyOf(kept.latE7, size),
              Arrays.copyOf(kept.timeMillis, size)));
    });
    reservoirs.clear();
    return samples;
  }

  private static final class Reservoir {
    final int[] lonE7;
    final int[] latE7;
    final long[] timeMillis;
    long seen;

    Reservoir(int size) {
      lonE7 = new int[size];
      latE7 = new int[size];
      timeMillis = new long[size];
    }

    /** Gives the new rows their share of the places, at a cost that follows that share. */
    void see(Rows rows, RandomGenerator random) {
      long before = seen;
      seen += rows.size();
      for (long place = before; place < Math.min(seen, lonE7.length); place++) {
        keep((int) place, rows, random);
      }
      if (before > 0 && seen > lonE7.length) {
        int first = random.nextInt(lonE7.length);
        int share = (int) ((double) lonE7.length * rows.size() / seen + random.nextDouble());
        for (int i = 0; i < share; i++) {
          keep((first + i) % lonE7.length, rows, random);
        }
      }
    }

    private void keep(int place, Rows rows, RandomGenerator random) {
      int row = random.nextInt(rows.size());
      lonE7[place] = rows.lonE7()[row];
      latE7[place] = rows.latE7()[row];
      timeMillis[place] = rows.timeMillis()[row];
    }
  }
}
