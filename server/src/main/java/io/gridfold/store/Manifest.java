package io.gridfold.store;

import io.gridfold.env.Checksums;
import io.gridfold.env.DamagedFileException;
import io.gridfold.env.Wire;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;

/** The segments that hold a tile's readings at a cut. Stored as {@link Wire} bytes and a CRC32C. */
record Manifest(long cut, List<Entry> segments) {
  /** A segment's file. */
  record Entry(long number, long bytes, int crc32c) {
    String name() {
      return name(number);
    }

    static String name(long number) {
      return number + ".segment";
    }
  }

  byte[] encode() {
    byte[] body = Wire.encode(this);
    return ByteBuffer.allocate(body.length + Integer.BYTES)
        .put(body)
        .putInt(Checksums.crc32c(body))
        .array();
  }

  static Manifest decode(String path, byte[] bytes) {
    byte[] body = Arrays.copyOf(bytes, Math.max(0, bytes.length - Integer.BYTES));
    if (body.length == 0 || ByteBuffer.wrap(bytes).getInt(body.length) != Checksums.crc32c(body)) {
      throw new DamagedFileException(path, "it fails its checksum");
    }
    return Wire.decode(body, Manifest.class);
  }
}
