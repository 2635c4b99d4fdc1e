package io.gridfold.tile.replica;

import io.gridfold.admission.WriteMemory;
import io.gridfold.env.DamagedFileException;
import io.gridfold.env.Tuning;
import io.gridfold.intake.log.DiskReserve;
import io.gridfold.ledger.Context;
import io.gridfold.ledger.cut.ChunkRef;
import io.gridfold.ledger.cut.CutLog;
import io.gridfold.ledger.map.Change;
import io.gridfold.ledger.map.Gaps;
import io.gridfold.ledger.map.Tile;
import io.gridfold.ledger.map.TileHold;
import io.gridfold.merge.MergeWorker;
import io.gridfold.reading.Box;
import io.gridfold.store.Stores;
import io.gridfold.store.TileStore;
import io.gridfold.tile.Ranking;
import io.gridfold.tile.RowSource;
import io.gridfold.tile.TileFolders;
import io.gridfold.tile.follow.BacklogRoom;
import io.gridfold.tile.follow.Bundler;
import io.gridfold.tile.follow.Follower;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The replicas that the map gives this node. It hands each the cuts that touch it, and lets go of
 * those that are moved away, damaged or left behind by a trim. A replica with nothing to do rests,
 * and then costs nothing for a cut, a tick or a heartbeat. Owned by the main loop, and started only
 * once the node is registered.
 */
public final class Tiles {
  private static final Logger LOG = LoggerFactory.getLogger(Tiles.class);
  public static final long TICK_NANOS = 100 * Tuning.MILLIS;

  /** How far back a series of the usual windows goes. */
  private static final long USUAL_REACH_MILLIS = 20 * 60_000;

  private static final int COPIES = 3;

  final DiskReserve reserve;

  private final Context context;
  private final Stores stores;
  private final Int2ObjectHashMap<Replica> replicas = new Int2ObjectHashMap<>();
  private final BitSet ids = new BitSet();

  /** The replicas that do not rest, retired ones included. */
  private final Set<Replica> awake = new LinkedHashSet<>();

  private final LoadReports loads;
  private final List<Runnable> progressListeners = new ArrayList<>();
  private final Puller puller;
  private final Checkpointer checkpointer;
  private final Acquirer acquirer;
  private final Scrubber scrubber;
  private final Follower.Host host;
  private final LongConsumer damageCounter;
  private final SliceInbox inbox;
  private boolean loadsEarly;
  private long seenCut;
  private long seenMapCut;
  private long rankedAt;
  private long emptyTicks;

  public Tiles(
      Context context,
      Stores stores,
      MergeWorker worker,
      WriteMemory memory,
      DiskReserve reserve,
      RowSource rowSource,
      CopyCheck copyCheck) {
    this.context = context;
    this.stores = stores;
    this.reserve = reserve;

    var backlogs = new BacklogRoom(context);
    puller = new Puller(context, this, worker, backlogs);
    checkpointer = new Checkpointer(context, this, stores);
    acquirer = new Acquirer(context, this, stores, rowSource, copyCheck);
    scrubber = new Scrubber(context, this);
    loads = new LoadReports(context, this, scrubber);
    inbox = new SliceInbox(context, this, puller, memory);
    damageCounter =
        context.counter("gridfold_damaged_tiles_total", "Tile replicas that were found damaged.");
    LongConsumer lagTimer =
        context.timer("gridfold_merge_lag_seconds", "Time from a cut until its rows are in cells.");
    host =
        new Follower.Host(
            checkpointer::hasRoom,
            checkpointer::onAdding,
            new Bundler(context.env()),
            backlogs,
            this::onApplied,
            lagTimer);
  }

  /** What the status should say of this node's tiles. */
  public List<String> warnings() {
    return acquirer.room.warnings();
  }

  /** A dataset of which it serves files from before an erasure that was done in its absence. */
  public @Nullable String unerased() {
    for (Replica replica : context.map().erasures().isEmpty() ? Set.<Replica>of() : awake) {
      Tile tile = replica.tile;
      if (replica.follower instanceof Follower follower
          && follower.durableCut() < context.map().erasures(tile.shape().dataset()).doneDropCut()
          && !tile.isPlanned()
          && tile.replicas().contains(context.self())) {
        return context.map().datasetOf(tile).name();
      }
    }
    return null;
  }

