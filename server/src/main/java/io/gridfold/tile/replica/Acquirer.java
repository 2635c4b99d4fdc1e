package io.gridfold.tile.replica;

import io.gridfold.env.DamagedFileException;
import io.gridfold.env.DiskFullException;
import io.gridfold.env.NodeId;
import io.gridfold.env.Pacer;
import io.gridfold.env.Tuning;
import io.gridfold.ledger.Context;
import io.gridfold.ledger.map.Tile;
import io.gridfold.peer.BulkCalls;
import io.gridfold.store.IncomingFiles;
import io.gridfold.store.StoredTile;
import io.gridfold.store.Stores;
import io.gridfold.store.TileStore;
import io.gridfold.tile.RowSource;
import io.gridfold.tile.TileFolders;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gets replicas their first rows, a few at a time, live tiles first. A replica tries its own files.
 * Failing that it starts empty if the buffer still has its whole history, takes rows over from the
 * tiles that it is planned to replace, or copies a peer's files; see {@link OnlyCopy} for one that
 * has no peer. Owned by the main loop.
 */
final class Acquirer {
  private static final Logger LOG = LoggerFactory.getLogger(Acquirer.class);
  private static final int AT_ONCE = 4;
  private static final int QUIET_AT_ONCE = 2;
  private static final int OPENING_AT_ONCE = 16;
  static final long RETRY_NANOS = 200 * Tuning.MILLIS;

  final CopyRoom room;

  private final Context context;
  private final Tiles tiles;
  private final Stores stores;
  private final RowSource rowSource;
  private final CopyCheck copyCheck;
  private final CopyPace pace;
  private final HourSharing hours;
  private final SetAsideSweep sweep;
  private final BulkCalls fetches;
  private final Pacer pacer;
  private final Pacer retrier;
  private final LongConsumer copiesCounter;

  /** Each kind of attempt is counted apart, so that none waits for a slower or less urgent one. */
  private enum Kind {
    /** It takes milliseconds, and queries wait for it. */
    EMPTY,
    /** Queries are sent to this replica already. */
    SERVING,
    INCOMING,
    /** It waits for serving tiles. */
    HAND_OVER
  }

  private final Map<Replica, Kind> running = new HashMap<>();
  private final Set<Replica> opening = new HashSet<>();

  /** Where the copies that are under way come from. */
  private final Map<Replica, NodeId> sources = new HashMap<>();

  /** Those that have yet to try their own files. At a start that is all of history. */
  private final ArrayDeque<Replica> unopened = new ArrayDeque<>();

  Acquirer(Context context, Tiles tiles, Stores stores, RowSource rowSource, CopyCheck copyCheck) {
    this.context = context;
    this.tiles = tiles;
    this.stores = stores;
    this.rowSource = rowSource;
    this.copyCheck = copyCheck;
    pace = new CopyPace(context);
    hours = new HourSharing(context, stores, pace);
    fetches = new BulkCalls(context.loop(), context.peers());
    room = new CopyRoom(context, tiles.reserve);
    sweep = new SetAsideSweep(context, rowSource, room);
    pacer = new Pacer(context.loop(), () -> Tuning.MILLIS, this::startSome);
    retrier = new Pacer(context.loop(), () -> RETRY_NANOS, this::startSome);
    copiesCounter =
        context.counter(
            "gridfold_tile_copies_total", "Tile replicas that were copied from a peer.");
  }

  void wake() {
    pacer.soon();
  }

  /** Takes a replica that is to try its own files. */
  void open(Replica replica) {
    if (replica.tile.isPlanned() && context.map().isLarge()) {
      // Chunks that were routed before the plan count as touching the tile, but bring it no slice.
      // A hand-over that began before their cuts would have to pull them from every stream.
      replica.retryAtNanos += RETRY_NANOS;
    }
    if (isQuiet(replica)) {
      unopened.addLast(replica);
    } else {
      unopened.addFirst(replica);
    }
    wake();
  }

  boolean isOpening() {
    return !unopened.isEmpty() || !opening.isEmpty();
  }

  boolean isOpening(Replica replica) {
    return !replica.triedOwnFiles || opening.contains(replica);
  }

  private void openSome() {
    while (opening.size() < OPENING_AT_ONCE && unopened.poll() instanceof Replica replica) {
      if (!replica.retired) {
        opening.add(replica);
        replica.busy = true;
        new Attempt(replica).start();
      }
    }
  }

  private boolean isQuiet(Replica replica) {
    return !replica.tile.isPlanned()
        && context.cuts().lastTouch(replica.id()) <= context.view().trim();
  }

