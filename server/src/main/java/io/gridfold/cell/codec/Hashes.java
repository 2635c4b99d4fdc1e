package io.gridfold.cell.codec;

import io.gridfold.env.SecretHash;
import io.gridfold.reading.Rows;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Hashes of sensors and readings. They only say where to look: equality is always decided on the
 * fields. Segments are ordered by them, so they are part of the file format. Anyone can work out
 * readings that share one, so a table in memory takes the secret ones.
 */
public final class Hashes {
  private static final VarHandle WORD =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long GOLDEN = 0x9E3779B97F4A7C15L;

  private Hashes() {}

  public static int sensor(byte[] bytes, int from, int length) {
    long hash = length;
    long last = 0;
    if (length >= Long.BYTES) {
      int lastAt = from + length - Long.BYTES;
      // Written out, since a loop takes longer to enter than a usual sensor takes to hash.
      hash = length > 8 ? mix(hash, word(bytes, from)) : hash;
      hash = length > 16 ? mix(hash, word(bytes, from + 8)) : hash;
      for (int at = from + 16; at < lastAt; at += Long.BYTES) {
        hash = mix(hash, word(bytes, at));
      }
      last = word(bytes, lastAt);
    } else {
      for (int at = from; at < from + length; at++) {
        last = last << 8 | (bytes[at] & 0xFF);
      }
    }
    return finish(mix(hash, last));
  }

  public static int sensor(Rows rows, int row) {
    return sensor(rows.sensorBytes(), rows.sensorOffsets()[row], rows.sensorLength(row));
  }

  public static int reading(int sensorHash, long timeMillis, long place, long valueE6) {
    return finish(mix(mix(mix((long) sensorHash << 32, timeMillis), place), valueE6));
  }

  public static int reading(int sensorHash, Rows rows, int row) {
    long place = Pairs.of(rows.lonE7()[row], rows.latE7()[row]);
    return reading(sensorHash, rows.timeMillis()[row], place, rows.valueE6()[row]);
  }

  public static int secretSensor(byte[] bytes, int from, int length) {
    return SecretHash.finish(sensorTerms(bytes, from, length));
  }

  public static int secretReading(Rows rows, int row) {
    return SecretHash.finish(
        SecretHash.term(0, rows.timeMillis()[row])
            + SecretHash.term(1, Pairs.of(rows.lonE7()[row], rows.latE7()[row]))
            + SecretHash.term(2, rows.valueE6()[row])
            + sensorTerms(rows.sensorBytes(), rows.sensorOffsets()[row], rows.sensorLength(row)));
  }

  private static long sensorTerms(byte[] bytes, int from, int length) {
    long sum = SecretHash.term(3, length);
    long last = 0;
    if (length >= Long.BYTES) {
      int lastAt = from + length - Long.BYTES;
      sum += length > 8 ? SecretHash.term(5, word(bytes, from)) : 0;
      sum += length > 16 ? SecretHash.term(6, word(bytes, from + 8)) : 0;
      for (int at = from + 16, place = 7; at < lastAt; at += Long.BYTES) {
        sum += SecretHash.term(place++, word(bytes, at));
      }
      last = word(bytes, lastAt);
    } else {
      for (int at = from; at < from + length; at++) {
        last = last << 8 | (bytes[at] & 0xFF);
      }
    }
    return sum + SecretHash.term(4, last);
  }

  public static long word(byte[] bytes, int at) {
    return (long) WORD.get(bytes, at);
  }

  private static long mix(long hash, long word) {
    long product = (hash ^ word) * GOLDEN;
    return product ^ (product >>> 29);
  }

  private static int finish(long hash) {
    return (int) ((hash * GOLDEN) >>> 32);
  }
}
