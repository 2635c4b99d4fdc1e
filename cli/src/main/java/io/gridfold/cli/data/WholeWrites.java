package io.gridfold.cli.data;

import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.FileChannel;

/**
 * Makes a file take each write whole or not at all, as a pipe does a small one. A full disk would
 * keep the part that fits, and {@link UnfinishedOutput} could then not choose where its text ends.
 */
final class WholeWrites extends OutputStream {
  private final FileOutputStream out;

  WholeWrites(FileOutputStream out) {
    this.out = out;
  }

  @Override
  public void write(int one) throws IOException {
    out.write(one);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    FileChannel file = out.getChannel();
    long sizeBefore = file.size();
    try {
      out.write(bytes, offset, length);
    } catch (IOException e) {
      if (file.size() > sizeBefore) {
        file.truncate(sizeBefore);
      }
      throw e;
    }
  }
}
