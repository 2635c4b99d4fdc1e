package io.gridfold.tile.follow;

import io.gridfold.cell.repeat.LowestTags;
import io.gridfold.env.DamagedFileException;
import io.gridfold.env.HeapShare;
import io.gridfold.env.Tuning;
import io.gridfold.env.Turn;
import io.gridfold.intake.Chunk;
import io.gridfold.ledger.Context;
import io.gridfold.ledger.cut.ChunkRef;
import io.gridfold.ledger.cut.CutLog;
import io.gridfold.ledger.map.Gaps;
import io.gridfold.ledger.map.Tile;
import io.gridfold.merge.Slice;
import io.gridfold.reading.Box;
import io.gridfold.reading.Rows;
import io.gridfold.reading.RowsCodec;
import io.gridfold.reading.Tags;
import io.gridfold.store.TileStore;
import io.gridfold.store.TileVersion;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A store that follows the cuts. It applies them in order, and keeps the recent versions. A cut
 * that is large for this node's memory goes in piece by piece, and counts with the last. Owned by
 * the main loop; one task at a time writes the store.
 */
public final class Follower {
  private static final long CURRENT_NANOS = 100 * Tuning.MILLIS;
  private static final long NONE = Long.MAX_VALUE;
  private static final int LEAST_BYTES_A_ROW = 18;

  /** At this many times the feed's pace, a gap closes in the time that it took to open. */
  private static final int LEAST_PACE = 2;

  /**
   * What a follower needs from the node's set of tiles.
   *
   * @param hasRoom false while unsealed rows take too much memory
   */
  public record Host(
      BooleanSupplier hasRoom,
      Consumer<Follower> adding,
      Bundler bundler,
      BacklogRoom backlogRoom,
      Runnable progress,
      LongConsumer lagTimer) {
    void onApplied() {
      progress.run();
    }
  }

  /** It has no version unless the step ends its cut. */
  private record Applied(Backlog.Step step, int rows, @Nullable TileVersion version) {}

  private record Result(List<Applied> applied, @Nullable DamagedFileException damage) {}

  public final long joinedAtCut;

  /** The time that the buffer's newest cut bore then, or 0. */
  private final long joinedAtMillis;

  public final TileStore store;
  public final Backlog backlog = new Backlog();
  public final NextDrop drop;
  public final Consumer<DamagedFileException> onDamage;

  private final Context context;
  private final int tile;
  private final Host host;
  public final Versions versions = new Versions();
  private final MergeLag mergeLag;
  private final FoldTurns foldTurns;

  /** As they were when it began. It ends with the next loss that is accepted for its tile. */
  private final Gaps gaps;

  private Tags knownTags = Tags.NONE;
  private long tagsCut;
  private Backlog.@Nullable Step applying;
  private @Nullable Runnable onStopped;
  private boolean caughtUp;

  /** The first cut that it lacked. */
  private long beganAtCut = NONE;

  /** Whether the store holds some rows of the backlog's first cut. */
  private boolean partway;

  /** The first cut that the backlog had no room for. It and later ones are read from the ledger. */
  private long unlistedCut = NONE;

  /** See {@link Backlog.Need#comparedAt}, of the last chunk that was listed. */
  private long listedAt;

  private long unlistedAtNanos;
  private long spareBytes;
  private long addingBytes;
  private long lastTouch;
  private long durableCut;
  private long cleanThrough;
  private long dirtySinceNanos;

  /** Takes a store that durably holds exactly the tile's rows at {@code baseCut}. */
  public Follower(
      Context context,
      int tile,
      Host host,
      TileStore store,
      long baseCut,
      Consumer<DamagedFileException> onDamage) {
    this.context = context;
    this.tile = tile;
    this.host = host;
    this.store = store;
    this.onDamage = onDamage;
    mergeLag = new MergeLag(host.lagTimer());
    joinedAtCut = context.view().cut();
    List<CutLog.Cut> buffered = context.cuts().after(0);
    joinedAtMillis = buffered.isEmpty() ? 0 : buffered.getLast().atMillis();
    gaps = context.map().gaps();
    drop = new NextDrop(context, tile, baseCut);
    foldTurns = new FoldTurns(tile, context.nowNanos());
    dirtySinceNanos = context.nowNanos();
    lastTouch = baseCut;
    durableCut = baseCut;
    versions.add(baseCut, store.current(), context.nowNanos());
  }

