package io.gridfold.cli.data;

import io.gridfold.client.Download;
import java.io.BufferedOutputStream;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.function.Supplier;
import java.util.zip.Deflater;
import java.util.zip.GZIPOutputStream;

/**
 * Saves a download. A file appears only once it is whole and on disk, and a download to a file
 * starts again if its node fails. A name that ends in .gz is compressed.
 */
final class Saver {
  /** Turns the download into the output. */
  interface Copy {
    void run(Download in, OutputStream out) throws IOException;
  }

  private static final int ATTEMPTS = 3;
  private static final int BUFFER_BYTES = 1 << 16;

  private Saver() {}

  static void save(Supplier<Download> source, Path target, Copy copy) throws IOException {
    boolean gzip = target.toString().endsWith(".gz");
    if (target.equals(Sources.STANDARD)) {
      write(source, new FileOutputStream(FileDescriptor.out), false, copy);
    } else if (Files.exists(target) && !Files.isRegularFile(target)) {
      write(source, new FileOutputStream(target.toFile()), gzip, copy);
    } else {
      replace(
          source, Files.exists(target) ? target.toRealPath() : target.toAbsolutePath(), gzip, copy);
    }
  }

  private static void replace(Supplier<Download> source, Path file, boolean gzip, Copy copy)
      throws IOException {
    if (!Files.isDirectory(file.resolveSibling("."))) {
      throw new IOException(file.getParent() + ": no such folder");
    }
    Path part = Path.of(file + "." + ProcessHandle.current().pid() + ".part");
    Files.createFile(part).toFile().deleteOnExit();
    if (Files.exists(file)) {
      Files.setPosixFilePermissions(part, Files.getPosixFilePermissions(file));
    }
    for (int attempt = 1; ; attempt++) {
      try {
        write(source, new FileOutputStream(part.toFile()), gzip, copy);
        break;
      } catch (Download.BrokenException e) {
        if (attempt == ATTEMPTS) {
          throw e;
        }
        Progress.say("starting again: " + e.getMessage());
      }
    }
    sync(part);
    Files.move(part, file, StandardCopyOption.ATOMIC_MOVE);
    sync(file.resolveSibling("."));
  }

  private static void write(Supplier<Download> source, OutputStream file, boolean gzip, Copy copy)
      throws IOException {
    try (file;
        Download in = source.get()) {
      // A failure leaves this unclosed, so that a part gets no gzip trailer.
      var out = new BufferedOutputStream(gzip ? new FastGzip(file) : file, BUFFER_BYTES);
      copy.run(in, out);
      out.close();
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  private static void sync(Path path) throws IOException {
    try (var channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }

  private static final class FastGzip extends GZIPOutputStream {
    FastGzip(OutputStream out) throws IOException {
      super(out, BUFFER_BYTES);
      def.setLevel(Deflater.BEST_SPEED);
    }
  }
}
