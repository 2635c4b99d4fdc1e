package io.gridfold.cell;

import io.gridfold.cell.codec.Hashes;
import io.gridfold.cell.codec.Planes;
import io.gridfold.env.Turn;
import io.gridfold.reading.Rows;
import io.gridfold.reading.SensorSet;
import java.util.BitSet;
import java.util.function.IntToLongFunction;

/**
 * Finds a file's codes for some sensors without reading its other ids, and tells in which of its 64
 * <b>zones</b> their rows lie. One thread uses it.
 *
 * <p>Its words hold ints, the low half first: where each bucket's entries begin, and where the last
 * end; and then the entries. A bucket is the top bits of an id's hash. An entry is the hash shifted
 * left over the id's code. A word for each code may follow, with a bit for each zone that has it.
 */
public final class SensorIndex {
  public static final int ZONES = Long.SIZE;

  /** Zones then take half a byte a row at most. */
  private static final int LEAST_ROWS_AN_ID = 16;

  private static final int IDS_A_BUCKET = 16;

  private final int ids;
  private final IntToLongFunction words;

  /** It reads an index of so many ids, whose codes count from 0. */
  public SensorIndex(int ids, IntToLongFunction words) {
    this.ids = ids;
    this.words = words;
  }

  public static boolean areZonesWorthIt(long rows, int ids) {
    return rows >= (long) LEAST_ROWS_AN_ID * ids;
  }

  /** How many words it has before its zones. */
  public static int words(int ids) {
    return (buckets(ids) + 1 + ids + 1) / 2;
  }

  private static int buckets(int ids) {
    return Integer.highestOneBit(Math.max(1, ids / IDS_A_BUCKET));
  }

  private static int bucket(int hash, int ids) {
    return (int) ((Integer.toUnsignedLong(hash) * buckets(ids)) >>> Integer.SIZE);
  }

  public static int hash(byte[] text, int from, int length) {
    return Hashes.sensor(text, from, length);
  }

  /** Those words, given each code's {@link #hash}. Ids that collide cost it no time. */
  public static long[] of(int[] hashes) {
    int ids = hashes.length;
    int[] next = new int[buckets(ids) + 1];
    for (int hash : hashes) {
      next[bucket(hash, ids) + 1]++;
    }
    long[] made = new long[words(ids)];
    for (int bucket = 1; bucket < next.length; bucket++) {
      next[bucket] += next[bucket - 1];
      put(made, bucket, next[bucket]);
    }
    for (int code = 0; code < ids; code++) {
      int at = next.length + next[bucket(hashes[code], ids)]++;
      put(made, at, hashes[code] << Planes.bits(ids) | code);
      if (code % Sensors.BATCH == 0) {
        Turn.giveWay();
      }
    }
    return made;
  }

  private static void put(long[] words, int at, int number) {
    words[at >> 1] |= Integer.toUnsignedLong(number) << (Integer.SIZE * (at & 1));
  }

  private int get(int at) {
    return (int) (words.applyAsLong(at >> 1) >>> (Integer.SIZE * (at & 1)));
  }

  public BitSet codesOf(SensorSet sensors, UnpackedRows.Ids names) {
    if (ids < sensors.size()) {
      return search(sensors, ids, names);
    }
    var codes = new BitSet();
    byte[] id = new byte[Rows.MAX_SENSOR_BYTES];
    int[] offsets = sensors.offsets();
    int bits = Planes.bits(ids);
    for (int i = 0; i < sensors.size(); i++) {
      Turn.giveWay();
      int hash = hash(sensors.text(), offsets[i], offsets[i + 1] - offsets[i]);
      for (int at = get(bucket(hash, ids)), end = get(bucket(hash, ids) + 1); at < end; at++) {
        int code = get(buckets(ids) + 1 + at) ^ (hash << bits);
        if (code >>> bits == 0 && sensors.contains(id, 0, names.read(code, id, 0))) {
          codes.set(code);
        }
      }
    }
    return codes;
  }

  /** The same with no index, by reading all of so many ids. */
  public static BitSet search(SensorSet sensors, int ids, UnpackedRows.Ids names) {
    var codes = new BitSet();
    byte[] id = new byte[Rows.MAX_SENSOR_BYTES];
    for (int code = 0; code < ids; code++) {
      if (sensors.contains(id, 0, names.read(code, id, 0))) {
        codes.set(code);
      }
      if (code % Sensors.BATCH == 0) {
        Turn.giveWay();
      }
    }
    return codes;
  }

  /** The zones that have some codes' rows, as a mask, if it has zones. */
  public long zonesOf(BitSet codes) {
    return codes.stream()
        .mapToLong(code -> words.applyAsLong(words(ids) + code))
        .reduce(0, (some, more) -> some | more);
  }
}
