package io.gridfold.http;

import io.gridfold.input.WholeGzip;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** A gzip body's text, which may not expand past the limit of a body. One thread reads it. */
final class GzipBody extends WholeGzip {
  /** The text is longer than a body may be. */
  static final class TooLong extends IOException {}

  private static final int BUFFER_BYTES = 16 << 10;

  private long textBytes;

  GzipBody(byte[] bytes, int length) throws IOException {
    super(new ByteArrayInputStream(bytes, 0, length), BUFFER_BYTES);
  }

  /** The size that ends a gzip file, which is that of its last member. */
  static long declaredBytes(byte[] bytes, int length) {
    return length < Integer.BYTES
        ? 0
        : Integer.toUnsignedLong(
            ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).getInt(length - Integer.BYTES));
  }

  @Override
  public int read(byte[] into, int offset, int length) throws IOException {
    int count = super.read(into, offset, length);
    textBytes += Math.max(count, 0);
    if (textBytes > HttpLimits.BODY_BYTES) {
      throw new TooLong();
    }
    return count;
  }
}
