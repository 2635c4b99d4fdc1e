package io.gridfold.env;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueSerializer;

/**
 * Collects CBOR as a list of buffers, in which a long array of bytes is not copied. So rows are
 * encoded once, and those bytes go to every peer. One thread uses it.
 */
final class Pieces extends ByteArrayOutputStream {
  private static final int WORTH_A_PIECE = 1024;

  /** CBOR's heads for bytes whose length follows, in two bytes or in four. */
  private static final int SHORT_BYTES = 0x59;

  private static final int LONG_BYTES = 0x5A;

  /** Hands a long array to the {@link Pieces} that a generator writes to. */
  static final class Sharing extends ValueSerializer<byte[]> {
    @Override
    public void serialize(byte[] bytes, JsonGenerator out, SerializationContext context) {
      if (bytes.length >= WORTH_A_PIECE && out.streamWriteOutputTarget() instanceof Pieces pieces) {
        // The generator must count a value. An empty one is a single byte, which is then replaced.
        out.writeBinary(bytes, 0, 0);
        out.flush();
        pieces.replaceLastByte(bytes);
      } else {
        out.writeBinary(bytes);
      }
    }
  }

  private final List<ByteBuffer> pieces = new ArrayList<>();

  private void replaceLastByte(byte[] bytes) {
    count--;
    boolean isShort = bytes.length <= 0xFFFF;
    write(isShort ? SHORT_BYTES : LONG_BYTES);
    for (int shift = isShort ? 8 : 24; shift >= 0; shift -= 8) {
      write(bytes.length >>> shift);
    }
    pieces.add(ByteBuffer.wrap(toByteArray()));
    pieces.add(ByteBuffer.wrap(bytes));
    reset();
  }

  List<ByteBuffer> finish() {
    pieces.add(ByteBuffer.wrap(buf, 0, count));
    return pieces;
  }
}
