package io.gridfold.env;

import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import tools.jackson.core.util.ByteArrayBuilder;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.dataformat.cbor.CBORMapper;

/**
 * Turns records into bytes and back: a format version, then CBOR with named fields. Unknown fields
 * are skipped and absent ones are zero, so a field can be added without a new version.
 */
public final class Wire {
  private static final byte FORMAT_VERSION = 1;
  private static final CBORMapper MAPPER =
      CBORMapper.builder()
          .changeDefaultVisibility(visible -> visible.withIsGetterVisibility(Visibility.NONE))
          .disable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
          .build();

  private Wire() {}

  public static byte[] encode(Object value) {
    var bytes =
        new ByteArrayBuilder(value instanceof Message message ? message.bulkBytes() + 512 : 512);
    encode(value, bytes);
    return bytes.toByteArray();
  }

  /** Appends to a buffer in memory, which the caller may use again. */
  public static void encode(Object value, OutputStream bytes) {
    try {
      bytes.write(FORMAT_VERSION);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    MAPPER.writeValue(bytes, value);
  }

  public static <T> T decode(byte[] bytes, Class<T> type) {
    return decode(bytes, 0, type);
  }

  /** Reads the bytes from an offset to their end. */
  public static <T> T decode(byte[] bytes, int from, Class<T> type) {
    if (bytes.length == from || bytes[from] != FORMAT_VERSION) {
      throw new IllegalArgumentException(
          "expected format version "
              + FORMAT_VERSION
              + " but got "
              + (bytes.length == from ? "no bytes" : bytes[from]));
    }
    return MAPPER.readValue(bytes, from + 1, bytes.length - from - 1, type);
  }
}
