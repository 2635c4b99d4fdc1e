package io.gridfold.tile.read;

import io.gridfold.env.DamagedFileException;
import io.gridfold.env.NodeId;
import io.gridfold.env.OutdatedException;
import io.gridfold.env.Pacer;
import io.gridfold.env.Tuning;
import io.gridfold.env.Turn;
import io.gridfold.ledger.Context;
import io.gridfold.reading.StoredRows;
import io.gridfold.store.Scannable;
import io.gridfold.store.SpilledVersion;
import io.gridfold.store.TileVersion;
import io.gridfold.tile.Leases;
import io.gridfold.tile.TileMessage.HoldScans;
import io.gridfold.tile.TileMessage.KeepScans;
import io.gridfold.tile.TileMessage.NextPage;
import io.gridfold.tile.TileMessage.Outcome;
import io.gridfold.tile.TileMessage.Result;
import io.gridfold.tile.TileMessage.ScanPage;
import io.gridfold.tile.TileMessage.ScanStart;
import io.gridfold.tile.TileMessage.ScansHeld;
import io.gridfold.tile.TileMessage.Share;
import io.gridfold.tile.follow.Follower;
import io.gridfold.tile.replica.Replica;
import io.gridfold.tile.replica.Tiles;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Serves the scans of this node's replicas, each at its reader's cut. Owned by the main loop. */
public final class Scans {
  private static final int ROW_BYTES = 40;

  /** One reader's share. */
  private final class Held {
    final ScanPins.Pin pin;
    int lastCursor = -1;
    @Nullable Paging paging;
    long askedAtNanos;

    Held(ScanPins.Pin pin) {
      this.pin = pin;
    }

    void dropCursor() {
      if (paging != null) {
        paging.ended = true;
        paging = null;
        countCursor(this, false);
      }
    }
  }

  private static final class Paging {
    final Scannable version;
    final boolean mayBeginAgain;

    /** Used by one heavy task at a time, while {@code reading}. */
    final SectionCursor cursor;

    /** Breaks off the page that is being read. */
    volatile boolean ended;

    boolean reading;
    int number = -1;
    long lastCall;
    ScanPage page = ScanPage.lost(0, Outcome.ABSENT);

    Paging(Scannable version, ScanStart start) {
      this.version = version;
      mayBeginAgain = !start.scan().mayRepeat();
      cursor = new SectionCursor(version, start.scan(), start.boxes(), start.sectionRows());
    }
  }

  private final Context context;
  private final Tiles tiles;
  private final ScanPins pins;
  private final ScanMemory memory;
  private final Pacer evictor;

  /** Those whose cursors have more to give. */
  private final Set<Held> withCursors = new LinkedHashSet<>();

  private final Leases<NavigableMap<Integer, Held>> reads;

  /** A read's end may overtake its other messages, which would then pin a version for nobody. */
  private final Leases<Boolean> ended;

  public Scans(Context context, Tiles tiles) {
    this.context = context;
    this.tiles = tiles;
    memory = new ScanMemory(context.tuning(), tiles.checkpointer()::lendToExports);
    evictor = new Pacer(context.loop(), () -> Tiles.TICK_NANOS, this::dropIdleCursors);
    pins = new ScanPins(context, tiles, memory, this::dropStaleCursors);
    reads = new Leases<>(context.loop(), 30 * Tuning.SECONDS, this::letGo);
    ended = new Leases<>(context.loop(), Tuning.REQUEST_NANOS, _ -> {});
  }

  /** The lowest cut at which a scan holds a version of a dataset, or the highest number. */
  public long oldestCut(int dataset) {
    return pins.oldestCut(dataset);
  }

  /** Deletes what a crash has left. */
  public void start() {
    context.env().io().execute(() -> context.env().disk().deleteIfRoom(SpilledVersion.FILE));
  }

  /**
   * Pins the shares at once, but says so only by way of the threads that will read them. While
   * those wait for a disk that hangs, the gateway so turns to another replica.
   */
  public void onHold(NodeId from, HoldScans ask) {
    context
        .feed()
        .await(
            ask.cut(),
            from,
            () -> {
              if (ended.renew(from, ask.read()) != null) {
                return;
              }
              var held = reads.put(from, ask.read(), new TreeMap<>());
              List<Result> results =
                  ask.shares().stream()
                      .map(share -> Result.of(share, hold(held, ask.cut(), share)))
                      .toList();
              context
                  .loop()
                  .offload(
                      context.env().heavy(),
                      () -> new ScansHeld(ask.read(), results),
                      reply -> context.send(from, reply));
            });
  }

  public void onKeep(NodeId from, KeepScans keep) {
    if (reads.renew(from, keep.read()) instanceof NavigableMap<Integer, Held> held) {
      letGo(held.headMap(keep.firstShare()));
    }
  }

  public void onEnd(NodeId from, long read) {
    reads.end(from, read);
    ended.put(from, read, true);
  }

