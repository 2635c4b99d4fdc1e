package io.gridfold.consensus;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import io.gridfold.env.AtomicFile;
import io.gridfold.env.DamagedFileException;
import io.gridfold.env.Disk;
import io.gridfold.env.DiskFullException;
import io.gridfold.env.NodeId;
import io.gridfold.env.Stored;
import io.gridfold.env.StoredBody;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A member's state on its disk. In {@code log}, the first {@link Frame} is a whole state and the
 * others are changes to it, so whatever precedes a torn or damaged frame is a state that the member
 * once had: an old disk, which every start allows for.
 *
 * <p>A sole voter has nobody to ask whether its disk is old, a member that trusts its disk may not
 * wait to, and a damaged last frame looks like a torn one. So after each sync of the log those add
 * its last index and its length to {@code reach}, and sync that before anything is acknowledged.
 * Owned by the consensus loop.
 */
final class RaftLogFile {
  private static final Logger LOGGER = LoggerFactory.getLogger(RaftLogFile.class);

  static final String FOLDER = "ledger";
  static final String LOG = "log";
  static final String REACH = "reach";

  /**
   * A log that could not be read. The error may pass, and it may be among the last, so it is kept
   * for as long as {@code log} has no entry.
   */
  static final String KEPT = "log-unreadable";

  /** An empty file, which says that a member could not read the log. */
  private static final String UNREADABLE = "unreadable";

  /** A file by which an operator says, for one start, that an old log is the wanted one. */
  private static final String TRUSTED = "trusted";

  /**
   * An empty file, which says that a voucher has shown the log that ends at its index to be old.
   */
  private static final String OUTDATED = "outdated-";

  /**
   * What a member remembers besides its log.
   *
   * @param known the newest members known to be committed; the log may not have reached them
   * @param blank the member started with no log, and has not caught up since
   * @param doubted the log may have lost a synced frame, and the member has not caught up since
   */
  record Standing(
      @JsonProperty("founders") List<NodeId> founders,
      @JsonProperty("term") int term,
      @JsonProperty("votedFor") @Nullable NodeId votedFor,
      @JsonProperty("known") Group known,
      @JsonProperty("blank") boolean blank,
      @JsonProperty("doubted") @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean doubted) {
    Standing founded(List<NodeId> newFounders) {
      return new Standing(newFounders, term, votedFor, known, blank, doubted);
    }

    Standing voting(int newTerm, @Nullable NodeId candidate) {
      return new Standing(founders, newTerm, candidate, known, blank, doubted);
    }

    Standing knowing(Group newKnown, boolean isBlank) {
      return new Standing(founders, term, votedFor, newKnown, isBlank, doubted);
    }

    Standing doubting(boolean isDoubted) {
      return new Standing(founders, term, votedFor, known, blank, isDoubted);
    }
  }

  /** One atomic change: the log is cut off before {@code fromIndex}, and the entries follow. */
  record Frame(
      @JsonProperty("standing") @Nullable Standing standing,
      @JsonProperty("snapshot") @Nullable Snapshot snapshot,
      @JsonProperty("fromIndex") long fromIndex,
      @JsonProperty("entries") List<RaftEntry> entries) {}

  private final Disk disk;
  private final FrameFile log;
  private final FrameFile reach;
  private long firstFrameBytes;

  /** Whether {@code reach} has been written since the log was replaced. */
  private boolean reaching;

  private @Nullable DamagedFileException damage;
  private @Nullable DamagedFileException readError;

  /** Whether there is a {@link #KEPT} log, as far as this has read and written. */
  private boolean keeping;

  /** The name is {@link #LOG}, or {@link #KEPT} for one that is only read. */
  RaftLogFile(Disk disk, String name) {
    this.disk = disk;
    log = new FrameFile(disk, FOLDER, name);
    reach = new FrameFile(disk, FOLDER, REACH);
  }

