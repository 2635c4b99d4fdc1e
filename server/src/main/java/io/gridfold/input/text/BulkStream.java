package io.gridfold.input.text;

import java.io.IOException;
import java.io.InputStream;

/** A stream whose every byte passes through its one method for an array. */
public abstract class BulkStream extends InputStream {
  @Override
  public abstract int read(byte[] into, int offset, int length) throws IOException;

  @Override
  public final int read() throws IOException {
    byte[] one = new byte[1];
    return read(one, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
  }
}
