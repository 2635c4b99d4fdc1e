package io.gridfold.cell.repeat;

import io.gridfold.cell.BloomFilter;
import io.gridfold.cell.Sensors;
import io.gridfold.cell.codec.Hashes;
import io.gridfold.reading.Rows;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A filter of the sensors in a slab's files. A sensor that sends what it stored during an outage
 * has no row in the slabs of that time, so its rows need not be sought there. The filter is begun
 * only once seeking has cost more than making it does, and grows a little with each call, since the
 * tile's writer waits for it. Any thread may call it.
 */
public final class SensorFilter {
  /** Seeking a row in a slab costs as much as adding so many sensors. */
  private static final int SENSORS_A_SEARCH = 4;

  /** A call adds so many batches of sensors more than its rows pay for. */
  private static final int BATCHES_A_CALL = 32;

  /** Gives the {@link Hashes#sensor} of each of a range of codes. */
  public interface IdHashes {
    int[] of(int firstCode, int endCode);
  }

  private volatile @Nullable BloomFilter filter;
  private volatile long askedRows;

  /** The filter has the sensors before one code, and room for those before another. */
  private int endCode;

  private int room;

  public long bytes() {
    return filter instanceof BloomFilter known ? known.bytes() : 0;
  }

  /** Call it now and then. It drops a filter that has not paid since the last call. */
  public void age(int sensors) {
    if (!pays(sensors)) {
      filter = null;
    }
    askedRows = 0;
  }

  private boolean pays(int sensors) {
    return SENSORS_A_SEARCH * askedRows > sensors;
  }

  /**
   * Flags those of the first so many chosen rows whose sensor is certainly none of so many. A code
   * must mean the same sensor in every call.
   */
  public synchronized boolean[] strangers(
      Rows rows, int[] chosen, int count, int sensors, IdHashes ids) {
    boolean[] strange = new boolean[count];
    askedRows += count;
    BloomFilter known = filter;
    if (known == null && (sensors == 0 || !pays(sensors))) {
      return strange;
    }
    if (known == null || sensors > room) {
      room = 1 + sensors + sensors / 4;
      endCode = 0;
      known = new BloomFilter(room);
      filter = known;
    }
    for (int batch = 0; endCode < sensors; batch++) {
      if (batch > BATCHES_A_CALL + SENSORS_A_SEARCH * count / Sensors.BATCH) {
        return strange;
      }
      int[] added = ids.of(endCode, Math.min(sensors, endCode + Sensors.BATCH));
      known.addAndFlag(
          added,
          IntStream.range(0, added.length).toArray(),
          added.length,
          new boolean[added.length]);
      endCode += added.length;
    }
    int[] hashes = new int[count];
    Arrays.setAll(hashes, i -> Hashes.sensor(rows, chosen[i]));
    int[] likely = IntStream.range(0, count).toArray();
    Arrays.fill(strange, true);
    for (int i = known.keepLikely(hashes, likely, count) - 1; i >= 0; i--) {
      strange[likely[i]] = false;
    }
    return strange;
  }
}
