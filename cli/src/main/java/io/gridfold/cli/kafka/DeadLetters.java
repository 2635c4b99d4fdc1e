package io.gridfold.cli.kafka;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/**
 * The file that keeps bad records, one JSON object on each line. They wait in memory until their
 * offsets are about to be committed, so a run that commits nothing writes nothing. Several
 * processes may share the file. One thread uses it.
 */
final class DeadLetters {
  private final Path file;
  private final ByteArrayOutputStream waiting = new ByteArrayOutputStream();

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
    waiting.writeBytes(JsonMapper.shared().writeValueAsBytes(line));
    waiting.write('\n');
  }

  int waitingBytes() {
    return waiting.size();
  }

  /** Returns once the records added so far are on disk. */
  void keep() throws IOException {
    if (waiting.size() == 0) {
      return;
    }
    try {
      // A move to another file system deletes the file, and its copy may lack what was written.
      Object written;
      do {
        open().close();
        written = identity();
        append();
      } while (written == null || !written.equals(identity()));
    } catch (IOException e) {
      throw new IOException(
          "cannot keep bad records in " + file + ", so they stay unread: " + e, e);
    }
    waiting.reset();
  }

  private FileChannel open() throws IOException {
    return FileChannel.open(
        file,
        Set.of(StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE),
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
  }

  private @Nullable Object identity() throws IOException {
    try {
      return Files.readAttributes(file, BasicFileAttributes.class).fileKey();
    } catch (NoSuchFileException moved) {
      return null;
    }
  }

  private void append() throws IOException {
    try (var channel = open();
        var _ = channel.lock();
        var folder = FileChannel.open(folder())) {
      endLastLine(channel.position(channel.size()));
      for (var bytes = ByteBuffer.wrap(waiting.toByteArray()); bytes.hasRemaining(); ) {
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
