package io.gridfold.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.gridfold.env.Checksums;
import io.gridfold.env.DamagedFileException;
import io.gridfold.env.NodeId;
import io.gridfold.env.UnusableFolderException;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps other processes out of a folder until it is closed or this process ends. Its file, {@code
 * lock}, also says whose folder this is, on one line: a format version, a checksum and the owner.
 */
public final class FolderLock implements Closeable {
  private static final String NAME = "lock";
  private static final int FORMAT_VERSION = 1;
  private static final Duration CHECK_PERIOD = Duration.ofMillis(250);
  private static final Logger LOG = LoggerFactory.getLogger(FolderLock.class);

  private final Path folder;
  private FileChannel file;
  private Object fileKey;

  /** Another process holds the folder. */
  private static final class InUseException extends IOException {
    InUseException(Path folder) {
      super(folder + " is in use by another Gridfold process");
    }
  }

  /** Creates the folder if needed. The lock lasts only while this object is reachable. */
  public FolderLock(Path folder) throws IOException {
    this(folder, openToWrite(folder), false);
  }

  private FolderLock(Path folder, FileChannel file, boolean shared) throws IOException {
    this.folder = folder;
    this.file = file;
    if (file.tryLock(0, Long.MAX_VALUE, shared) == null) {
      file.close();
      throw new InUseException(folder);
    }
    fileKey = keyOnDisk();
  }

  /** Keeps nodes out of a folder without writing to it. One with no lock file has no node. */
  public static Closeable toRead(Path folder) throws IOException {
    Path lock = folder.resolve(NAME);
    return Files.exists(lock) ? new FolderLock(folder, FileChannel.open(lock), true) : () -> {};
  }

  /** How a folder's owner is recorded. */
  public static String owner(String node, String cluster) {
    return "node " + node + " of cluster " + cluster;
  }

  /** The node whose folder this is, if it says so. Calling it releases this process's lock. */
  public static Optional<NodeId> nodeOf(Path folder) throws IOException {
    Path lock = folder.resolve(NAME);
    if (!Files.exists(lock)) {
      return Optional.empty();
    }
    try (var file = FileChannel.open(lock)) {
      return ownerIn(file)
          .map(owner -> owner.split(" ", 3))
          .filter(words -> words.length == 3)
          .map(words -> new NodeId(words[1]));
    }
  }

  private static Optional<String> ownerIn(FileChannel file) throws IOException {
    var bytes = ByteBuffer.allocate(4096);
    try {
      var _ = FileDisk.readSome(NAME, file, bytes, 0);
    } catch (DamagedFileException _) {
      return Optional.empty();
    }
    String found = UTF_8.decode(bytes.flip()).toString();
    String[] parts = found.strip().split(" ", 3);
    return parts.length == 3 && found.equals(line(parts[2]))
        ? Optional.of(parts[2])
        : Optional.empty();
  }

  private static FileChannel openToWrite(Path folder) throws IOException {
    try {
      Files.createDirectories(folder);
      return FileChannel.open(folder.resolve(NAME), CREATE, READ, WRITE);
    } catch (IOException e) {
      StopReason reason = StopReason.of(new UncheckedIOException("cannot use " + folder, e));
      throw new IOException(reason.cause() + ". " + reason.advice(), e);
    }
  }

  /**
   * Records the owner, or fails if the folder has another. A damaged record counts as none. From
   * then on a thread makes the file again whenever it is deleted or replaced.
   */
  public void claim(String owner) throws IOException {
    record(owner);
    Thread.ofPlatform().name("folder-lock").daemon().start(() -> keep(owner));
  }

  private void keep(String owner) {
    try {
      do {
        Thread.sleep(CHECK_PERIOD);
      } while (renew(owner));
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Says whether the lock is still open. Stops the node if another process was quicker. */
  private synchronized boolean renew(String owner) {
    try {
      if (file.isOpen() && !(Files.exists(folder.resolve(NAME)) && fileKey.equals(keyOnDisk()))) {
        var renewed =
            new FolderLock(
                folder, FileChannel.open(folder.resolve(NAME), CREATE, READ, WRITE), false);
        file.close();
        file = renewed.file;
        fileKey = renewed.fileKey;
        LOG.warn("{} was deleted or replaced, and is locked again.", folder.resolve(NAME));
        record(owner);
      }
    } catch (InUseException e) {
      throw new UnusableFolderException(
          folder + " was taken by another process when its file 'lock' was deleted",
          "Run one process on a folder");
    } catch (IOException e) {
      LOG.debug("Could not lock {} again", folder, e);
    }
    return file.isOpen();
  }

  private Object keyOnDisk() throws IOException {
    return Files.readAttributes(folder.resolve(NAME), BasicFileAttributes.class).fileKey();
  }

  private void record(String owner) throws IOException {
    // Opening the file a second time, and closing that, would release the lock.
    Optional<String> found = ownerIn(file);
    if (found.isEmpty()) {
      file.truncate(0).write(ByteBuffer.wrap(line(owner).getBytes(UTF_8)), 0);
    } else if (!found.orElseThrow().equals(owner)) {
      throw new IOException(folder + " belongs to " + found.orElseThrow() + ", not to " + owner);
    }
    file.force(false);
  }

  private static String line(String owner) {
    return "%d %08x %s\n".formatted(FORMAT_VERSION, Checksums.crc32c(owner.getBytes(UTF_8)), owner);
  }

  @Override
  public synchronized void close() throws IOException {
    file.close();
  }
}
