package io.gridfold.cli.data;

import io.gridfold.env.AtomicFile;
import io.gridfold.runtime.FileDisk;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Pattern;

/**
 * A file that takes its target's name once it is whole and on disk. It is locked until then, so a
 * later run can tell what a killed one left, and delete that. One thread uses it.
 */
final class PartFile extends OutputStream {
  /** The file is synced every few megabytes, and meanwhile the download goes on. */
  private static final int WAITING_WRITES = 128;

  private final Pipeline writes = Pipeline.inOrder(WAITING_WRITES);
  private final Path target;
  private final AtomicFile file;
  private final FileChannel lock;

  /** The target's path is absolute. */
  PartFile(Path target) throws IOException {
    this.target = target;
    if (!Files.isDirectory(folder())) {
      throw new IOException(target.getParent() + ": no such folder");
    }
    deleteLeftovers();
    String name = String.valueOf(target.getFileName());
    String draft = name + "." + ThreadLocalRandom.current().nextLong(Long.MAX_VALUE) + ".part";
    file = new AtomicFile(new FileDisk(folder()), name, draft);
    Path part = target.resolveSibling(draft);
    part.toFile().deleteOnExit();
    lock = FileChannel.open(part, StandardOpenOption.WRITE);
    // Before the lock is taken, since this may open the file, and closing that would let it go.
    if (Files.exists(target)) {
      Files.setPosixFilePermissions(part, Files.getPosixFilePermissions(target));
    }
    lock.lock();
  }

  @Override
  public void write(int one) {
    write(new byte[] {(byte) one}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) {
    byte[] copy = Arrays.copyOfRange(bytes, offset, offset + length);
    writes.submit(() -> file.append(ByteBuffer.wrap(copy)));
  }

  /** Throws if an earlier write has failed. */
  @Override
  public void flush() {
    writes.await();
  }

  void commit() {
    flush();
    file.commit();
  }

  /** Deletes the part, unless it was committed. */
  @Override
  public void close() throws IOException {
    try (lock;
        file;
        writes) {
      writes.settle();
    }
  }

  private Path folder() {
    return target.resolveSibling(".");
  }

  private void deleteLeftovers() throws IOException {
    var name = Pattern.compile(Pattern.quote(target.getFileName() + ".") + "[0-9]+\\.part");
    try (var parts =
        Files.newDirectoryStream(
            folder(),
            file ->
                name.matcher(String.valueOf(file.getFileName())).matches()
                    && Files.isRegularFile(file, LinkOption.NOFOLLOW_LINKS))) {
      for (Path left : parts) {
        try (var opened = FileChannel.open(left, StandardOpenOption.WRITE)) {
          if (opened.tryLock() != null) {
            Files.delete(left);
            Progress.say("deleted " + left.normalize() + ", which an interrupted run left");
          }
        } catch (FileSystemException e) {
          Progress.say("cannot delete what an earlier run left: " + e);
        }
      }
    }
  }
}