  /** Notes a chunk that touches the tile. Cuts come in order, each with all its chunks at once. */
  public void need(long cut, ChunkRef chunk) {
    long countsAt = gaps.countsAt(tile, cut);
    if (cut <= versions.newestCut()) {
      return;
    }
    beganAtCut = Math.min(beganAtCut, cut);
    onTouch(cut);
    if (unlistedCut == NONE && !mayList(cut)) {
      setUnlisted(cut);
      unlistedAtNanos = context.nowNanos();
    }
    lastTouch = countsAt;
    if (unlistedCut == NONE) {
      list(cut, chunk, context.nowNanos());
    }
  }

  private void onTouch(long cut) {
    if (!isDirty()) {
      cleanThrough = cut - 1;
      dirtySinceNanos = context.nowNanos();
    }
  }

  /** Chunks whose rows may be compared are listed together. */
  private boolean mayList(long cut) {
    return gaps.comparedAt(tile, cut) == listedAt || host.backlogRoom.allowsMore(backlog);
  }

  private void setUnlisted(long cut) {
    unlistedCut = cut;
    backlog.unfinishedCut = cut == NONE ? 0 : gaps.countsAt(tile, cut);
  }

  private void list(long cut, ChunkRef chunk, long seenAtNanos) {
    int before = backlog.size();
    listedAt = gaps.comparedAt(tile, cut);
    backlog.add(gaps.countsAt(tile, cut), listedAt, chunk, seenAtNanos);
    if (gaps.forgoes(tile, cut, chunk.key())) {
      backlog.offer(new Slice(chunk.key(), tile, List.of()), true, seenAtNanos);
    }
    host.backlogRoom.add(backlog.size() - before);
  }

  /**
   * Lists the cuts that there now is room for. If some are trimmed, this is about to be dropped.
   */
  private void listMore() {
    if (unlistedCut == NONE || unlistedCut <= context.cuts().trimmedTouch(tile)) {
      return;
    }
    for (CutLog.Cut cut : context.cuts().after(unlistedCut - 1)) {
      if (cut.number() > lastTouch) {
        break;
      }
      var chunks = cut.chunks().stream().filter(chunk -> chunk.tiles().contains(tile)).toList();
      if (!chunks.isEmpty() && !mayList(cut.number())) {
        setUnlisted(cut.number());
        return;
      }
      chunks.forEach(chunk -> list(cut.number(), chunk, unlistedAtNanos));
    }
    setUnlisted(NONE);
  }

  /** The first cut that it has yet to take, if any. */
  public long firstNeededCut() {
    return Math.min(firstChunksCut(), drop.cut());
  }

  /** Whether it has yet to drop erased readings, at a cut that the view has. */
  public boolean mustDrop() {
    return drop.cut() != NONE;
  }

  /** Whether its store has yet to sort, and has been given all that it will have to set apart. */
  public boolean maySort() {
    return drop.pass() != null
        && !drop.isSorted()
        && (hasReached(drop.sortCut()) || (applying == null && isAtDrop()));
  }

  private boolean isAtDrop() {
    return mustDrop() && drop.cut() <= firstChunksCut();
  }

  private long firstChunksCut() {
    return backlog.first() instanceof Backlog.Need first ? first.cut : unlistedCut;
  }

  /** The next cut, if it needs a chunk that no running node has. Otherwise 0. */
  public long stalledAt() {
    return backlog.firstCutLacks(context.map().gaps().missing()) ? firstChunksCut() : 0;
  }

  /** The last cut that this has heard of, among those that touch the tile. */
  public long lastTouch() {
    return lastTouch;
  }

  /** Whether every cut up to one that the view has is applied. */
  public boolean hasReached(long cut) {
    return cut < firstUnappliedCut();
  }

  public long appliedThrough() {
    return Math.min(context.view().cut(), firstUnappliedCut() - 1);
  }

  private long firstUnappliedCut() {
    return applying != null ? applying.cut() : firstNeededCut();
  }

  /** The version at a cut that it has reached, or null if that is no longer kept. */
  public @Nullable TileVersion versionAt(long cut) {
    return keptAt(cut) instanceof KeptVersion kept ? kept.get() : null;
  }

  /** The same for a search that may have to wait. */
  public @Nullable KeptVersion keptAt(long cut) {
    rearrange();
    return gaps.countsAt(tile, cut) == cut ? versions.at(cut) : null;
  }

  /** Lets the store drop the rows outside a smaller box. Reads that wait may still need them. */
  public void retain(Box box) {
    versions.detachReads(context.nowNanos());
    store.retain(box);
  }

