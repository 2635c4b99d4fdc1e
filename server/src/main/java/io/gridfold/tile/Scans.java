package io.gridfold.tile;

import io.gridfold.env.DamagedFileException;
import io.gridfold.env.HeapShare;
import io.gridfold.env.Hold;
import io.gridfold.env.NodeId;
import io.gridfold.env.OutdatedException;
import io.gridfold.env.Pacer;
import io.gridfold.env.Tuning;
import io.gridfold.env.Turn;
import io.gridfold.ledger.Context;
import io.gridfold.ledger.NodeInfo;
import io.gridfold.reading.Selection;
import io.gridfold.reading.StoredRows;
import io.gridfold.store.TileVersion;
import io.gridfold.tile.TileMessage.NextPage;
import io.gridfold.tile.TileMessage.Outcome;
import io.gridfold.tile.TileMessage.Result;
import io.gridfold.tile.TileMessage.Results;
import io.gridfold.tile.TileMessage.ScanPage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The open scans of this node's replicas, each pinning its version. Owned by the main loop. */
final class Scans {
  private static final Logger LOG = LoggerFactory.getLogger(Scans.class);
  private static final int ROW_BYTES = 40;

  private static final class Scan {
    final long openedAtNanos;

    /** The rows that were unsealed then. They stay in the heap for as long as this pins them. */
    final long memoryBytes;

    /** Which start of its reader opened it. */
    final long incarnation;

    /** Null after the last page. */
    @Nullable Pinned pinned;

    /** Used by one heavy task at a time, while {@code reading}. */
    TileVersion.@Nullable Cursor cursor;

    /** Breaks off the page that is being read. */
    volatile boolean ended;

    Hold hold;
    boolean reading;
    int page = -1;
    long lastCall;
    byte @Nullable [] rows;

    Scan(Pinned pinned, long incarnation, long openedAtNanos, long memoryBytes) {
      this.incarnation = incarnation;
      this.pinned = pinned;
      hold = pinned.version().hold();
      this.openedAtNanos = openedAtNanos;
      this.memoryBytes = memoryBytes;
    }

    void release() {
      hold.close();
      hold = Hold.NONE;
    }

    void end() {
      ended = true;
      release();
    }

    /** Only before its last page. */
    int tile() {
      return Objects.requireNonNull(pinned).share().tile();
    }

    boolean wasOpenedWith(Scan other) {
      return Math.abs(openedAtNanos - other.openedAtNanos) < Tuning.REQUEST_NANOS;
    }
  }

  private final Context context;
  private final Leases<Map<Integer, Scan>> reads;
  private final Tiles tiles;
  private final Pacer shedder;

  Scans(Context context, Tiles tiles) {
    this.context = context;
    this.tiles = tiles;
    shedder = new Pacer(context.loop(), () -> Tuning.SECONDS, this::shed);
    reads =
        new Leases<>(
            context.loop(), 30 * Tuning.SECONDS, scans -> scans.values().forEach(Scan::end));
  }

  /**
   * Pins the shares at once, but says so only by way of the threads that will read them. While
   * those wait for a disk that hangs, the gateway so turns to another replica, which it cannot do
   * once the export has begun.
   */
  void open(NodeId from, long read, List<Pinned> shares) {
    var results = new ArrayList<Result>();
    Map<Integer, Scan> scans = reads.put(from, read, new HashMap<>());
    for (Pinned pinned : shares) {
      long bytes =
          tiles.follower(pinned.share().tile()) instanceof Follower follower
              ? follower.store.size().memoryBytes() + follower.store.size().headBytes()
              : 0;
      try {
        scans.computeIfAbsent(
            pinned.share().number(),
            _ -> new Scan(pinned, incarnation(from), context.nowNanos(), bytes));
        results.add(Result.of(pinned.share(), Outcome.DONE));
      } catch (OutdatedException _) {
        results.add(Result.of(pinned.share(), Outcome.OUTDATED));
      }
    }
    shedder.later();
    if (!results.isEmpty()) {
      context
          .loop()
          .offload(
              context.env().heavy(),
              () -> new Results(read, results, 0, tiles.coldRanks()),
              opened -> context.send(from, opened));
    }
  }

  void keep(NodeId from, long read) {
    reads.renew(from, read);
  }

  void end(NodeId from, long read) {
    reads.end(from, read);
  }

