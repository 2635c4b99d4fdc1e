package io.gridfold.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;

import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A file in the data folder that says where the folder's first start since the boot kept its
 * voucher. It tells a tmpfs that has ended, as a container's does, from a reboot.
 */
final class VoucherPlace {
  private static final Logger LOG = LoggerFactory.getLogger(VoucherPlace.class);
  private static final String NAME = "voucher-place";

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
    String start = boot + " " + dataFolder.toAbsolutePath().normalize() + "\n";
    try {
      String found = Files.exists(file) ? new String(Files.readAllBytes(file), UTF_8) : "";
      if (found.startsWith(start)) {
        return !found.equals(start + place);
      }
      Files.writeString(file, start + place, CREATE, TRUNCATE_EXISTING, SYNC);
    } catch (IOException e) {
      LOG.warn(
          "Could not use {}, so a lost voucher will pass for a reboot: {}", file, e.toString());
    }
    return false;
  }
}
