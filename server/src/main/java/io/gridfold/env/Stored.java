package io.gridfold.env;

import java.io.OutputStream;

/**
 * Turns the records that outlive a release into bytes and back. Each of their fields has a fixed
 * name, in a {@code @JsonProperty}. An absent field is zero, and an unknown one is refused, since
 * to skip it would be to lose it. So a release that adds a field must leave it out until every node
 * knows it. {@code StoredFormatTest} lists every field.
 */
public final class Stored {
  public static final int FIRST_VERSION = 1;

  /**
   * The same encoding, as were versions 2 to 4. It marks what a node reads before it acts: the
   * ledger, the folder's identity and its notes. Releases before 0.6.0 stop on it.
   */
  public static final int NEWEST_VERSION = 5;

  private static final VersionedCbor CBOR = new VersionedCbor(NEWEST_VERSION);

  private Stored() {}

  public static byte[] encode(Object value) {
    return encode(value, FIRST_VERSION);
  }

  public static byte[] encode(Object value, int version) {
    return CBOR.encode(version, value);
  }

  /** Appends to a stream, and closes it. */
  public static void encode(Object value, OutputStream bytes) {
    CBOR.write(FIRST_VERSION, value, bytes);
  }

  public static <T> T decode(byte[] bytes, Class<T> type) {
    return decode(bytes, 0, type);
  }

  /** Reads a range of a file, without holding its bytes. */
  public static <T> T decode(FileRange bytes, Class<T> type) {
    return CBOR.read(bytes, type);
  }

  /** Reads the bytes from an offset to their end. */
  public static <T> T decode(byte[] bytes, int from, Class<T> type) {
    return CBOR.read(bytes, from, type);
  }
}