  private Kind kindOf(Replica replica) {
    Tile tile = replica.tile;
    if (replica.stalledAt == 0
        && tile.stage() == Tile.Stage.FIRST
        && context.cuts().trimmedTouch(tile.id()) == 0) {
      return Kind.EMPTY;
    }
    if (tile.isPlanned()) {
      return Kind.HAND_OVER;
    }
    return tile.replicas().contains(context.self()) ? Kind.SERVING : Kind.INCOMING;
  }

  private void startSome() {
    openSome();
    var idle =
        tiles.awake().stream()
            .filter(replica -> replica.follower == null && !replica.busy && replica.triedOwnFiles)
            .sorted(Comparator.comparing(this::isQuiet).thenComparingInt(replica -> -replica.id()))
            .toList();
    for (Replica replica : idle) {
      Kind kind = kindOf(replica);
      int most = kind == Kind.EMPTY ? OPENING_AT_ONCE : isQuiet(replica) ? QUIET_AT_ONCE : AT_ONCE;
      if (context.nowNanos() - replica.retryAtNanos < 0) {
        retrier.later();
      } else if (Collections.frequency(running.values(), kind) < most) {
        running.put(replica, kind);
        replica.busy = true;
        new Attempt(replica).start();
      }
    }
  }

  /**
   * One try at filling one replica's folder. It always ends, once, in {@link #succeed} or {@link
   * #fail}.
   */
  final class Attempt {
    final Replica replica;
    private @Nullable TileStore store;
    private boolean damaged;

    /** A copy's work must not queue behind the large queries that it may be meant to relieve. */
    private Executor pool = context.env().heavy();

    private Attempt(Replica replica) {
      this.replica = replica;
    }

    private void start() {
      Tile tile = replica.tile;
      if (!replica.triedOwnFiles) {
        replica.triedOwnFiles = true;
        boolean hadCheckpoint =
            tile.replicas().contains(context.self()) && context.cuts().trimmedTouch(tile.id()) > 0;
        onDisk(
            () -> openOwnFiles(hadCheckpoint),
            opened -> {
              if (opened == null) {
                end();
                tiles.settle(replica);
              } else {
                tiles.doubt(replica);
                succeed(opened, Objects.requireNonNull(opened.durable()).cut());
              }
            });
      } else if (kindOf(replica) == Kind.EMPTY) {
        ifNothingIsLost(tile.bornAt(), this::beginEmpty, this::fill);
      } else {
        fill();
      }
    }

    /** Goes on if the rows as of a cut, and the buffer, hold all that the folder's files may. */
    void ifNothingIsLost(long baseCut, Runnable then, Runnable otherwise) {
      new BufferProof(context, fetches, proven -> (proven ? then : otherwise).run())
          .start(replica, baseCut);
    }

    /** The buffer may have been trimmed since the attempt began. */
    private void beginEmpty() {
      if (kindOf(replica) == Kind.EMPTY) {
        long bornAt = replica.tile.bornAt();
        create(empty -> succeed(empty, bornAt));
      } else {
        fill();
      }
    }

    private void fill() {
      Tile tile = replica.tile;
      if (replica.retired) {
        fail("it was moved away");
      } else if ((tile.isPlanned() || replica.hasNoPeer())
          ? !tiles.reserve.allowsMore()
          : !room.isWorthAsking(replica)) {
        sweep.wake();
        fail("the disk is nearly full");
      } else if (tile.isPlanned()) {
        new HandOver(context, this).start(rowSource);
      } else if (replica.hasNoPeer() && replica.mapped == null && !context.map().isLone()) {
        fail("no other node has it");
      } else if (replica.hasNoPeer()) {
        new OnlyCopy(context, this).start();
      } else {
        pool = context.env().catchUp();
        new TileCopy(context, this, pace, room, copyCheck).start();
      }
    }

    /** Null if there are none, or they are damaged. Blocks on the disk. */
    private @Nullable TileStore openOwnFiles(boolean hadCheckpoint) {
      String folder = replica.folder();
      try {
        TileStore opened = stores.open(folder, this::reportDamage);
        if (opened == null && new StoredTile(context.env().disk(), folder).hasSegments()) {
          if (hadCheckpoint) {
            throw new DamagedFileException(folder, "its manifest is missing");
          }
          // A first checkpoint that was cut short looks the same.
          context.loop().execute(() -> replica.damagedThrough = context.view().cut());
        }
        return opened;
      } catch (DamagedFileException damage) {
        context.loop().execute(() -> tiles.report(replica, damage));
        return null;
      }
    }

