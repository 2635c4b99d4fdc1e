package io.gridfold.runtime.transport;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.gridfold.env.Wire;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * One record on a connection: the body's length (4 bytes), a CRC-32C of the tag and the body (4),
 * the tag's length (1), the tag, and the body.
 *
 * @param tag the simple name of the record's class
 * @param body the record as {@link Wire} encodes it, in its first {@code length} bytes
 */
record PeerFrame(String tag, byte[] body, int length) {
  static final int FIXED_BYTES = 9;
  static final int MAX_BODY_BYTES = 512 << 20;

  PeerFrame(String tag, byte[] body) {
    this(tag, body, body.length);
  }

  static PeerFrame of(Object record) {
    return new PeerFrame(tagOf(record.getClass()), Wire.encode(record));
  }

  static String tagOf(Class<?> type) {
    return type.getSimpleName();
  }

  /** A record's whole frame, in buffers that share the record's long arrays. */
  static List<ByteBuffer> piecesOf(Object record) {
    var pieces = new ArrayList<>(Wire.encodeInPieces(record));
    pieces.addFirst(head(tagOf(record.getClass()), pieces));
    return pieces;
  }

  ByteBuffer view() {
    return ByteBuffer.wrap(body, 0, length);
  }

  /** All that comes before the body. */
  ByteBuffer head() {
    return head(tag, List.of(view()));
  }

  private static ByteBuffer head(String tag, List<ByteBuffer> body) {
    return ByteBuffer.allocate(FIXED_BYTES + tag.length())
        .putInt(bytes(body))
        .putInt(checksum(tag, body))
        .put((byte) tag.length())
        .put(tag.getBytes(US_ASCII))
        .flip();
  }

  static int bytes(List<ByteBuffer> pieces) {
    int bytes = 0;
    for (ByteBuffer piece : pieces) {
      bytes += piece.remaining();
    }
    return bytes;
  }

  /** Sends it by itself, on a connection where no other frame is partly sent. */
  void writeTo(Channel channel) {
    var _ = channel.writeAndFlush(Unpooled.wrappedBuffer(head(), view()));
  }

  int checksum() {
    return checksum(tag, List.of(view()));
  }

  private static int checksum(String tag, List<ByteBuffer> body) {
    var crc = new CRC32C();
    crc.update(tag.getBytes(US_ASCII));
    body.forEach(piece -> crc.update(piece.duplicate()));
    return (int) crc.getValue();
  }
}
