package io.gridfold.tile;

import io.gridfold.env.DamagedFileException;
import io.gridfold.env.NodeId;
import io.gridfold.env.Tuning;
import io.gridfold.ledger.Context;
import io.gridfold.reading.Rows;
import io.gridfold.reading.RowsCodec;
import io.gridfold.store.TileVersion;
import io.gridfold.tile.TileMessage.NextPage;
import io.gridfold.tile.TileMessage.ScanPage;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The open scans of this node's replicas, each pinning its version. Owned by the main loop. */
final class Scans {
  private static final int ROW_BYTES = 40;

  private static final class Scan {
    final Pinned pinned;

    /** Used by one heavy task at a time, while {@code reading}. */
    TileVersion.@Nullable Cursor cursor;

    boolean reading;
    int page = -1;
    long lastCall;
    byte @Nullable [] rows;

    Scan(Pinned pinned) {
      this.pinned = pinned;
    }
  }

  private final Context context;
  private final Leases<Map<Integer, Scan>> reads;

  Scans(Context context) {
    this.context = context;
    reads = new Leases<>(context.loop(), 30 * Tuning.SECONDS);
  }

  void open(NodeId from, long read, List<Pinned> shares) {
    Map<Integer, Scan> scans = reads.put(from, read, new HashMap<>());
    shares.forEach(pinned -> scans.putIfAbsent(pinned.share().number(), new Scan(pinned)));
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
    } else if (ask.page() == scan.page + 1 && !scan.reading) {
      scan.page++;
      scan.lastCall = ask.call();
      scan.reading = true;
      context
          .loop()
          .<byte @Nullable []>offload(
              context.env().heavy(),
              () -> read(scan),
              rows -> {
                scan.reading = false;
                scan.rows = rows;
                reply(from, scan);
              });
    }
  }

  private void reply(NodeId to, Scan scan) {
    if (!scan.reading) {
      context.send(
          to,
          new ScanPage(
              scan.lastCall, scan.rows != null, scan.rows == null ? new byte[0] : scan.rows));
    }
  }

  /** The next page, no bytes after the last, or null if a file is damaged. */
  private byte @Nullable [] read(Scan scan) {
    try {
      if (scan.cursor == null) {
        scan.cursor = scan.pinned.version().scan(scan.pinned.share().clip());
      }
      Rows rows = scan.cursor.next(context.tuning().pageBytes() / ROW_BYTES);
      return rows == null ? new byte[0] : RowsCodec.encode(rows);
    } catch (DamagedFileException damage) {
      context.loop().execute(() -> scan.pinned.onDamage().accept(damage));
      return null;
    }
  }
}