  /** How long the oldest cut that is not applied has waited. */
  public long behindNanos() {
    Backlog.Need first = backlog.first();
    if (applying == null && isAtDrop()) {
      return context.nowNanos() - drop.seenAtNanos();
    }
    return applying != null
        ? context.nowNanos() - applying.seenAtNanos()
        : first == null ? 0 : context.nowNanos() - first.seenAtNanos;
  }

  /** Whether it has once drawn level with the cuts. */
  public boolean hasCaughtUp() {
    caughtUp = caughtUp || (hasReached(joinedAtCut) && behindNanos() < CURRENT_NANOS);
    return caughtUp;
  }

  /**
   * Whether its work has the feed's priority. Catching up gives way only while it is ahead of its
   * least pace, or on busy cores the feed would outrun it for ever.
   */
  public boolean isUrgent() {
    return hasCaughtUp()
        || firstUnappliedCut() - beganAtCut < LEAST_PACE * (context.view().cut() - joinedAtCut);
  }

  /** Whether a query at a fresh cut would hardly wait. */
  public boolean isCurrent() {
    return hasCaughtUp() && behindNanos() < CURRENT_NANOS;
  }

  /** Whether its ticks have nothing to do, until a cut or a slice comes. */
  public boolean isIdle() {
    return !isDirty()
        && !store.hasLooseRows()
        && applying == null
        && backlog.isEmpty()
        && !mustDrop()
        && versions.isSingle()
        && mergeLag.isEmpty()
        && hasCaughtUp();
  }

  public long mergeLagNanos() {
    return Math.max(missedNanos() + behindNanos(), mergeLag.nanos(context.nowNanos()));
  }

  /**
   * How far the oldest cut that is not applied was behind the buffer when this began. Both times
   * are the leaders', and the cuts of releases before 0.5.0 have none.
   */
  private long missedNanos() {
    if (hasReached(joinedAtCut)) {
      return 0;
    }
    List<CutLog.Cut> left = context.cuts().after(firstUnappliedCut() - 1);
    long atMillis = left.isEmpty() ? 0 : left.getFirst().atMillis();
    return atMillis == 0 ? 0 : Math.max(0, joinedAtMillis - atMillis) * Tuning.MILLIS;
  }

  /** The size of the slices that are being added, which the store does not count yet. */
  public long addingBytes() {
    return addingBytes;
  }

  /** The memory that the store may set aside as it adds them. */
  public long spareBytes() {
    return spareBytes;
  }

  /** Whether it will free some of its slices without being given another. */
  public boolean canGoOn() {
    return applying != null || (!isAtDrop() && backlog.isReady(pieceBytes(), !tags().isEmpty()));
  }

  /** A large cut's spills make nothing durable, so a checkpoint must come before the next cut. */
  public boolean awaitsCheckpoint() {
    return !partway && store.hasSpilled();
  }

  /** The dataset's, which are no older than any cut that is listed. */
  private Tags tags() {
    long commandCut = context.map().header().commandCut();
    if (commandCut != tagsCut && context.map().tile(tile) instanceof Tile own) {
      tagsCut = commandCut;
      knownTags = Tags.parse(context.map().datasetOf(own).tags());
    }
    return knownTags;
  }

  /** Decoded and in tails, a piece takes about five times its size. */
  private long pieceBytes() {
    return context.tuning().bytesFor(HeapShare.UNSEALED_ROWS) / 16;
  }

  public long durableCut() {
    return durableCut;
  }

  /** Whether a cut that touches the tile is not yet in its files. */
  boolean isDirty() {
    return lastTouch > durableCut;
  }

  /** For how long the store has needed a checkpoint, or 0. */
  public long dirtyNanos() {
    return partway || versions.newestCut() > durableCut || store.hasLooseRows()
        ? context.nowNanos() - dirtySinceNanos
        : 0;
  }

  /** The buffer may be trimmed through this cut without this replica's losing anything. */
  public long durableThrough() {
    return isDirty() ? Math.max(cleanThrough, durableCut) : Long.MAX_VALUE;
  }

  public void onCheckpoint(long cut, long startedAtNanos) {
    durableCut = Math.max(durableCut, cut);
    dirtySinceNanos = startedAtNanos;
  }

  public void tick() {
    long now = context.nowNanos();
    backlog.expire(now);
    versions.expire(now);
    rearrange();
    if (mergeLag.nanos(now) > 0) {
      checkTail(now);
    }
    apply();
  }

  private void checkTail(long now) {
    mergeLag.settle(store.size().unfoldedRows(), now);
    if (foldTurns.take(mergeLag.nanos(now), now)) {
      store.foldTail();
    }
  }