  /** Reads the frames up to the first bad one. A file that cannot be read gives none. */
  List<Frame> read() {
    List<String> names = disk.list(FOLDER);
    keeping = names.contains(KEPT);
    var frames = new ArrayList<Frame>();
    try {
      damage = log.read(names, body -> frames.add(Stored.decode(body, Frame.class)));
    } catch (DamagedFileException unreadable) {
      damage = unreadable;
      readError = unreadable;
      return List.of();
    }
    if (keeping && damage == null && frames.isEmpty()) {
      damage =
          new DamagedFileException(
              FOLDER + "/" + LOG, "it could not be read, and is kept as " + FOLDER + "/" + KEPT);
    }
    return frames;
  }

  boolean isKeeping() {
    return keeping;
  }

  /** Moves the log out of a member's sight. If one is kept already, this one has no entry. */
  static void keep(Disk disk) {
    List<String> names = disk.list(FOLDER);
    if (names.contains(KEPT)) {
      disk.delete(FOLDER + "/" + LOG);
    } else if (names.contains(LOG)) {
      disk.rename(FOLDER + "/" + LOG, FOLDER + "/" + KEPT);
    }
    disk.syncFolder(FOLDER);
  }

  /** Makes the kept log the log again. To a member that is an old disk. */
  static void takeBack(Disk disk) {
    disk.rename(FOLDER + "/" + KEPT, FOLDER + "/" + LOG);
    disk.syncFolder(FOLDER);
  }

  /** Call it once a leader has shown that the group goes on without the kept log. */
  void dropKept() {
    if (keeping) {
      delete(KEPT);
      keeping = false;
    }
  }

  /** What {@link #read} stopped at, unless that was the end or may be a torn tail. */
  @Nullable DamagedFileException damage() {
    return damage;
  }

  /** The damage, if it is that the file could not be read. */
  @Nullable DamagedFileException readError() {
    return readError;
  }

  /**
   * Throws the error that {@link #read} met, unless an earlier one is marked. An error that passes
   * may hit every member at once, so one read gives no log up.
   */
  void stopAtFirstReadError() {
    if (readError == null) {
      forgetReadErrors();
    } else if (!disk.list(FOLDER).contains(UNREADABLE)) {
      AtomicFile.write(disk, FOLDER + "/" + UNREADABLE, new byte[0]);
      throw readError;
    }
  }

  private void forgetReadErrors() {
    readError = null;
    delete(UNREADABLE);
  }

  boolean isTrusted() {
    return disk.list(FOLDER).contains(TRUSTED);
  }

  void spendTrust() {
    disk.list(FOLDER).stream().filter(name -> name.startsWith(OUTDATED)).forEach(this::delete);
    delete(TRUSTED);
  }

  /** A word that no start waits for would go into an image, and vouch for that. */
  void dropUnaskedTrust() {
    if (isTrusted() && disk.deleteIfRoom(FOLDER + "/" + TRUSTED)) {
      LOGGER.warn(
          "ledger/trusted is deleted, since this node serves. Create it only when a start asks for it.");
    }
  }

  boolean isMarkedOutdated(long lastIndex) {
    return disk.list(FOLDER).contains(OUTDATED + lastIndex);
  }

  /** Keeps that verdict over a reboot, if there is room. */
  void markOutdated(long lastIndex) {
    AtomicFile.writeIfRoom(disk, FOLDER + "/" + OUTDATED + lastIndex, new byte[0]);
  }

  private void delete(String mark) {
    if (disk.list(FOLDER).contains(mark)) {
      disk.delete(FOLDER + "/" + mark);
      disk.syncFolder(FOLDER);
    }
  }

  /** An index that the log has reached, or 0. */
  long readReach() {
    return readReached()[0];
  }

  /** That index, and the log's length then. That is 0 if it was another file's, or left out. */
  private long[] readReached() {
    var last = new long[2];
    reach.read(
        disk.list(FOLDER),
        body -> {
          var bytes = new byte[last.length * Long.BYTES];
          body.readFully(bytes);
          var fields = ByteBuffer.wrap(bytes);
          last[0] = fields.getLong();
          last[1] =
              fields.getInt() == log.firstChecksum() ? Integer.toUnsignedLong(fields.getInt()) : 0;
        });
    return last;
  }

