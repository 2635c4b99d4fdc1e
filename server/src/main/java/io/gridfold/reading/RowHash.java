package io.gridfold.reading;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** 64 bits of all that tells one reading from another, which its tags do not. */
public final class RowHash {
  private static final VarHandle WORD =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private RowHash() {}

  public static long of(Rows rows, int row) {
    long hash =
        mix(mix(mix(0, rows.sensorLength(row)), rows.timeMillis()[row]), rows.valueE6()[row]);
    hash = mix(hash, (long) rows.lonE7()[row] << 32 | Integer.toUnsignedLong(rows.latE7()[row]));
    int at = rows.sensorOffsets()[row];
    int end = rows.sensorOffsets()[row + 1];
    for (; at + Long.BYTES <= end; at += Long.BYTES) {
      hash = mix(hash, (long) WORD.get(rows.sensorBytes(), at));
    }
    long last = 0;
    for (; at < end; at++) {
      last = last << 8 | Byte.toUnsignedLong(rows.sensorBytes()[at]);
    }
    return mix(hash, last);
  }

  private static long mix(long hash, long word) {
    long mixed = (hash ^ word) * 0x9E3779B97F4A7C15L;
    mixed = (mixed ^ (mixed >>> 32)) * 0xD1342543DE82EF95L;
    return mixed ^ (mixed >>> 29);
  }
}
