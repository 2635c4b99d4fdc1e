package io.gridfold.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;

import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A file in the data folder that says where the folder's first start since the boot kept its
 * voucher. It tells a tmpfs that has ended, as a container's does, from a reboot, and a folder that
 * has stayed where it ran from an image.
 */
final class VoucherPlace {
  private static final Logger LOG = LoggerFactory.getLogger(VoucherPlace.class);
  private static final String NAME = "voucher-place";

  /** The file is given this time, which a copy that drops the files' times does not keep. */
  private static final FileTime STAMP = FileTime.from(Instant.parse("2025-01-01T00:00:00Z"));

  private VoucherPlace() {}

  /** A random name that a folder of vouchers keeps for as long as it lasts. */
  static String of(Path vouchers) throws IOException {
    // A link is made with its text in one step, so nodes that start together agree.
    Path link = vouchers.resolve("place");
    try {
      Files.createSymbolicLink(link, Path.of(nowhere()));
    } catch (FileAlreadyExistsException _) {
      // An earlier start has named it.
    }
    return Files.readSymbolicLink(link).toString();
  }

  /** A place that no other process has. */
  static String nowhere() {
    return UUID.randomUUID().toString();
  }

  /** Whether the folder names another place for this boot and path. If none, it now names this. */
  static boolean differs(Path dataFolder, String boot, String place) {
    Path file = dataFolder.resolve(NAME);
    String start = boot + lineEnd(dataFolder);
    boolean differs = false;
    try {
      String found = read(file);
      if (found.startsWith(start)) {
        differs = !found.equals(start + place);
      } else {
        Files.writeString(file, start + place, CREATE, TRUNCATE_EXISTING, SYNC);
      }
      if (!Files.getLastModifiedTime(file).equals(STAMP)) {
        // Only a file's owner may set its time, so a whole copy replaces it.
        Path draft = dataFolder.resolve(NAME + ".new");
        Files.deleteIfExists(draft);
        Files.writeString(draft, read(file), CREATE, SYNC);
        Files.move(Files.setLastModifiedTime(draft, STAMP), file, StandardCopyOption.ATOMIC_MOVE);
      }
    } catch (IOException e) {
      LOG.warn(
          "Could not use {}, so a lost voucher will pass for a reboot: {}", file, e.toString());
    }
    return differs;
  }

  /** Whether the folder has lost its times, or last ran on another path or another machine. */
  static boolean hasMoved(Path dataFolder, String boot, boolean wasWrittenSinceBoot)
      throws IOException {
    Path file = dataFolder.resolve(NAME);
    String found = read(file);
    return !found.isEmpty()
        && (!Files.getLastModifiedTime(file).equals(STAMP)
            || !found.contains(lineEnd(dataFolder))
            || (wasWrittenSinceBoot && !found.startsWith(boot)));
  }

  private static String lineEnd(Path dataFolder) {
    return " " + dataFolder.toAbsolutePath().normalize() + "\n";
  }

  private static String read(Path file) throws IOException {
    return Files.exists(file) ? new String(Files.readAllBytes(file), UTF_8) : "";
  }
}
