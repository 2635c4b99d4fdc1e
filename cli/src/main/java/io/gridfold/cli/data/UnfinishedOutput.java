package io.gridfold.cli.data;

import io.gridfold.input.export.CsvExport;
import java.io.IOException;
import java.io.OutputStream;

/**
 * Passes an export on so that it looks unfinished until it is finished, even if this process is
 * killed. Each write ends at a comma, inside a row, and is small enough for a pipe to take it whole
 * or not at all. {@link WholeInput} is the other end. One thread uses it.
 */
final class UnfinishedOutput extends OutputStream {
  private static final int PIPE_ATOMIC_BYTES = 4096;

  private final OutputStream out;
  private final byte[] held = new byte[PIPE_ATOMIC_BYTES];
  private int size;

  UnfinishedOutput(OutputStream out) {
    this.out = out;
  }

  @Override
  public void write(int one) throws IOException {
    write(new byte[] {(byte) one}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    for (int done = 0; done < length; ) {
      if (size == held.length) {
        int end = lastHeld(',') + 1;
        pass(end == 0 ? size : end);
      }
      int taken = Math.min(length - done, held.length - size);
      System.arraycopy(bytes, offset + done, held, size, taken);
      size += taken;
      done += taken;
    }
  }

  void finish() throws IOException {
    pass(size);
  }

  /** Drops the unfinished row, and says in the output itself that it is a part. */
  void breakOff() throws IOException {
    out.write(held, 0, Math.max(0, lastHeld('\n')));
    out.write(CsvExport.brokenEnd());
    out.flush();
  }

  private int lastHeld(char wanted) {
    int at = size - 1;
    while (at >= 0 && held[at] != wanted) {
      at--;
    }
    return at;
  }

  private void pass(int length) throws IOException {
    out.write(held, 0, length);
    out.flush();
    size -= length;
    System.arraycopy(held, length, held, 0, size);
  }
}
