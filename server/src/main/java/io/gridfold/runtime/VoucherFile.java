package io.gridfold.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import io.gridfold.env.Checksums;
import io.gridfold.env.Voucher;
import java.io.Closeable;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.time.Instant;
import java.util.HexFormat;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A {@link Voucher} in a locked file on a tmpfs, in a folder that only this user can enter. Its
 * name is the SHA-256 of the data folder's absolute path, so a folder that is put back meets it,
 * and a copy elsewhere does not. Containers may have one path for two folders, so a node that finds
 * that file in use has one of its own until the reboot, with a suffix for its name and address. It
 * has a slot for each part: a count, the numbers and a CRC-32C. A label follows, whose last line is
 * that path, and a file with another label counts as empty.
 */
public final class VoucherFile implements Voucher, Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(VoucherFile.class);
  private static final int FORMAT_VERSION = 1;
  private static final int CHECKED_BYTES = Integer.BYTES + MAX_NUMBERS * Long.BYTES;
  private static final int SLOT_BYTES = CHECKED_BYTES + Integer.BYTES;
  private static final int LABEL_OFFSET = 16 * SLOT_BYTES;
  private static final Path BOOT_ID = Path.of("/proc/sys/kernel/random/boot_id");
  private static final Set<PosixFilePermission> PRIVATE =
      PosixFilePermissions.fromString("rwx------");

  /** How long an operator may take to put one folder in the place of another. */
  private static final Duration KEPT_WITHOUT_FOLDER = Duration.ofDays(1);

  /** A voucher in another place than that of the folder's first start since the boot. */
  private record Moved(Voucher here) implements Voucher {
    @Override
    public long[] read(Part part) {
      return here.read(part);
    }

    @Override
    public void write(Part part, long... numbers) {
      here.write(part, numbers);
    }

    @Override
    public boolean wasElsewhere() {
      return true;
    }
  }

  private final RandomAccessFile file;

  /** When an earlier process last wrote to it. */
  private final Instant lastRun;

  private VoucherFile(RandomAccessFile file, Instant lastRun) {
    this.file = file;
    this.lastRun = lastRun;
  }

  /**
   * The voucher of a data folder. If none can be kept, each start of a member is like one after a
   * reboot. A lone node would refuse its second start, so it refuses its first.
   */
  static Voucher of(Path dataFolder, String owner, String address, boolean lone)
      throws IOException {
    return of(memory(), dataFolder, owner, address, lone);
  }

  static Voucher of(Path memory, Path dataFolder, String owner, String address, boolean lone)
      throws IOException {
    Voucher voucher;
    String place;
    try {
      voucher = open(memory, dataFolder, owner, address);
      place = VoucherPlace.of(ownFolder(memory));
    } catch (IOException e) {
      if (lone) {
        throw new IllegalArgumentException(
            "a lone node needs a voucher, and can keep none in %s (%s). Set RUNTIME_DIRECTORY to a folder on a tmpfs that its user may write to"
                .formatted(memory, e),
            e);
      }
      LOG.warn(
          "This node can keep no voucher, so its next start will count as a reboot: {}. Set"
              + " RUNTIME_DIRECTORY to a folder of its own on a tmpfs.",
          e.toString());
      voucher = Voucher.onHeap();
      place = VoucherPlace.nowhere();
    }
    String boot = Files.readString(BOOT_ID).strip();
    TrustedFile.dropIfOld(
        dataFolder, voucher instanceof VoucherFile kept ? kept.lastRun : Instant.MIN, boot, lone);
    return VoucherPlace.differs(dataFolder, boot, place) ? new Moved(voucher) : voucher;
  }

  /** Does to a data folder's voucher what a reboot does. */
  public static void delete(Path dataFolder) throws IOException {
    Files.deleteIfExists(ownFolder(memory()).resolve(nameOf(dataFolder)));
  }

  static VoucherFile open(Path memory, Path dataFolder, String owner, String address)
      throws IOException {
    if (!Set.of("tmpfs", "ramfs").contains(Files.getFileStore(memory).type())) {
      throw new IOException(memory + " is not in memory");
    }
    Path folder = ownFolder(memory);
    sweep(folder);
    String label =
        "%d %s %s\n%s"
            .formatted(FORMAT_VERSION, Files.readString(BOOT_ID).strip(), owner, whole(dataFolder));
    Path own = folder.resolve(nameOf(dataFolder) + suffixOf(owner + " " + address));
    if (!Files.exists(own)
        && lock(folder.resolve(nameOf(dataFolder)), label) instanceof VoucherFile usual) {
      return usual;
    }
    if (lock(own, label) instanceof VoucherFile second) {
      return second;
    }
    throw new IOException(own + " is in use by another Gridfold process");
  }

  static String suffixOf(String text) {
    return "-" + Integer.toHexString(text.hashCode());
  }

  /** Null if it is in use. */
  private static @Nullable VoucherFile lock(Path path, String label) throws IOException {
    var file = new RandomAccessFile(path.toFile(), "rw");
    try {
      if (!lock(file)) {
        file.close();
        return null;
      }
      if (labelOf(file).equals(label)) {
        return new VoucherFile(file, Files.getLastModifiedTime(path).toInstant());
      }
      // This takes all the room at once, so no later write can lack it.
      file.setLength(0);
      file.write(new byte[LABEL_OFFSET]);
      file.write(label.getBytes(UTF_8));
      return new VoucherFile(file, Instant.MIN);
    } catch (IOException e) {
      file.close();
      throw e;
    }
  }

  /** systemd lists a unit's runtime folders there, with colons between them. */
  private static Path memory() {
    return Path.of(System.getenv().getOrDefault("RUNTIME_DIRECTORY", "/dev/shm").split(":", 2)[0]);
  }

  private static Path ownFolder(Path memory) throws IOException {
    // Java cannot tell the id of a user who has no name, as in many containers.
    Path probe = Files.createTempFile(memory, "gridfold", null);
    Object user = Files.getAttribute(probe, "unix:uid");
    Files.delete(probe);
    Path folder = memory.resolve("gridfold-" + user);
    try {
      return Files.createDirectory(folder, PosixFilePermissions.asFileAttribute(PRIVATE));
    } catch (FileAlreadyExistsException _) {
      if (Files.getAttribute(folder, "unix:uid", NOFOLLOW_LINKS).equals(user)
          && Files.getPosixFilePermissions(folder, NOFOLLOW_LINKS).equals(PRIVATE)) {
        return folder;
      }
      throw new IOException(folder + " is not this user's alone");
    }
  }

  /** Deletes the vouchers of folders that are gone. */
  private static void sweep(Path folder) throws IOException {
    Instant old = Instant.now().minus(KEPT_WITHOUT_FOLDER);
    try (var paths = Files.newDirectoryStream(folder)) {
      for (Path path : paths) {
        try {
          if (Files.getLastModifiedTime(path).toInstant().isBefore(old)) {
            deleteIfOrphan(path);
          }
        } catch (IOException e) {
          LOG.debug("Could not sweep {}, as when another node was quicker", path, e);
        }
      }
    }
  }

  private static void deleteIfOrphan(Path path) throws IOException {
    try (var file = new RandomAccessFile(path.toFile(), "rw")) {
      String[] lines = labelOf(file).split("\n", 2);
      if ((lines.length < 2 || Files.notExists(Path.of(lines[1]))) && lock(file)) {
        Files.delete(path);
      }
    }
  }

  private static boolean lock(RandomAccessFile file) throws IOException {
    try {
      return file.getChannel().tryLock() != null;
    } catch (OverlappingFileLockException _) {
      return false;
    }
  }

  private static String labelOf(RandomAccessFile file) throws IOException {
    var bytes = new byte[Math.clamp(file.length() - LABEL_OFFSET, 0, 1 << 16)];
    file.seek(LABEL_OFFSET);
    file.readFully(bytes);
    return new String(bytes, UTF_8);
  }

  private static String whole(Path dataFolder) {
    return dataFolder.toAbsolutePath().normalize().toString();
  }

  static String nameOf(Path dataFolder) {
    try {
      byte[] path = whole(dataFolder).getBytes(UTF_8);
      return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(path));
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }

  @Override
  public synchronized long[] read(Part part) {
    var slot = ByteBuffer.allocate(SLOT_BYTES);
    try {
      seek(part);
      file.readFully(slot.array());
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read the voucher", e);
    }
    var numbers =
        new long[slot.getInt(CHECKED_BYTES) == checksum(slot.array()) ? slot.getInt() : 0];
    slot.asLongBuffer().get(numbers);
    return numbers;
  }

  @Override
  public synchronized void write(Part part, long... numbers) {
    var slot = ByteBuffer.allocate(SLOT_BYTES).putInt(numbers.length);
    slot.asLongBuffer().put(numbers);
    slot.putInt(CHECKED_BYTES, checksum(slot.array()));
    try {
      seek(part);
      file.write(slot.array());
    } catch (IOException e) {
      throw new UncheckedIOException("cannot write the voucher", e);
    }
  }

  @SuppressWarnings("EnumOrdinal")
  private void seek(Part part) throws IOException {
    file.seek((long) part.ordinal() * SLOT_BYTES);
  }

  private static int checksum(byte[] slot) {
    return Checksums.crc32c(slot, 0, CHECKED_BYTES);
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
