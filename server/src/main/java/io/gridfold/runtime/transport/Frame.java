package io.gridfold.runtime.transport;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.fasterxml.jackson.annotation.JsonTypeName;
import io.gridfold.env.Wire;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * One record on a connection: the body's length (4 bytes), a CRC-32C of the tag and the body (4),
 * the tag's length (1), the tag, and the body.
 *
 * @param tag the record's {@link JsonTypeName}, or else the simple name of its class
 * @param body the record as {@link Wire} encodes it
 */
record Frame(String tag, byte[] body) {
  static final int FIXED_BYTES = 9;
  static final int MAX_BODY_BYTES = 512 << 20;

  static Frame of(Object record) {
    return new Frame(tagOf(record.getClass()), Wire.encode(record));
  }

  static String tagOf(Class<?> type) {
    JsonTypeName fixed = type.getAnnotation(JsonTypeName.class);
    return fixed == null ? type.getSimpleName() : fixed.value();
  }

  /** All that comes before the body. */
  ByteBuffer head() {
    return ByteBuffer.allocate(FIXED_BYTES + tag.length())
        .putInt(body.length)
        .putInt(checksum())
        .put((byte) tag.length())
        .put(tag.getBytes(US_ASCII))
        .flip();
  }

  /** Sends it by itself, on a connection where no other frame is partly sent. */
  void writeTo(Channel channel) {
    var _ = channel.writeAndFlush(Unpooled.wrappedBuffer(head(), ByteBuffer.wrap(body)));
  }

  int checksum() {
    var crc = new CRC32C();
    crc.update(tag.getBytes(US_ASCII));
    crc.update(body);
    return (int) crc.getValue();
  }
}
