package io.gridfold.env;

import java.io.InputStream;
import java.util.zip.Checksum;

/**
 * Reads a range of a file a step at a time, so that its length costs no memory. It blocks on the
 * disk. One thread uses it at a time.
 */
public final class FileRange extends InputStream {
  private static final int STEP_BYTES = 256 << 10;

  private final Disk disk;
  private final String path;
  private final long until;
  private long offset;
  private byte[] step = {};
  private long stepOffset;

  public FileRange(Disk disk, String path, long from, long until) {
    this.disk = disk;
    this.path = path;
    this.until = until;
    offset = from;
  }

  /** Another range of the file, which starts with the bytes that this one has in hand. */
  public FileRange range(long from, long newUntil) {
    var range = new FileRange(disk, path, from, newUntil);
    range.step = step;
    range.stepOffset = stepOffset;
    return range;
  }

  @Override
  public int read() {
    return offset == until ? -1 : Byte.toUnsignedInt(step()[(int) (offset++ - stepOffset)]);
  }

  @Override
  public int read(byte[] into, int at, int most) {
    if (offset == until) {
      return most == 0 ? 0 : -1;
    }
    byte[] bytes = step();
    int from = (int) (offset - stepOffset);
    int count = (int) Math.min(Math.min(most, bytes.length - from), until - offset);
    System.arraycopy(bytes, from, into, at, count);
    offset += count;
    return count;
  }

  /** Fills an array. The range must have so many bytes left. */
  public void readFully(byte[] into) {
    for (int at = 0; at < into.length && offset < until; ) {
      at += read(into, at, into.length - at);
    }
  }

  /** Reads a big-endian number. The range must have four bytes left. */
  public int readInt() {
    return read() << 24 | read() << 16 | read() << 8 | read();
  }

  /** Reads the next so many bytes, which the range must have, into a checksum. */
  public void readInto(Checksum checksum, long count) {
    for (long end = offset + count; offset < end; ) {
      byte[] bytes = step();
      int from = (int) (offset - stepOffset);
      int length = (int) Math.min(bytes.length - from, end - offset);
      checksum.update(bytes, from, length);
      offset += length;
    }
  }

  public void seek(long newOffset) {
    offset = newOffset;
  }

  private byte[] step() {
    if (offset < stepOffset || offset >= stepOffset + step.length) {
      step = disk.read(path, offset, (int) Math.min(STEP_BYTES, until - offset));
      stepOffset = offset;
    }
    return step;
  }
}
