package io.gridfold.tile;

import io.gridfold.admission.Asker;
import io.gridfold.env.Message;
import io.gridfold.env.Tuning;
import io.gridfold.peer.Reply;
import io.gridfold.reading.Box;
import io.gridfold.reading.Buckets;
import io.gridfold.reading.Scan;
import io.gridfold.reading.Selection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reading and copying tiles. */
public sealed interface TileMessage extends Message {
  /**
   * One tile's share of a read.
   *
   * @param number its place among all the shares of the read
   * @param part which of the read's buckets it fills
   */
  record Share(int number, int tile, Box clip, int part) {}

  /**
   * Asks for totals at a cut.
   *
   * @param large whether it is known to take long
   * @param leftNanos the time until its request's deadline
   */
  record Read(
      long read,
      long cut,
      Asker asker,
      List<Share> shares,
      List<Buckets> parts,
      boolean large,
      long leftNanos)
      implements TileMessage {
    /** A read of more shares than this is large. */
    public static final int SMALL_SHARES = 32;

    private static final int SMALL_BUCKETS = 256;

    /** A box across the antimeridian is two parts. */
    public static final int SMALL_PARTS = 2;

    private static final int SMALL_CORNERS = 1_000;

    /** Whether a read of these parts is sure to take long. */
    public static boolean isLarge(List<Buckets> parts) {
      if (parts.size() > SMALL_PARTS) {
        return true;
      }
      for (Buckets part : parts) {
        if (part.count() > SMALL_BUCKETS
            || (part.selection() instanceof Selection some && some.corners() > SMALL_CORNERS)) {
          return true;
        }
      }
      return false;
    }
  }

  /** How a replica dealt with a share. */
  enum Outcome {
    DONE,
    /** It does not hold the tile now. Ask another. */
    ABSENT,
    /** It no longer has that cut or that box. Start again at a newer cut. */
    OUTDATED,
    /** It is still catching up with the cut, and will answer when it has. */
    BEHIND,
    /** Too many reads wait for a core there. */
    OVERLOADED,
    /** Reading threw an unexpected exception. Another replica may fare better. */
    FAILED
  }

  /** A share's outcome, and when it is done, its packed {@link Totals}. */
  record Result(int share, Outcome outcome, long[] totals) {
    public static Result of(Share share, Outcome outcome) {
      return new Result(share.number(), outcome, new long[0]);
    }
  }

  /**
   * Answers some of a read's shares.
   *
   * @param waitNanos how long another such read would wait for a core there
   * @param coldRanks that node's {@link io.gridfold.store.Stores#coldRanks}
   */
  record Results(long read, List<Result> results, long waitNanos, int coldRanks)
      implements TileMessage {
    /** A replica that is behind gives that as its wait, up to this. */
    public static final long FAR_BEHIND_NANOS = Tuning.SECONDS;

    @Override
    public int bulkBytes() {
      int bytes = 0;
      for (Result result : results) {
        bytes += result.totals.length * Long.BYTES;
      }
      return bytes < 65_536 ? 0 : bytes;
    }
  }

  /** The read needs nothing more from this node. */
  record EndRead(long read) implements TileMessage {}

  /** Asks a replica to keep some shares at a cut, so that they can be scanned. */
  record HoldScans(long read, long cut, List<Share> shares) implements TileMessage {}

  /** Says which of them it keeps. */
  record ScansHeld(long read, List<Result> results) implements TileMessage {}

  /** The read's shares from this number on are still wanted. */
  record KeepScans(long read, int firstShare) implements TileMessage {}

  /** None of them is. */
  record EndScans(long read) implements TileMessage {}

  /**
   * What a cursor reads.
   *
   * @param boxes the share's clip, or the {@code rest} of another cursor's page
   */
  record ScanStart(long cut, Scan scan, List<Box> boxes, long sectionRows) {}

  /**
   * Asks for a page of a share. Asking again gives the same page.
   *
   * @param cursor a higher number replaces the share's cursor
   * @param start only with page 0
   */
  record NextPage(
      long call, long read, Share share, int cursor, int page, @Nullable ScanStart start)
      implements TileMessage {}

  /**
   * Encoded rows, or no bytes. Unless the outcome is {@code DONE}, the cursor is lost.
   *
   * @param rest the boxes that are not finished, the first of which has these rows
   */
  record ScanPage(long call, Outcome outcome, List<Box> rest, byte[] rows)
      implements TileMessage, Reply {
    public static ScanPage lost(long call, Outcome outcome) {
      return new ScanPage(call, outcome, List.of(), new byte[0]);
    }

    @Override
    public int bulkBytes() {
      return rows.length;
    }
  }

  /**
   * The leader would drop a copy of these tiles, once this node's are {@code Holdings.verified}.
   */
  record Verify(List<Integer> tiles) implements TileMessage {}

  /** Asks a replica for its newest checkpoint. */
  record AskCopy(long call, int tile) implements TileMessage {}

  /** One file of a checkpoint. */
  record FileSize(String name, long bytes) {}

  /**
   * A checkpoint that the replica keeps readable for a while; {@code cut} is 0 if it has none.
   *
   * @param mapCut its files may lack rows that the map at this cut no longer gives the tile
   */
  record CopyOffer(long call, long cut, long mapCut, byte[] manifest, List<FileSize> files)
      implements TileMessage, Reply {}

  /** Asks a replica for the segments into which it has regrouped some old times. */
  record AskHour(long call, int tile, Box times) implements TileMessage {}

  /**
   * Those segments, if it has any, which it keeps readable as it does a {@link CopyOffer}'s.
   *
   * @param busy whether its node is regrouping something, and so may yet come to these times
   * @param cut its files are the tile at this cut
   * @param lastCut none of the segments' rows was first stored after this one
   */
  record HourOffer(
      long call,
      boolean busy,
      long cut,
      long lastCut,
      long mapCut,
      byte[] manifest,
      List<FileSize> files)
      implements TileMessage, Reply {}

  /** Asks for part of a file of the offer that answered the call {@code offer}. */
  record AskBytes(long call, long offer, int file, long offset, int length)
      implements TileMessage {}

  /** The bytes, or none if the offer has lapsed. */
  record FileBytes(long call, byte[] bytes) implements TileMessage, Reply {
    @Override
    public int bulkBytes() {
      return bytes.length;
    }
  }
}