  public SliceInbox inbox() {
    return inbox;
  }

  public Checkpointer checkpointer() {
    return checkpointer;
  }

  /**
   * From now on a replica's recent slabs are loaded as it is opened, and not at its first query.
   */
  public void loadEarly() {
    loadsEarly = true;
  }

  /** For drills: new rows stay in the tails for a while. */
  public void pauseFolding(long nanos) {
    stores.pauseFolding(true);
    context.loop().schedule(nanos, () -> stores.pauseFolding(false));
  }

  /** Takes the folders that were on the disk at the start. */
  public void start(List<TileFolders.Found> folders) {
    for (TileFolders.Found found : folders) {
      if (!isMine(context.map().tile(found.tile()))) {
        // Done as a replica, so that nothing else uses the folder until it is gone.
        var stray = Replica.stray(found);
        add(stray);
        settle(stray);
      }
    }
    seenCut = context.view().cut();
    reconcile();
    context.tickEvery(TICK_NANOS, replicas::isEmpty, this::tick);
  }

  /** Catches up with the view. It must run before anything reads a replica at a new cut. */
  public void advance() {
    Change change = seenCut + 1 == context.view().cut() ? context.view().change() : null;
    if (change != null && change.datasets().isEmpty()) {
      reconcile(change);
    } else if (seenCut < context.view().trim() || seenMapCut != context.map().changedAt()) {
      reconcile();
    }
    var touched = new LinkedHashSet<Follower>();
    for (CutLog.Cut cut :
        replicas.isEmpty() ? List.<CutLog.Cut>of() : context.cuts().after(seenCut)) {
      for (ChunkRef chunk : cut.chunks()) {
        chunk
            .tiles()
            .forEachIn(
                ids,
                tile -> {
                  if (follower(tile) instanceof Follower follower) {
                    follower.need(cut.number(), chunk);
                    if (touched.add(follower)) {
                      wake(tile);
                    }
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

  /** See {@link Stores#coldRanks}. */
  public int coldRanks() {
    return stores.coldRanks();
  }

  /** Whether this node holds the tile, and its hot index has dropped some of a box's times. */
  public boolean isPastItsIndex(int tile, Box box) {
    return follower(tile) instanceof Follower follower
        && follower.store.current().isPastItsIndex(box);
  }

  /**
   * Starts a checkpoint of the tile if its last one is old, and says whether one is worth a wait.
   */
  boolean hurryCheckpoint(int tile) {
    return replicas.get(tile) instanceof Replica replica && checkpointer.hurry(replica);
  }

  public void onProgress(Runnable listener) {
    progressListeners.add(listener);
  }

  /** Reads these tiles' files through, and then says so in the heartbeats. */
  public void verify(List<Integer> wanted) {
    wanted.stream().map(replicas::get).filter(Objects::nonNull).forEach(scrubber::verify);
  }

  /** Notes that every byte of a replica's files was right just now. */
  void vouch(Replica replica) {
    replica.verified = true;
    replica.verifiedAtNanos = context.nowNanos();
    wake(replica);
  }

  /** Notes that a replica starts from files that have not been read. */
  void doubt(Replica replica) {
    scrubber.unchecked.add(replica);
  }

  /** The tiles that it serves, and has yet to read through or to get. */
  public List<Tile> unchecked() {
    return Stream.concat(
            scrubber.unchecked.stream(),
            awake().stream().filter(replica -> replica.follower == null))
        .map(replica -> replica.tile)
        .filter(tile -> !tile.isPlanned() && tile.replicas().contains(context.self()))
        .toList();
  }

  int uncheckedCount() {
    return scrubber.unchecked.size();
  }

  public LoadReports loads() {
    return loads;
  }

  boolean noneRests() {
    return awake.size() == replicas.size();
  }

  /** Lets some replicas rest, and says how many stay awake. */
  int restIf(Predicate<Replica> mayRest) {
    awake.removeIf(mayRest);
    return awake.size();
  }

  void wake(int tile) {
    if (replicas.get(tile) instanceof Replica replica) {
      context.feed().rouse();
      wake(replica);
    }
  }

  /** Keeps a replica awake for a whole period between two reports of the loads. */
  void wake(Replica replica) {
    if (!replica.used && !replica.retired) {
      replica.used = true;
      awake.add(replica);
    }
  }

  /** A copy, so that callers may change the set as they go through it. It grows with history. */
  public List<Replica> all() {
    return replicas.values().stream().filter(replica -> !replica.retired).toList();
  }

  /**
   * A copy of those that do not rest. The others are whole in their files, and level with the cuts.
   */
  public List<Replica> awake() {
    return awake.stream().filter(replica -> !replica.retired).toList();
  }

  /** The tiles that the map gives this node, but for those that rest. */
  List<Tile> awakeTiles() {
    return awake.stream()
        .map(replica -> context.map().tile(replica.id()))
        .filter(this::isMine)
        .map(Objects::requireNonNull)
        .toList();
  }

  /** A replica that is about to be read. It is woken, so that its query time is reported. */
  public @Nullable Replica replica(int tile) {
    wake(tile);
    return replicas.get(tile);
  }

  boolean isVerified(int tile) {
    return replicas.get(tile) instanceof Replica replica && replica.verified;
  }

  /** Whether a tile that has no follower may yet get one from this node's own files. */
  boolean mayHaveFiles(int tile) {
    return replicas.get(tile) instanceof Replica replica
        && (acquirer.isOpening(replica) || replica.stalledAt > 0);
  }

  @Nullable TileCopy copy(int tile) {
    return replicas.get(tile) instanceof Replica replica ? replica.copy : null;
  }

  public @Nullable Follower follower(int tile) {
    Replica replica = replicas.get(tile);
    return replica == null ? null : replica.follower;
  }

  /**
   * Starts following from a store that holds the tile at a cut, if the buffer reaches back to it,
   * and it can have no rows whose loss was accepted.
   */
  void follow(
      Replica replica, TileStore store, long baseCut, Consumer<DamagedFileException> onDamage) {
    var follower = new Follower(context, replica.id(), host, store, baseCut, onDamage);
    replica.busy = false;
    replica.follower = follower;
    replica.stalledAt = 0;
    replica.triedOwnFiles = true;
    if (replica.retired
        || context.map().gaps().countsAt(replica.id(), baseCut) != baseCut
        || baseCut < Math.max(replica.tile.bornAt(), context.cuts().trimmedTouch(replica.id()))) {
      drop(replica);
      return;
    }
    store.setRetention(context.map().datasetOf(replica.tile).retentionMillis());
    store.retain(replica.kept);
    rank(replica);
    if (loadsEarly) {
      // Asking has those times loaded.
      long fromMillis = context.env().wallClock().millis() - USUAL_REACH_MILLIS;
      var _ = store.current().isPastItsIndex(Box.ALL.during(fromMillis, Box.FOREVER));
    }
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
      replica.mapped = HeldCheckpoint.of(follower.store);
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
    replica.damagedThrough = context.view().cut();
  }

  /**
   * Goes on with a replica that has no follower: deletes it if it is retired, or acquires it again.
   */
  void settle(Replica replica) {
    replica.busy = replica.retired;
    if (!replica.retired) {
      if (replica.triedOwnFiles) {
        acquirer.wake();
      } else {
        acquirer.open(replica);
      }
      return;
    }
    replica.releaseMapped();
    context
        .loop()
        .offload(
            context.env().background(),
            () -> context.env().disk().deleteIfRoom(replica.folder()),
            deleted -> {
              if (!deleted) {
                context.loop().schedule(Tuning.SECONDS, () -> settle(replica));
                return;
              }
              int id = replica.id();
              replicas.remove(id);
              ids.clear(id);
              awake.remove(replica);
              reconcile(id);
            });
  }

  private void add(Replica replica) {
    context.feed().rouse();
    replicas.put(replica.id(), replica);
    ids.set(replica.id());
    awake.add(replica);
  }

  private void drop(Replica replica) {
    awake.add(replica);
    replica.verified = false;
    scrubber.unchecked.remove(replica);
    loads.onGone(replica.id());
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
    context
        .map()
        .tiles()
        .on(List.of(context.self()))
        .map(Tile::id)
        .sorted()
        .forEach(this::reconcile);
    all().stream()
        .map(Replica::id)
        .filter(id -> !isMine(context.map().tile(id)))
        .forEach(this::reconcile);
  }

  /** A trim can leave behind only those that are awake. */
  private void reconcile(Change change) {
    seenMapCut = context.map().changedAt();
    change.tiles().forEach(tile -> reconcile(tile.id()));
    change.removedTiles().forEach(this::reconcile);
    awake().forEach(replica -> reconcile(replica.id()));
  }

  private void reconcile(int id) {
    Tile tile = context.map().tile(id);
    Replica replica = replicas.get(id);
    if (tile == null || !isMine(tile)) {
      if (replica != null && !replica.retired) {
        replica.retired = true;
        drop(replica);
      }
    } else if (replica == null) {
      var added = new Replica(tile, context.nowNanos());
      add(added);
      update(added, tile);
      acquirer.open(added);
    } else if (!replica.retired) {
      update(replica, tile);
    }
  }

  private void update(Replica replica, Tile tile) {
    Box before = replica.kept;
    boolean moved = tile.placedAt() != replica.tile.placedAt();
    if (moved) {
      // The next move must not rest on what was verified for one that is over.
      replica.verified &= tile.holders().size() > COPIES;
      wake(replica);
    }
    replica.tile = tile;
    replica.kept = context.map().datasetOf(tile).retained(tile.box());
    Follower follower = replica.follower;
    Gaps gaps = context.map().gaps();
    long savedCut = gaps.hold(tile.id()) instanceof TileHold hold ? hold.savedCut() : 0;
    if (follower == null) {
      if (replica.stalledAt > savedCut) {
        reopen(replica);
      }
      return;
    }
    long stalledAt = follower.stalledAt();
    follower.store.setRetention(context.map().datasetOf(tile).retentionMillis());
    if (moved) {
      rank(replica);
    }
    long trimmedTouch = context.cuts().trimmedTouch(tile.id());
    if (follower.lastTouch() < trimmedTouch || follower.firstNeededCut() <= trimmedTouch) {
      LOG.info(
          "tile {} fell behind the buffer, and will be copied from another replica", tile.id());
      drop(replica);
    } else if (gaps.hasAcceptedAfter(tile.id(), follower.joinedAtCut)) {
      reopen(replica);
    } else if (stalledAt > 0 && stalledAt <= savedCut) {
      LOG.info("tile {} needs a missing chunk, and will be copied from another replica", tile.id());
      replica.stalledAt = stalledAt;
      drop(replica);
    } else if (!before.equals(replica.kept)) {
      follower.retain(replica.kept);
      wake(replica);
    }
  }

  private void reopen(Replica replica) {
    replica.stalledAt = 0;
    replica.triedOwnFiles = false;
    drop(replica);
  }

  private void rank(Replica replica) {
    if (replica.follower instanceof Follower follower) {
      follower.store.setRank(Ranking.of(replica.tile, context.self(), context.map()));
    }
  }

  private void onApplied() {
    puller.wake();
    progressListeners.forEach(Runnable::run);
  }

  private void tick() {
    if (replicas.isEmpty() && context.skipsChore(emptyTicks++)) {
      return;
    }
    if (!awake.stream()
        .allMatch(replica -> replica.follower instanceof Follower follower && follower.isIdle())) {
      context.feed().rouse();
    }
    context.map().gaps().holds().forEach(hold -> reconcile(hold.tile()));
    if (rankedAt != context.map().nodesChangedAt()) {
      rankedAt = context.map().nodesChangedAt();
      all().forEach(this::rank);
    }
    checkpointer.tick();
    if (!acquirer.isOpening()) {
      scrubber.tick();
    }
    List<Follower> followers =
        awake.stream().map(replica -> replica.follower).filter(Objects::nonNull).toList();
    followers.forEach(Follower::tick);
    inbox.recount(followers);
  }
}
