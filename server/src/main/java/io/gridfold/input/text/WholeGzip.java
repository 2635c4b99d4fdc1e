package io.gridfold.input.text;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.zip.GZIPInputStream;
import java.util.zip.ZipException;

/**
 * Gzip data that must end where its last whole member does. The JDK takes a later member with a
 * broken header for the end, and the rest of the rows would be lost in silence. One thread reads
 * it.
 */
public class WholeGzip extends GZIPInputStream {
  private final Source source;

  /** What the present member's trailer must be: its size and its CRC-32. */
  private long trailer;

  private boolean reading;

  public WholeGzip(InputStream in, int bufferBytes) throws IOException {
    this(new Source(in), bufferBytes);
  }

  private WholeGzip(Source source, int bufferBytes) throws IOException {
    super(source, bufferBytes);
    this.source = source;
    source.pastHeader = true;
  }

  @Override
  public int read(byte[] into, int offset, int length) throws IOException {
    // The JDK calls this again at the start of each member, so empty ones would fill the stack.
    if (reading) {
      return 0;
    }
    int count;
    reading = true;
    try {
      do {
        // The JDK forgets the CRC at the end of a member.
        if (!eos) {
          trailer = inf.getBytesWritten() << Integer.SIZE | crc.getValue();
        }
        count = super.read(into, offset, length);
      } while (count == 0 && length > 0);
    } catch (EOFException e) {
      throw cutShort();
    } finally {
      reading = false;
    }
    if (count < 0) {
      source.transferTo(OutputStream.nullOutputStream());
      if (source.lastBytes != trailer) {
        throw new ZipException("other bytes follow the end of its gzip data");
      }
    }
    return count;
  }

  /** The JDK's own exception may have no message. */
  private static EOFException cutShort() {
    return new EOFException("its gzip data stops before its end");
  }

  /** Remembers the last eight bytes, little-endian. */
  private static final class Source extends BulkStream {
    private final InputStream in;
    private long lastBytes;
    private boolean pastHeader;

    Source(InputStream in) {
      this.in = in;
    }

    @Override
    public int read(byte[] into, int offset, int length) throws IOException {
      int count = in.read(into, offset, length);
      if (count < 0 && !pastHeader) {
        throw cutShort();
      }
      for (int at = Math.max(0, count - Long.BYTES); at < count; at++) {
        lastBytes = lastBytes >>> Byte.SIZE | (long) into[offset + at] << (Long.SIZE - Byte.SIZE);
      }
      return count;
    }

    @Override
    public void close() throws IOException {
      in.close();
    }
  }
}
