package io.gridfold.store;

import io.gridfold.env.DamagedFileException;
import io.gridfold.env.Wire;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;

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
    return ByteBuffer.allocate(body.length + Integer.BYTES).put(body).putInt(crc(body)).array();
  }

  static Manifest decode(String path, byte[] bytes) {
    byte[] body = Arrays.copyOf(bytes, Math.max(0, bytes.length - Integer.BYTES));
    if (body.length == 0 || ByteBuffer.wrap(bytes).getInt(body.length) != crc(body)) {
      throw new DamagedFileException(path, "it fails its checksum");
    }
    return Wire.decode(body, Manifest.class);
  }

  private static int crc(byte[] bytes) {
    var crc = new CRC32C();
    crc.update(bytes);
    return (int) crc.getValue();
  }
}
