package io.gridfold.env;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * Collects bytes as a list of buffers, in which a long array of bytes is not copied. So rows are
 * encoded once, and those bytes go to every peer. One thread uses it.
 */
final class BufferList {
  private static final int WORTH_A_BUFFER = 1024;
  private static final int FIRST_BYTES = 96;

  private final List<ByteBuffer> buffers = new ArrayList<>(2);
  private ByteBuffer open = ByteBuffer.allocate(FIRST_BYTES);

  /** The buffer to write to, with room for so many more bytes. */
  ByteBuffer room(int bytes) {
    if (open.remaining() < bytes) {
      open = ByteBuffer.allocate(2 * open.position() + bytes).put(open.flip());
    }
    return open;
  }

  void add(byte[] bytes) {
    if (bytes.length < WORTH_A_BUFFER) {
      room(bytes.length).put(bytes);
    } else {
      buffers.add(open.flip());
      buffers.add(ByteBuffer.wrap(bytes));
      open = ByteBuffer.allocate(FIRST_BYTES);
    }
  }

  List<ByteBuffer> finish() {
    if (open.position() > 0) {
      buffers.add(open.flip());
    }
    return buffers;
  }
}
