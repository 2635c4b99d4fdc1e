package io.gridfold.cli.kafka;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/**
 * The file that keeps bad records, one JSON object on each line. They wait in memory until their
 * offsets are about to be committed, so a run that commits nothing writes nothing. Several
 * processes may share the file. One thread uses it.
 */
final class DeadLetters {
  /** Far longer than from the end of a copy to the deletion of its original. */
  private static final long MOVE_NANOS = TimeUnit.SECONDS.toNanos(5);

  private static final int MOST_RECENT_BYTES = 8 << 20;

  private record Written(long nanos, byte[] lines) {}

  private final Path file;
  private final ByteArrayOutputStream waiting = new ByteArrayOutputStream();

  /** What a copy that is being made just now may lack, and the file that has it. */
  private final ArrayDeque<Written> recent = new ArrayDeque<>();

  private long recentBytes;
  private @Nullable Object recentFile;

  /** While it is open, no new file can get the identity of that one. */
  private @Nullable FileChannel pinned;

  /** Fails now if it would fail at the first bad record. */
  DeadLetters(Path file) throws IOException {
    this.file = file.toAbsolutePath();
    if (Files.exists(file)
        ? !Files.isRegularFile(file) || !Files.isWritable(file)
        : !Files.isWritable(folder())) {
      throw new IOException(
          "cannot keep bad records in " + this.file + ". Give a file to write with --dead-letter");
    }
  }

  Path file() {
    return file;
  }

  void add(ConsumerRecord<byte[], byte[]> record, String cause) {
    var line =
        JsonMapper.shared()
            .createObjectNode()
            .put("topic", record.topic())
            .put("partition", record.partition())
            .put("offset", record.offset())
            .put("cause", cause)
            .put("value", new String(record.value(), StandardCharsets.UTF_8))
            .put("value_base64", record.value());
    if (record.key() != null) {
      line.put("key_base64", record.key());
    }
    waiting.writeBytes(JsonMapper.shared().writeValueAsBytes(line));
    waiting.write('\n');
  }

  int waitingBytes() {
    return waiting.size();
  }

  /** Returns once the records added so far are on disk. */
  void keep() throws IOException {
    try {
      repeatIfMoved();
      if (waiting.size() > 0) {
        byte[] lines = waiting.toByteArray();
        write(lines);
        recent.add(new Written(System.nanoTime(), lines));
        recentBytes += lines.length;
      }
    } catch (IOException e) {
      throw new IOException(
          "cannot keep bad records in " + file + ", so they stay unread: " + e, e);
    }
    waiting.reset();
  }

  /** Before the process ends, waits out a move that may have missed the latest lines. */
  void outwaitMove() throws IOException {
    repeatIfMoved();
    while (!recent.isEmpty() && System.nanoTime() - recent.getLast().nanos < MOVE_NANOS) {
      LockSupport.parkNanos(MOVE_NANOS / 50);
      repeatIfMoved();
    }
  }

  /**
   * A move to another file system is a copy and then a deletion, and takes no lock. So the latest
   * lines are written again when the file has left its folder.
   */
  private void repeatIfMoved() throws IOException {
    if (recent.isEmpty()) {
      pin(null);
      return;
    }
    long lookedNanos = System.nanoTime();
    if (Objects.equals(recentFile, identity(file))) {
      while (!recent.isEmpty()
          && (lookedNanos - recent.element().nanos > MOVE_NANOS
              || (recent.size() > 1 && recentBytes > MOST_RECENT_BYTES))) {
        recentBytes -= recent.remove().lines.length;
      }
    } else if (isInFolder(recentFile)) {
      recent.clear();
      recentBytes = 0;
    } else {
      write(new byte[0]);
    }
  }

  private boolean isInFolder(@Nullable Object wanted) throws IOException {
    try (var files = Files.newDirectoryStream(folder())) {
      for (Path other : files) {
        if (Objects.equals(wanted, identity(other, LinkOption.NOFOLLOW_LINKS))) {
          return true;
        }
      }
    }
    return false;
  }

  /** The file may be moved at any step of this, so any other file gets the recent lines too. */
  private void write(byte[] lines) throws IOException {
    for (boolean again = false; ; again = true) {
      pin(open());
      Object written = identity(file);
      var all = new ByteArrayOutputStream();
      if (again || !Objects.equals(written, recentFile)) {
        recent.forEach(earlier -> all.writeBytes(earlier.lines));
      }
      all.writeBytes(lines);
      append(all.toByteArray());
      if (written != null && written.equals(identity(file))) {
        recentFile = written;
        return;
      }
    }
  }

  private void pin(@Nullable FileChannel channel) throws IOException {
    try (var _ = pinned) {
      pinned = channel;
    }
  }

  private FileChannel open() throws IOException {
    return FileChannel.open(
        file,
        Set.of(StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE),
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
  }

  private static @Nullable Object identity(Path file, LinkOption... links) throws IOException {
    try {
      return Files.readAttributes(file, BasicFileAttributes.class, links).fileKey();
    } catch (NoSuchFileException moved) {
      return null;
    }
  }

  private void append(byte[] lines) throws IOException {
    try (var channel = open();
        var _ = channel.lock();
        var folder = FileChannel.open(folder())) {
      endLastLine(channel.position(channel.size()));
      for (var bytes = ByteBuffer.wrap(lines); bytes.hasRemaining(); ) {
        channel.write(bytes);
      }
      channel.force(true);
      folder.force(true);
    }
  }

  /** A run that was killed may have left half a line. */
  private static void endLastLine(FileChannel channel) throws IOException {
    var last = ByteBuffer.allocate(1);
    if (channel.size() > 0 && channel.read(last, channel.size() - 1) == 1 && last.get(0) != '\n') {
      channel.write(ByteBuffer.wrap(new byte[] {'\n'}));
    }
  }

  Path folder() {
    return file.resolveSibling(".");
  }
}