  public void onNextPage(NodeId from, NextPage ask) {
    if (ended.renew(from, ask.read()) != null) {
      return;
    }
    var shares = reads.put(from, ask.read(), new TreeMap<>());
    reads.renew(from, ask.read());
    Outcome outcome =
        ask.start() instanceof ScanStart start ? begin(shares, ask, start) : Outcome.DONE;
    if (!(shares.get(ask.share().number()) instanceof Held held
        && held.lastCursor == ask.cursor()
        && held.paging instanceof Paging paging)) {
      // Without its cursor it still holds the share, even of a tile that has left the map.
      Outcome lost = shares.containsKey(ask.share().number()) ? Outcome.BEHIND : Outcome.ABSENT;
      context.send(from, ScanPage.lost(ask.call(), outcome == Outcome.DONE ? lost : outcome));
    } else if (ask.page() == paging.number) {
      paging.lastCall = Math.max(paging.lastCall, ask.call());
      reply(from, paging);
    } else if (ask.page() == paging.number + 1 && !paging.reading) {
      paging.number++;
      paging.lastCall = ask.call();
      paging.reading = true;
      held.askedAtNanos = context.nowNanos();

      context
          .loop()
          .offload(
              context.env().heavy(),
              () -> read(held.pin, paging),
              page -> {
                paging.reading = false;
                paging.page = page;
                if (page.rest().isEmpty() && !paging.ended) {
                  countCursor(held, false);
                }
                reply(from, paging);
              });
    }
  }

  private Outcome begin(Map<Integer, Held> shares, NextPage ask, ScanStart start) {
    Outcome outcome = hold(shares, start.cut(), ask.share());
    if (shares.get(ask.share().number()) instanceof Held held
        && held.pin.version instanceof Scannable version
        && ask.cursor() > held.lastCursor) {
      held.dropCursor();
      if (!(start.scan().mayRepeat() ? memory.hasRoomForBackup() : memory.hasRoom())) {
        return Outcome.BEHIND;
      }
      countCursor(held, true);
      held.lastCursor = ask.cursor();
      held.paging = new Paging(version, start);
    }
    return outcome;
  }

  private Outcome hold(Map<Integer, Held> shares, long cut, Share share) {
    if (shares.containsKey(share.number())) {
      return Outcome.DONE;
    }
    if (pins.join(cut, share) instanceof ScanPins.Pin pin) {
      shares.put(share.number(), new Held(pin));
      return Outcome.DONE;
    }
    if (!(tiles.replica(share.tile()) instanceof Replica replica
        && replica.follower instanceof Follower follower)) {
      return Outcome.ABSENT;
    }
    if (cut > context.view().cut() || !follower.hasReached(cut) || !memory.hasRoom()) {
      return Outcome.BEHIND;
    }
    if (!(replica.kept.contains(share.clip())
        && follower.versionAt(cut) instanceof TileVersion version)) {
      return Outcome.OUTDATED;
    }
    try {
      shares.put(share.number(), new Held(pins.add(cut, share, version, follower)));
      return Outcome.DONE;
    } catch (OutdatedException _) {
      return Outcome.OUTDATED;
    }
  }

  private void countCursor(Held held, boolean open) {
    if (open) {
      withCursors.add(held);
      evictor.later();
    } else {
      withCursors.remove(held);
    }
    memory.setCursors(withCursors.size());
  }

  /** A reader then begins its section again. One that would repeat its rows might never end. */
  private void dropIdleCursors() {
    for (Held held : List.copyOf(withCursors)) {
      evictor.later();
      if (memory.cursorsMustShrink()
          && context.nowNanos() - held.askedAtNanos > Tuning.SECONDS
          && held.paging instanceof Paging paging
          && !paging.reading
          && paging.mayBeginAgain) {
        held.dropCursor();
      }
    }
  }

  private void letGo(Map<Integer, Held> shares) {
    for (Held held : shares.values()) {
      held.dropCursor();
      pins.leave(held.pin);
    }
    shares.clear();
  }

  @SuppressWarnings("ReferenceEquality") // Versions are large records.
  private void dropStaleCursors() {
    reads.forEach(shares -> {
      for (Held held : shares.values()) {
        if (held.paging != null && held.paging.version != held.pin.version) {
          held.dropCursor();
        }
      }
      shares.values().removeIf(held -> held.pin.version == null);
    });
  }

  private void reply(NodeId to, Paging paging) {
    if (!paging.reading) {
      ScanPage page = paging.page;
      context.send(to, new ScanPage(paging.lastCall, page.outcome(), page.rest(), page.rows()));
    }
  }

  private ScanPage read(ScanPins.Pin pin, Paging paging) {
    var page = new AtomicReference<>(ScanPage.lost(0, Outcome.ABSENT));
    try {
      Turn.runUntil(
          () -> paging.ended,
          () -> {
            StoredRows rows = paging.cursor.next(context.tuning().pageBytes() / ROW_BYTES);
            byte[] bytes = rows.rows().size() == 0 ? new byte[0] : rows.encode();
            page.set(new ScanPage(0, Outcome.DONE, paging.cursor.rest(), bytes));
          });
    } catch (DamagedFileException | OutdatedException failure) {
      context
          .loop()
          .execute(() -> {
            pins.end(pin);
            if (failure instanceof DamagedFileException damage) {
              pin.onDamage.accept(damage);
            }
          });
    } catch (RuntimeException failure) {
      context.loop().onReadFailed(failure);
      return ScanPage.lost(0, Outcome.FAILED);
    }
    return Objects.requireNonNull(page.get());
  }
}
