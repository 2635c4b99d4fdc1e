package io.gridfold.tile;

import io.gridfold.env.DamagedFileException;
import io.gridfold.env.Tuning;
import io.gridfold.ledger.ChunkRef;
import io.gridfold.ledger.Context;
import io.gridfold.ledger.CutLog;
import io.gridfold.ledger.Tile;
import io.gridfold.merge.MergeWorker;
import io.gridfold.reading.Box;
import io.gridfold.store.Stores;
import io.gridfold.store.TileStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The replicas that the map gives this node. It hands each the cuts that touch it, and lets go of
 * those that are moved away, damaged or left behind by a trim. Owned by the main loop, and started
 * only once the node is registered.
 */
public final class Tiles {
  private static final Logger LOG = LoggerFactory.getLogger(Tiles.class);
  private static final long TICK_NANOS = 100 * Tuning.MILLIS;

  private final Context context;
  private final Int2ObjectHashMap<Replica> replicas = new Int2ObjectHashMap<>();
  private final List<Runnable> progressListeners = new ArrayList<>();
  private final Puller puller;
  private final Checkpointer checkpointer;
  private final Acquirer acquirer;
  private final Follower.Host host;
  private final LongConsumer damageCounter;
  private final SliceInbox inbox;
  private final Strain strain;
  private final Warmth warmth;
  private long seenCut;
  private long seenMapCut;

  public Tiles(
      Context context, Stores stores, MergeWorker worker, RowSource rowSource, Warmth warmth) {
    this.context = context;
    this.warmth = warmth;

    puller = new Puller(context, this, worker);
    checkpointer = new Checkpointer(context, this, stores);
    acquirer = new Acquirer(context, this, stores, rowSource);
    inbox = new SliceInbox(context, this, puller);
    strain = new Strain(context, stores);
    damageCounter =
        context.counter("gridfold_damaged_tiles_total", "Tile replicas that were found damaged.");
    LongConsumer lagTimer =
        context.timer("gridfold_merge_lag_seconds", "Time from a cut until its rows are in cells.");
    host =
        new Follower.Host(
            checkpointer::hasRoom,
            checkpointer::onAdding,
            new Bundler(context.env()),
            this::onApplied,
            lagTimer);
  }

  public SliceInbox inbox() {
    return inbox;
  }

  public Strain strain() {
    return strain;
  }

  /** Takes the folders that were on the disk at the start. */
  public void start(List<TileFolders.Found> folders) {
    for (TileFolders.Found found : folders) {
      if (!isMine(context.map().tile(found.tile()))) {
        // Done as a replica, so that nothing else uses the folder until it is gone.
        var stray = Replica.stray(found);
        replicas.put(found.tile(), stray);
        settle(stray);
      }
    }
    seenCut = context.view().cut();
    reconcile();
    context.loop().every(TICK_NANOS, this::tick);
  }

  /** Catches up with the view. It must run before anything reads a replica at a new cut. */
  public void advance() {
    if (seenCut < context.view().trim() || seenMapCut != context.map().changedAt()) {
      reconcile();
    }
    var touched = new ArrayList<Follower>();
    for (CutLog.Cut cut :
        replicas.isEmpty() ? List.<CutLog.Cut>of() : context.cuts().after(seenCut)) {
      for (ChunkRef chunk : cut.chunks()) {
        chunk
            .tiles()
            .forEach(tile -> {
              if (follower(tile) instanceof Follower follower) {
                follower.need(cut.number(), chunk);
                touched.add(follower);
              }
            });
      }
    }
    seenCut = context.view().cut();
    if (!touched.isEmpty()) {
      touched.forEach(Follower::apply);
      puller.wake();
    }
  }

  /** Whether this node holds the tile and would answer for a fresh cut at once. */
  public boolean isCurrent(int tile) {
    return follower(tile) instanceof Follower follower && follower.isCurrent();
  }

  /**
   * Starts a checkpoint of the tile if its last one is old, and says whether one is worth a wait.
   */
  boolean hurryCheckpoint(int tile) {
    return replicas.get(tile) instanceof Replica replica && checkpointer.hurry(replica);
  }

  /** Whether this node should not take on a tile's queries yet. */
  boolean isCold() {
    return context.map().isLarge() && !warmth.isWarm();
  }

  void onProgress(Runnable listener) {
    progressListeners.add(listener);
  }