  public void apply() {
    if (applying != null
        || onStopped != null
        || awaitsCheckpoint()
        || !host.hasRoom.getAsBoolean()) {
      return;
    }
    int listed = backlog.size();
    Tags tags = tags();
    boolean drops = isAtDrop() && drop.isSorted();
    List<Backlog.Step> steps =
        drops
            ? List.of(takeDrop())
            : backlog.take(
                context.tuning().pageBytes() / 4, pieceBytes(), !tags.isEmpty(), drop.cut());
    if (!steps.isEmpty()) {
      host.backlogRoom.add(backlog.size() - listed);
      listMore();
      applying = steps.getFirst();
      addingBytes = steps.stream().mapToLong(Backlog.Step::bytes).sum();
      spareBytes = store.spareBytes(addingBytes / LEAST_BYTES_A_ROW);
      host.adding().accept(this);
      if (!hasCaughtUp()) {
        Executor pool = isUrgent() ? context.env().foreground() : context.env().catchUp();
        context.loop().offload(pool, () -> write(drops, steps, tags), this::onWritten);
        return;
      }
      host.bundler()
          .offload(
              addingBytes,
              () -> {
                Result result = write(drops, steps, tags);
                return () -> onWritten(result);
              });
    }
  }

  /** It comes before its cut's chunks, since after an accepted loss those may be corrections. */
  private Backlog.Step takeDrop() {
    long cut = drop.cut();
    long seenAtNanos = drop.seenAtNanos();
    drop.onTaken();
    onTouch(cut);
    lastTouch = Math.max(lastTouch, cut);
    // Only a checkpoint deletes the files.
    dirtySinceNanos = context.nowNanos() - context.tuning().checkpointNanos();
    return new Backlog.Step(cut, seenAtNanos, List.of(), firstNeededCut() > cut, 0, 1);
  }

  /** Applies no more, closes the store, and then runs the task. */
  public void stop(Runnable stopped) {
    if (onStopped == null) {
      host.backlogRoom.add(-backlog.size());
    }
    onStopped = stopped;
    if (applying == null) {
      context.loop().after(store.close(), _ -> stopped.run());
    }
  }

  private void rearrange() {
    if (applying == null && !partway && onStopped == null) {
      versions.rearrange(store.current());
    }
  }

  /** The store keeps the first of equal rows, so that one must have the cut's lowest tags. */
  private List<Rows> decode(Backlog.Step step, Tags tags) {
    var parts = new ArrayList<byte[]>();
    step.slices().forEach(slice -> parts.addAll(slice.parts()));
    if (tags.isEmpty()) {
      var batches = new ArrayList<Rows>(1);
      RowsCodec.decode(parts, store.batchRows(), batches::add);
      return batches;
    }
    int rows = parts.stream().mapToInt(RowsCodec::count).sum();
    var lowest = new LowestTags(tags, step.piece(), step.pieces(), rows);
    RowsCodec.decode(
        parts,
        Chunk.PART_ROWS,
        some -> {
          Turn.giveWay();
          lowest.add(some);
        });
    return lowest.batches(store.batchRows());
  }

  private Result write(boolean drops, List<Backlog.Step> steps, Tags tags) {
    var applied = new ArrayList<Applied>(steps.size());
    try {
      if (drops) {
        store.dropSorted();
      }
      for (Backlog.Step step : steps) {
        Turn.giveWay();
        List<Rows> batches = decode(step, tags);
        int rows = batches.stream().mapToInt(Rows::size).sum();
        if (step.ends()) {
          applied.add(new Applied(step, rows, store.add(step.cut(), batches)));
        } else {
          store.addSome(step.cut(), batches);
          applied.add(new Applied(step, rows, null));
        }
      }
      return new Result(applied, null);
    } catch (DamagedFileException damage) {
      return new Result(List.of(), damage);
    }
  }

  private void onWritten(Result result) {
    applying = null;
    addingBytes = 0;
    spareBytes = 0;
    if (onStopped != null) {
      stop(onStopped);
      return;
    }
    if (result.damage != null) {
      // This stops the follower before anything can read it again.
      onDamage.accept(result.damage);
      return;
    }
    long now = context.nowNanos();
    for (Applied done : result.applied) {
      partway = done.version == null;
      if (done.version != null) {
        versions.add(done.step.cut(), done.version, now);
      }
      mergeLag.onApplied(done.step.seenAtNanos(), done.rows, caughtUp);
    }
    checkTail(now);
    apply();
    host.onApplied();
  }
}
