package io.gridfold.consensus;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.gridfold.env.Checksums;
import io.gridfold.env.Disk;
import io.gridfold.env.DiskFullException;
import io.gridfold.env.NodeId;
import io.gridfold.env.Stored;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The one file that holds all of a member's state: a run of frames, each a length, a CRC-32C and a
 * {@link Frame} in {@link Stored}'s versioned format. The first frame is a whole state and the
 * others are changes to it, so whatever precedes a torn or damaged frame is a state that the member
 * once had: an old disk, which every start allows for. Owned by the consensus loop.
 */
final class LogFile {
  private static final Logger LOG = LoggerFactory.getLogger(LogFile.class);
  private static final String FOLDER = "ledger";
  private static final String PATH = FOLDER + "/log";
  private static final String DRAFT = FOLDER + "/log.new";
  private static final int HEADER_BYTES = 2 * Integer.BYTES;

  /**
   * What a member remembers besides its log.
   *
   * @param known the newest members known to be committed; the log may not have reached them
   * @param blank the member started with no log, and has not caught up since
   */
  record Standing(
      @JsonProperty("founders") List<NodeId> founders,
      @JsonProperty("term") int term,
      @JsonProperty("votedFor") @Nullable NodeId votedFor,
      @JsonProperty("known") Group known,
      @JsonProperty("blank") boolean blank) {}

  /** One atomic change: the log is cut off before {@code fromIndex}, and the entries follow. */
  record Frame(
      @JsonProperty("standing") @Nullable Standing standing,
      @JsonProperty("snapshot") @Nullable Snapshot snapshot,
      @JsonProperty("fromIndex") long fromIndex,
      @JsonProperty("entries") List<Entry> entries) {}

  private final Disk disk;
  private Disk.@Nullable Output output;
  private long appendedBytes;

  LogFile(Disk disk) {
    this.disk = disk;
  }

  /** Reads the frames up to the first bad one. */
  List<Frame> read() {
    var frames = new ArrayList<Frame>();
    if (!disk.list(FOLDER).contains("log")) {
      return frames;
    }
    var bytes = ByteBuffer.wrap(disk.read(PATH, 0, Math.toIntExact(disk.size(PATH))));
    int goodBytes = 0;
    while (bytes.remaining() > HEADER_BYTES) {
      int length = bytes.getInt();
      int checksum = bytes.getInt();
      if (length <= 0 || length > bytes.remaining()) {
        break;
      }
      var body = new byte[length];
      bytes.get(body);
      if (Checksums.crc32c(body) != checksum) {
        break;
      }
      frames.add(Stored.decode(body, Frame.class));
      goodBytes = bytes.position();
    }
    if (goodBytes < bytes.limit()) {
      LOG.warn(
          "{} is torn or damaged after byte {} of {}; the rest will come from the other members",
          PATH,
          goodBytes,
          bytes.limit());
    }
    return frames;
  }

  /** Atomically and durably replaces the file with one that holds this whole state. */
  void replace(Frame whole) {
    close();
    try {
      output = disk.create(DRAFT);
      append(whole);
    } catch (DiskFullException full) {
      close();
      disk.delete(DRAFT);
      throw full;
    }
    disk.rename(DRAFT, PATH);
    disk.syncFolder(FOLDER);
    appendedBytes = 0;
  }

  /** Durably adds a change, with one write and one sync. */
  void append(Frame change) {
    Disk.Output file = Objects.requireNonNull(output);
    byte[] body = Stored.encode(change);
    var frame = ByteBuffer.allocate(HEADER_BYTES + body.length);
    file.append(frame.putInt(body.length).putInt(Checksums.crc32c(body)).put(body).flip());
    file.sync();
    appendedBytes += frame.limit();
  }

  /** The size of the changes since the file was last replaced. */
  long appendedBytes() {
    return appendedBytes;
  }

  void close() {
    if (output != null) {
      output.close();
      output = null;
    }
  }
}
