package io.gridfold.env;

import java.nio.ByteBuffer;
import java.util.List;

/**
 * Turns messages into bytes and back, by their {@link Layout}. The bytes have no names in them, so
 * a change to a message needs a new version of the transport, and all nodes must have it.
 */
public final class Wire {
  private Wire() {}

  public static byte[] encode(Object value) {
    List<ByteBuffer> buffers = encodeInPieces(value);
    var whole = ByteBuffer.allocate(buffers.stream().mapToInt(ByteBuffer::remaining).sum());
    buffers.forEach(whole::put);
    return whole.array();
  }

  /** The same bytes as {@link #encode} gives, in buffers that share the value's long arrays. */
  public static List<ByteBuffer> encodeInPieces(Object value) {
    var buffers = new BufferList();
    Layout.of(value.getClass()).write(value, buffers);
    return buffers.finish();
  }

  /** Throws a runtime exception unless the bytes are exactly one such value. */
  public static <T> T decode(byte[] bytes, Class<T> type) {
    return decode(ByteBuffer.wrap(bytes), type);
  }

  /** The same. The value shares no bytes with the buffer. */
  public static <T> T decode(ByteBuffer in, Class<T> type) {
    Object value = Layout.of(type).read(in);
    if (value == null || in.hasRemaining()) {
      throw new IllegalArgumentException("the bytes are not one " + type.getSimpleName());
    }
    return type.cast(value);
  }
}