  /** A copy, so that callers may change the set as they go through it. */
  List<Replica> all() {
    return replicas.values().stream().filter(replica -> !replica.retired).toList();
  }

  @Nullable Replica replica(int tile) {
    return replicas.get(tile);
  }

  @Nullable Follower follower(int tile) {
    Replica replica = replicas.get(tile);
    return replica == null ? null : replica.follower;
  }

  /**
   * Starts following from a store that holds the tile at a cut, if the buffer reaches back to it.
   */
  void follow(
      Replica replica, TileStore store, long baseCut, Consumer<DamagedFileException> onDamage) {
    var follower = new Follower(context, host, store, baseCut, onDamage);
    replica.busy = false;
    replica.follower = follower;
    if (replica.retired
        || baseCut < Math.max(replica.tile.bornAt(), context.cuts().trimmedTouch(replica.id()))) {
      drop(replica);
      return;
    }
    store.retain(replica.kept);
    if (context.cuts().lastTouch(replica.id()) > baseCut) {
      for (CutLog.Cut cut : context.cuts().after(baseCut)) {
        cut.chunks().stream()
            .filter(chunk -> chunk.tiles().contains(replica.id()))
            .forEach(chunk -> follower.need(cut.number(), chunk));
      }
      puller.wake();
    }
  }

  void onDamage(Replica replica, DamagedFileException damage) {
    report(replica, damage);
    if (replica.hasNoPeer() && replica.follower instanceof Follower follower) {
      replica.mapped = follower.store.durable();
    }
    drop(replica);
  }

  void report(Replica replica, DamagedFileException damage) {
    LOG.warn(
        "{}; tile {} {}",
        damage.getMessage(),
        replica.id(),
        replica.hasNoPeer() ? "has no other replica" : "will be copied from another replica");
    damageCounter.accept(1);
    replica.damage = damage;
  }

  /**
   * Goes on with a replica that has no follower: deletes it if it is retired, or acquires it again.
   */
  void settle(Replica replica) {
    replica.busy = replica.retired;
    if (!replica.retired) {
      acquirer.wake();
      return;
    }
    context
        .loop()
        .offload(
            context.env().background(),
            () -> {
              context.env().disk().delete(replica.folder());
              return replica.id();
            },
            id -> {
              replicas.remove(id);
              reconcile();
            });
  }

  private void drop(Replica replica) {
    Follower follower = replica.follower;
    if (follower != null) {
      replica.follower = null;
      replica.busy = true;
      follower.stop(() -> settle(replica));
      progressListeners.forEach(Runnable::run);
    } else if (!replica.busy) {
      settle(replica);
    }
  }

  private boolean isMine(@Nullable Tile tile) {
    return tile != null && tile.isHeldBy(context.self());
  }

  private void reconcile() {
    seenMapCut = context.map().changedAt();
    for (Tile tile : context.map().tiles()) {
      if (isMine(tile) && !replicas.containsKey(tile.id())) {
        replicas.put(tile.id(), new Replica(tile, context.nowNanos()));
        acquirer.wake();
      }
    }
    for (Replica replica : all()) {
      Tile tile = context.map().tile(replica.id());
      if (tile != null && isMine(tile)) {
        update(replica, tile);
      } else {
        replica.retired = true;
        drop(replica);
      }
    }
  }

  private void update(Replica replica, Tile tile) {
    Box before = replica.kept;
    replica.tile = tile;
    replica.kept = context.map().datasetOf(tile).retained(tile.box());
    Follower follower = replica.follower;
    if (follower == null) {
      return;
    }
    long trimmedTouch = context.cuts().trimmedTouch(tile.id());
    if (follower.lastTouch() < trimmedTouch
        || (follower.backlog.first() instanceof Backlog.Need first && first.cut <= trimmedTouch)) {
      LOG.info(
          "tile {} fell behind the buffer, and will be copied from another replica", tile.id());
      drop(replica);
    } else if (!before.equals(replica.kept)) {
      follower.store.retain(replica.kept);
    }
  }

  private void onApplied() {
    puller.wake();
    progressListeners.forEach(Runnable::run);
  }

  private void tick() {
    checkpointer.tick();
    List<Follower> followers =
        replicas.values().stream()
            .map(replica -> replica.follower)
            .filter(Objects::nonNull)
            .toList();
    followers.forEach(Follower::tick);
    strain.review(checkpointer.isBehind(), followers);
    inbox.recount(followers);
  }
}
