package io.gridfold.cli.data;

import io.gridfold.client.Download;
import io.gridfold.input.text.FastGzip;
import java.io.BufferedOutputStream;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.temporal.ChronoUnit;
import java.util.function.Supplier;
import java.util.regex.Pattern;

/**
 * Saves a download. A file appears only once it is whole and on disk, and a download to a file
 * starts again if its node fails. A name that ends in .gz is compressed.
 */
final class Saver {
  /** Turns the download into the output. */
  interface Copy {
    void run(Download in, OutputStream out) throws IOException;
  }

  /** Says, at the last moment, whether the file that is replaced stays under another name. */
  interface Keeper {
    boolean keepsOld() throws IOException;
  }

  private static final int ATTEMPTS = 3;
  private static final int BUFFER_BYTES = 1 << 16;

  /** What the shell has opened, perhaps to append to it. */
  private static final Pattern DESCRIPTOR =
      Pattern.compile("/dev/stderr|/(dev|proc/self)/fd/[0-9]+");

  private Saver() {}

  private static boolean isStandardOutput(Path target) {
    return target.equals(Sources.STANDARD)
        || target.toString().matches("/dev/stdout|/(dev|proc/self)/fd/1");
  }

  /** Whether the target is standard output, a pipe or a device, where a part cannot be hidden. */
  static boolean isStream(Path target) {
    return isStandardOutput(target)
        || DESCRIPTOR.matcher(target.toString()).matches()
        || (Files.exists(target) && !Files.isRegularFile(target));
  }

  /** Whether saving would destroy what a file holds. */
  static boolean wouldReplace(Path target) throws IOException {
    return !isStream(target) && Files.exists(target) && Files.size(target) > 0;
  }

  static void save(Supplier<Download> source, Path target, Copy copy, Keeper keeper)
      throws IOException {
    boolean gzip = FileType.of(target).gzip();
    if (isStandardOutput(target)) {
      write(source, new WholeWrites(new FileOutputStream(FileDescriptor.out)), false, copy);
    } else if (isStream(target)) {
      try (var device = new FileOutputStream(target.toFile(), Files.isRegularFile(target))) {
        write(source, device, gzip, copy);
      }
    } else {
      replace(
          source,
          Files.exists(target) ? target.toRealPath() : target.toAbsolutePath(),
          gzip,
          copy,
          keeper);
    }
  }

  private static void replace(
      Supplier<Download> source, Path file, boolean gzip, Copy copy, Keeper keeper)
      throws IOException {
    for (int attempt = 1; ; attempt++) {
      try (var part = new PartFile(file)) {
        write(source, part, gzip, copy);
        if (wouldReplace(file) && keeper.keepsOld()) {
          commitBeside(part, file);
        } else {
          announce(file);
          part.commit();
        }
        return;
      } catch (Download.BrokenException e) {
        if (attempt == ATTEMPTS) {
          throw e;
        }
        Progress.say("starting again: " + e.getMessage());
      }
    }
  }

  private static void commitBeside(PartFile part, Path file) throws IOException {
    Path old = file.resolveSibling(file.getFileName() + "." + System.currentTimeMillis() + ".old");
    Files.move(file, old);
    part.commit();
    if (Files.mismatch(old, file) < 0) {
      Files.delete(old);
      Progress.say("This replaces %s, which had the same content.".formatted(file));
    } else {
      Progress.say(
          "%s may have been edited, or hold what the new file lacks, so it is kept as %s."
              .formatted(file, old));
    }
  }

  private static void announce(Path file) throws IOException {
    if (wouldReplace(file)) {
      Progress.say(
          "This replaces %s (%s, written %s)."
              .formatted(
                  file,
                  Progress.count(Files.size(file), "byte"),
                  Files.getLastModifiedTime(file).toInstant().truncatedTo(ChronoUnit.SECONDS)));
    }
  }

  /** Leaves the file open. After a failure, what it holds has no gzip trailer. */
  private static void write(Supplier<Download> source, OutputStream file, boolean gzip, Copy copy)
      throws IOException {
    try (Download in = source.get()) {
      OutputStream packed = gzip ? new FastGzip(file) : file;
      var out = new BufferedOutputStream(packed, BUFFER_BYTES);
      copy.run(in, out);
      out.flush();
      if (packed instanceof FastGzip compressed) {
        compressed.finish();
        file.flush();
      }
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }
}