  void next(NodeId from, NextPage ask) {
    Map<Integer, Scan> scans = reads.renew(from, ask.read());
    Scan scan = scans == null ? null : scans.get(ask.share());
    if (scan == null) {
      context.send(from, new ScanPage(ask.call(), false, new byte[0]));
    } else if (ask.page() == scan.page) {
      scan.lastCall = Math.max(scan.lastCall, ask.call());
      reply(from, scan);
    } else if (ask.page() == scan.page + 1
        && !scan.reading
        && scan.pinned instanceof Pinned pinned) {
      scan.page++;
      scan.lastCall = ask.call();
      scan.reading = true;
      context
          .loop()
          .<byte @Nullable []>offload(
              context.env().heavy(),
              () -> readUntilEnded(scan, pinned),
              rows -> {
                scan.reading = false;
                scan.rows = rows;
                if (rows != null && rows.length == 0) {
                  scan.pinned = null;
                  scan.cursor = null;
                  scan.release();
                }
                reply(from, scan);
              });
    }
  }

  /**
   * Slow reads of different cuts each keep other rows in the heap. The oldest may finish, and so
   * may those that fit beside it in an eighth of the heap or are small, as a hand-over is. Scans of
   * a tile that were opened together pin the same rows, which count once. Those of a node that is
   * down or has restarted come last, so that they break no other.
   */
  private void shed() {
    long[] keptBytes = {0};
    long shareBytes = context.tuning().bytesFor(HeapShare.EXPORTS);
    var countedByTile = new HashMap<Integer, List<Scan>>();
    Predicate<Map<Integer, Scan>> overflows =
        scans -> {
          shedder.later();
          var own =
              scans.values().stream()
                  .filter(this::isLingering)
                  .filter(scan ->
                      countedByTile.getOrDefault(scan.tile(), List.of()).stream()
                          .noneMatch(scan::wasOpenedWith))
                  .toList();
          long bytes = own.stream().mapToLong(scan -> scan.memoryBytes).sum();
          long limitBytes = bytes > shareBytes / 5 ? shareBytes / 5 * 4 : shareBytes;
          if (bytes > 0 && keptBytes[0] > 0 && keptBytes[0] + bytes > limitBytes) {
            return true;
          }
          keptBytes[0] += bytes;
          own.forEach(
              scan -> countedByTile.computeIfAbsent(scan.tile(), _ -> new ArrayList<>()).add(scan));
          return false;
        };
    reads.endIf((reader, scans) -> {
      boolean ends = isThere(reader, scans) && overflows.test(scans);
      if (ends) {
        LOG.warn(
            "an export was broken off, because older ones hold the memory for them; run fewer at once, or read them faster");
      }
      return ends;
    });
    reads.endIf((reader, scans) -> !isThere(reader, scans) && overflows.test(scans));
  }

  private boolean isThere(NodeId reader, Map<Integer, Scan> scans) {
    return context.map().isUp(reader)
        && scans.values().stream().allMatch(scan -> scan.incarnation == incarnation(reader));
  }

  private long incarnation(NodeId node) {
    return context.map().node(node) instanceof NodeInfo info ? info.incarnation() : 0;
  }

  private boolean isLingering(Scan scan) {
    return scan.pinned != null && context.nowNanos() - scan.openedAtNanos > Tuning.REQUEST_NANOS;
  }

  private void reply(NodeId to, Scan scan) {
    if (!scan.reading) {
      context.send(
          to,
          new ScanPage(
              scan.lastCall, scan.rows != null, scan.rows == null ? new byte[0] : scan.rows));
    }
  }

  /** As {@link #read}, and null if the scan ends meanwhile. */
  private byte @Nullable [] readUntilEnded(Scan scan, Pinned pinned) {
    var page = new AtomicReference<byte @Nullable []>();
    Turn.runUntil(() -> scan.ended, () -> page.set(read(scan, pinned)));
    return page.get();
  }

  /** The next page, no bytes after the last, or null if a file is damaged. */
  private byte @Nullable [] read(Scan scan, Pinned pinned) {
    try {
      if (scan.cursor == null) {
        Selection selection = Objects.requireNonNullElse(pinned.share().scanned(), Selection.ALL);
        scan.cursor = pinned.version().scan(pinned.share().clip(), selection);
      }
      StoredRows rows = scan.cursor.nextStored(context.tuning().pageBytes() / ROW_BYTES);
      return rows == null ? new byte[0] : rows.encode();
    } catch (DamagedFileException damage) {
      context.loop().execute(() -> pinned.onDamage().accept(damage));
      return null;
    } catch (OutdatedException _) {
      // The scan has ended, and let go of its version.
      return null;
    }
  }
}
