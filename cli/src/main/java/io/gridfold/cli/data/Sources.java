package io.gridfold.cli.data;

import io.gridfold.input.row.InputFormat;
import io.gridfold.input.text.WholeGzip;
import java.io.BufferedInputStream;
import java.io.FileInputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/** A command's input files, plain or gzipped, and how much of them has been read. Thread-safe. */
final class Sources {
  /** The name of standard input, and of standard output. */
  static final Path STANDARD = Path.of("-");

  private static final int BUFFER_BYTES = 1 << 16;

  private final AtomicLong readBytes = new AtomicLong();
  private final double totalBytes;

  /** Fails before any work is done if a file cannot be read. */
  Sources(List<Path> files) throws IOException {
    if (files.indexOf(STANDARD) != files.lastIndexOf(STANDARD)) {
      throw new IOException("standard input can be read only once");
    }
    double total = 0;
    for (Path file : files) {
      if (!file.equals(STANDARD) && Files.isDirectory(file)) {
        throw new IOException(file + ": not a file but a folder; name the files in it");
      }
      if (!file.equals(STANDARD) && !Files.isReadable(file)) {
        throw new IOException(
            file + (Files.exists(file) ? ": not a file that you may read" : ": no such file"));
      }
      total += isPipe(file) ? Double.NaN : (double) Files.size(file);
    }
    totalBytes = total;
  }

  /** From 0 to 1, or NaN if there is a pipe among the files. */
  double shareRead() {
    return readBytes.doubleValue() / totalBytes;
  }

  /** For a file that is not read through {@link #open}. */
  void countAsRead(long bytes) {
    readBytes.addAndGet(bytes);
  }

  /** The file's content, decompressed. */
  BufferedInputStream open(Path file) throws IOException {
    var in = new BufferedInputStream(new Counted(raw(file)), BUFFER_BYTES);
    return startsAsGzip(peek(in, 2)) ? new Unzipped(in) : in;
  }

  static InputStream raw(Path file) throws IOException {
    return file.equals(STANDARD) ? System.in : new FileInputStream(file.toFile());
  }

  static boolean startsAsGzip(byte[] head) {
    return head.length >= 2 && head[0] == 0x1f && head[1] == (byte) 0x8b;
  }

  /** Whether {@link #open} decompresses this content. */
  static boolean isGzipped(InputStream content) {
    return content instanceof Unzipped;
  }

  static String name(Path file) {
    return file.equals(STANDARD) ? "standard input" : file.toString();
  }

  /** The first bytes, which stay to be read. */
  static byte[] head(BufferedInputStream in) throws IOException {
    return peek(in, InputFormat.HEAD_BYTES);
  }

  static boolean isPipe(Path file) {
    return file.equals(STANDARD) || !Files.isRegularFile(file);
  }

  static byte[] peek(BufferedInputStream in, int bytes) throws IOException {
    in.mark(bytes);
    byte[] head = in.readNBytes(bytes);
    in.reset();
    return head;
  }

  private static final class Unzipped extends BufferedInputStream {
    Unzipped(InputStream gzip) throws IOException {
      super(new WholeGzip(gzip, BUFFER_BYTES), BUFFER_BYTES);
    }
  }

  /** Only a buffered stream reads it, and that reads arrays alone. */
  private final class Counted extends FilterInputStream {
    Counted(InputStream in) {
      super(in);
    }

    @Override
    public int read(byte[] into, int offset, int length) throws IOException {
      int read = in.read(into, offset, length);
      readBytes.addAndGet(Math.max(read, 0));
      return read;
    }
  }
}
