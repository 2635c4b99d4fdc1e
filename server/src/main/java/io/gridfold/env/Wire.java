package io.gridfold.env;

import java.nio.ByteBuffer;
import java.util.List;
import tools.jackson.core.util.ByteArrayBuilder;

/**
 * Turns messages into bytes and back. Unknown fields are skipped and absent ones are zero, so two
 * releases can talk. A field that changes a result therefore waits for the cluster's feature level.
 */
public final class Wire {
  private static final int VERSION = 1;
  private static final VersionedCbor CBOR = VersionedCbor.skippingUnknownFields(VERSION);

  private Wire() {}

  public static byte[] encode(Object value) {
    var bytes =
        new ByteArrayBuilder(value instanceof Message message ? message.bulkBytes() + 512 : 512);
    CBOR.write(VERSION, value, bytes);
    return bytes.toByteArray();
  }

  /** The same bytes as {@link #encode} gives, in buffers that share the value's long arrays. */
  public static List<ByteBuffer> encodeInPieces(Object value) {
    var pieces = new Pieces();
    CBOR.write(VERSION, value, pieces);
    return pieces.finish();
  }

  public static <T> T decode(byte[] bytes, Class<T> type) {
    return CBOR.read(bytes, 0, type);
  }
}