  /** Whether a log has lost a frame that had been synced. */
  enum Loss {
    NONE,
    POSSIBLE,
    CERTAIN
  }

  /**
   * That of the log that was read, which ends at this index. A bad tail counts as torn only if
   * {@code reach} ends just where that begins, or one sound frame before, which a crash kept it
   * from following. After a crash between replacing the two files, only the index counts.
   */
  Loss loss(long lastIndex) {
    long[] reached;
    try {
      reached = readReached();
    } catch (DamagedFileException _) {
      reached = new long[2];
    }
    if (damage == null && reach.wasWhole() && reached[1] > 0 && reached[1] == log.lastFrameAt()) {
      return Loss.NONE;
    }
    int order = Arrays.compare(new long[] {lastIndex, log.soundBytes()}, reached);
    boolean badTail = log.size() > log.soundBytes();
    if (damage != null || lastIndex < reached[0] || (badTail && order < 0)) {
      return Loss.CERTAIN;
    }
    return order < 0 || (badTail && (order > 0 || !reach.wasWhole())) ? Loss.POSSIBLE : Loss.NONE;
  }

  /**
   * Whether neither file was whole when it was read. A sole voter syncs them in turn, so a crash
   * tears only one, and the other says what was acknowledged.
   */
  boolean areBothEndsBad() {
    return log.size() > 0 && !log.wasWhole() && !reach.wasWhole();
  }

  /** Begins the next log beside this one, on any thread. Null if there is no room. */
  static FrameFile.@Nullable Begun begin(Disk disk, Frame whole) {
    return FrameFile.Begun.with(StoredBody.of(whole), disk, FOLDER + "/" + LOG);
  }

  /**
   * Atomically and durably replaces the log with one that holds this whole state.
   *
   * @param begun if given, it has the same snapshot
   */
  void replace(Frame whole, FrameFile.@Nullable Begun begun) {
    close();
    reaching = false;
    if (readError != null) {
      keep(disk);
      keeping = true;
      forgetReadErrors();
    }
    if (begun == null
        || !log.replace(
            begun,
            StoredBody.of(new Frame(whole.standing, null, whole.fromIndex, whole.entries)))) {
      log.replace(StoredBody.of(whole));
    }
    firstFrameBytes = log.size();
    spendTrust();
  }

  /**
   * Whether the log may go on where it ends, if there is no room to replace it. That takes room of
   * its own, since a log that is never replaced would use up the disk's reserve.
   */
  boolean canReopen() {
    return damage == null && log.hasRoomLeft();
  }

  void reopen() {
    log.reopen();
    firstFrameBytes = log.size();
    spendTrust();
  }

  /** Durably adds a change. */
  void append(Frame change) {
    log.append(StoredBody.of(change));
  }

  /** Durably adds where the synced log ends. */
  void reach(long index) {
    if (reaching) {
      reach.append(endAt(index));
    } else {
      reach.replace(endAt(index));
      reaching = true;
    }
  }

  /**
   * The same in one record, since a member with fellows goes on when its disk is full. If even that
   * fails the file goes, since it would vouch for an earlier end.
   */
  void reachInPlace(long index) {
    StoredBody end = endAt(index);
    try {
      if (!reaching || !reach.overwrite(end)) {
        reach.replace(end);
      }
      reaching = true;
    } catch (DiskFullException _) {
      reaching = reach.overwrite(end);
      if (!reaching) {
        delete(REACH);
      }
    }
  }

  private StoredBody endAt(long index) {
    var fields = ByteBuffer.allocate(2 * Long.BYTES).putLong(index).putInt(log.firstChecksum());
    return StoredBody.ofBytes(fields.putInt((int) log.size()).array());
  }

  /** The size of the changes since the log was last replaced. */
  long appendedBytes() {
    return log.size() - firstFrameBytes;
  }

  /** See {@link FrameFile#scrub}. */
  void scrub() {
    log.scrub();
    if (reaching) {
      reach.scrub();
    }
  }

  void close() {
    log.close();
    reach.close();
  }
}