    /**
     * Takes the peers in turn, from the one that sends this node the fewest copies. One connection
     * carries only so much, and the quicker peer then sends more. A peer is asked again for as long
     * as each attempt gets some file from it.
     */
    NodeId chooseSource() {
      Tile tile = replica.tile;
      var others = tile.holders().stream().filter(node -> !node.equals(context.self())).toList();
      // Newcomers start at different replicas, which come first among the holders.
      int first = Math.floorMod(tile.id() + context.self().hashCode(), tile.replicas().size());
      List<NodeId> ordered = context.bestFirst(others, first);
      var answering =
          new ArrayList<>(
              ordered.stream()
                  .filter(node -> context.map().isUp(node) && !context.peers().isSilent(node))
                  .toList());
      if (answering.isEmpty()) {
        answering.addAll(ordered);
      }
      if (replica.lastSource instanceof NodeId last && answering.contains(last)) {
        answering.retainAll(List.of(last));
      }
      replica.lastSource = null;
      if (replica.askedSources.containsAll(answering)) {
        replica.askedSources.clear();
      }
      answering.removeAll(replica.askedSources);
      NodeId source =
          Collections.min(
              answering,
              Comparator.comparing((NodeId node) -> !tile.replicas().contains(node))
                  .thenComparingInt(node -> Collections.frequency(sources.values(), node)));
      replica.askedSources.add(source);
      sources.put(replica, source);
      return source;
    }

    void create(Consumer<TileStore> then) {
      onDisk(
          () -> stores.create(replica.folder(), this::reportDamage),
          created -> {
            store = created;
            then.accept(created);
          });
    }

    void install(byte[] manifest, long cut) {
      String copy = TileFolders.incoming(replica.tile.shape());
      install(() -> stores.install(copy, replica.folder(), manifest, this::reportDamage), cut);
    }

    void install(IncomingFiles verified, long cut) {
      install(() -> stores.install(verified, this::reportDamage), cut);
    }

    private void install(Supplier<TileStore> work, long cut) {
      onDisk(
          work,
          installed -> {
            if (replica.tile.incoming().contains(context.self())) {
              tiles.vouch(replica);
            }
            succeed(installed, cut);
            // One that the buffer has passed meanwhile is still to be topped up.
            copiesCounter.accept(replica.follower == null ? 0 : 1);
          });
    }

    /** Does blocking work. A full disk or a damaged file fails the attempt. */
    <T extends @Nullable Object> void onDisk(Supplier<T> work, Consumer<T> then) {
      pool.execute(() -> {
        try {
          T result = work.get();
          context.loop().execute(() -> then.accept(result));
        } catch (DiskFullException | DamagedFileException e) {
          context.loop().execute(() -> failOnDisk(e));
        }
      });
    }

    private void failOnDisk(RuntimeException failure) {
      if (failure instanceof DamagedFileException) {
        replica.releaseMapped();
        replica.lastSource = null;
      } else if (opening.contains(replica)) {
        // Its files are sound, but their head must become segments.
        replica.triedOwnFiles = false;
        context.loop().schedule(Tuning.SECONDS, () -> fail(String.valueOf(failure.getMessage())));
        return;
      }
      fail(String.valueOf(failure.getMessage()));
    }

    void succeed(TileStore filled, long cut) {
      store = filled;
      if (damaged) {
        fail("a file is damaged");
        return;
      }
      end();
      replica.releaseMapped();
      replica.incoming = null;
      replica.damage = null;
      replica.damagedThrough = 0;
      hours.watch(replica, filled);
      tiles.follow(replica, filled, cut, this::onDamage);
    }

    void fail(String why) {
      if (Integer.bitCount(++replica.attempts) == 1 && !replica.retired) {
        LOG.info("tile {} is not here yet, and will be tried again: {}", replica.id(), why);
      }
      replica.retryAtNanos = context.nowNanos() + RETRY_NANOS;
      end();
      if (store == null) {
        tiles.settle(replica);
      } else {
        context.loop().after(store.close(), _ -> tiles.settle(replica));
      }
    }

    private void end() {
      running.remove(replica);
      sources.remove(replica);
      replica.copy = null;
      room.end(replica);
      if (opening.remove(replica)) {
        openSome();
      } else {
        wake();
      }
    }

    private void reportDamage(DamagedFileException damage) {
      context.loop().execute(() -> onDamage(damage));
    }

    private void onDamage(DamagedFileException damage) {
      damaged = true;
      if (replica.follower != null && replica.follower.store.equals(store)) {
        tiles.onDamage(replica, damage);
      }
    }
  }
}
