package io.gridfold.control.policy;

import io.gridfold.control.health.GapFinder;
import io.gridfold.control.health.Heartbeat;
import io.gridfold.control.health.LastHeartbeats;
import io.gridfold.control.placement.Agenda;
import io.gridfold.control.placement.Draft;
import io.gridfold.control.placement.Policy;
import io.gridfold.env.NodeId;
import io.gridfold.intake.log.DiskReserve;
import io.gridfold.ledger.Context;
import io.gridfold.ledger.cut.CutLog;
import io.gridfold.ledger.map.Gaps;
import io.gridfold.ledger.map.NodeInfo;
import io.gridfold.ledger.map.Tile;
import io.gridfold.ledger.map.TileHold;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Trims the buffer up to a cut that every touched tile holds in files, on all the replicas that are
 * waited for and on two at least. It passes over a tile that cannot be saved, which gets a {@link
 * TileHold}. It also refuses writes while the buffer is full, or {@link FullDisks} says so.
 */
public final class Trimmer implements Policy {
  /** A tile with one copy may fill this much of the buffer. The rest is for the others. */
  static final double THIN_FILL = 0.75;

  /** Past this fill, the buffer no longer waits for a replica that has no copy to lose. */
  private static final double PATIENT_FILL = 0.5;

  /** A trim that passes some replica leaves this much less than the fill that has forced it. */
  private static final double FILL_STEP = 0.05;

  private static final long NOT_HELD_TWICE = -1;

  private final Context context;
  private final LastHeartbeats heartbeats;
  private final Agenda agenda;
  private final ThirdCopies thirdCopies;
  private final LongConsumer trimsCounter;
  private long trimmedAtNanos;

  public Trimmer(Context context, LastHeartbeats heartbeats) {
    this.context = context;
    this.heartbeats = heartbeats;
    agenda = new Agenda(context, heartbeats);
    thirdCopies = new ThirdCopies(context);
    trimmedAtNanos = context.nowNanos();
    trimsCounter =
        context.counter(
            "gridfold_buffer_trims_total",
            "Trims of the intake buffer that this node has proposed.");
  }

  @Override
  public void plan(Draft draft) {
    double fill = Math.max(context.bufferFill(), mostOfSomeRoom());
    boolean roomy = fill < PATIENT_FILL;
    Collection<Tile> tiles = agenda.next();
    draft.gaps = gaps(draft, tiles, fill, roomy);
    var touched =
        tiles.stream()
            .filter(tile -> context.cuts().lastTouch(tile.id()) > draft.trim)
            .filter(tile ->
                !(draft.gaps.hold(tile.id()) instanceof TileHold hold && hold.refusesWrites()))
            .toList();
    List<CutLog.Cut> retained = context.cuts().after(draft.trim);
    String disks = new FullDisks(context, heartbeats, draft).relieve(touched);
    if (!disks.isEmpty() && draft.map.header().pressure().isEmpty()) {
      // Chunks that wait for those disks would leave their writes in doubt.
      draft.map.openStreams().forEach(draft::close);
    }
    draft.pressure =
        context.bufferFill() > 1
            ? "the intake buffer is full, because tiles are not being saved; see the nodes' health and logs"
            : disks;
    // A replica that has just been dropped for its full disk may be one of the two that have saved.
    if (retained.isEmpty()
        || touched.stream().anyMatch(draft::dropsReplicaOf)
        || context.nowNanos() - trimmedAtNanos < context.tuning().checkpointNanos() / 16) {
      return;
    }
    long through = safeThrough(touched, disks.isEmpty());
    if (!roomy && disks.isEmpty()) {
      // It passes a replica only as far as it must, so that each has the whole buffer's time.
      long savedTwice = safeThrough(touched, false);
      long savedByAll = Math.min(savedTwice, savedByAll(touched));
      long allowed = thirdCopies.allow(savedTwice, savedByAll, fill > THIN_FILL);
      through = Math.max(through, Math.min(savedByAll, cutLeaving(retained, PATIENT_FILL, fill)));
      through = Math.max(through, Math.min(allowed, cutLeaving(retained, THIN_FILL, fill)));
    }
    through = Math.min(through, retained.getLast().number());
    if (through >= retained.getFirst().number()) {
      draft.trim = through;
      trimmedAtNanos = context.nowNanos();
      trimsCounter.accept(1);
    }
  }

  private Gaps gaps(Draft draft, Collection<Tile> tiles, double fill, boolean patient) {
    Gaps before = draft.gaps;
    var finder = new GapFinder(context, heartbeats);
    var holds = new ArrayList<TileHold>();
    for (Tile tile : tiles) {
      if (!tile.isPlanned() && hold(tile, finder, fill, patient) instanceof TileHold hold) {
        holds.add(hold);
      }
    }
    holds.sort(Comparator.comparingInt(TileHold::tile));
    var accepted = before.accepted().stream().filter(this::isStillNeeded).toList();
    return before.equals(new Gaps(before.changedAt(), finder.missing, holds, accepted))
        ? before
        : new Gaps(draft.cut, finder.missing, holds, accepted);
  }

  private @Nullable TileHold hold(Tile tile, GapFinder finder, double fill, boolean patient) {
    TileHold before = context.map().gaps().hold(tile.id());
    long lastTouch = context.cuts().lastTouch(tile.id());
    boolean touched = lastTouch > context.map().header().trimOf(tile.id());
    boolean thin =
        touched
            && (fill > THIN_FILL || (before != null && before.cause() == TileHold.Cause.THIN))
            && safeThrough(tile, false) == NOT_HELD_TWICE;
    long neededCut =
        Math.max(finder.lastNeed(tile), before != null && touched ? context.view().trim() : 0);
    if (!thin
        && !finder.isGone(tile)
        && !finder.isStillGone(tile)
        && (neededCut == 0 || safeThrough(tile, patient) >= neededCut)) {
      return null;
    }
    return finder.isHeard(tile, 0) ? finder.judge(tile, thin) : before;
  }

  private boolean isStillNeeded(Gaps.Acceptance acceptance) {
    return acceptance.tiles().stream()
        .map(TileHold::tile)
        .anyMatch(tile ->
            context.map().tile(tile) != null
                && context.cuts().trimmedTouch(tile) < acceptance.cut());
  }

  /**
   * The buffer's largest part of the room that some node has for it above its reserve. A full node
   * stores no more of it.
   */
  private double mostOfSomeRoom() {
    return context.cuts().shareBytes(context.map()).entrySet().stream()
        .filter(share -> context.map().isUp(share.getKey()) && !heartbeats.isFull(share.getKey()))
        .mapToDouble(share ->
            DiskReserve.partOfRoom(
                share.getValue(), heartbeats.freeBytes(share.getKey()), context.tuning()))
        .max()
        .orElse(0);
  }

  /** About the cut whose trim brings the buffer a step under some fill, or 0 if it is there. */
  private static long cutLeaving(List<CutLog.Cut> retained, double most, double fill) {
    int passed = (int) Math.ceil(retained.size() * (1 - (most - FILL_STEP) / fill));
    return passed > 0 ? retained.get(passed - 1).number() : 0;
  }

  private long safeThrough(List<Tile> tiles, boolean patient) {
    return tiles.stream()
        .mapToLong(tile -> safeThrough(tile, patient))
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /** Unless it is {@code patient}, it waits only for the replicas that safety needs. */
  private long safeThrough(Tile tile, boolean patient) {
    long through = Long.MAX_VALUE;
    for (NodeId node : patient ? tile.holders() : List.<NodeId>of()) {
      if (!isGivenUp(node) && !isFullAndLacking(node)) {
        through = Math.min(through, durableThrough(node, tile));
      }
    }
    if (tile.isPlanned()) {
      // The tiles that it will replace hold the same rows.
      return through;
    }
    List<NodeId> held =
        context.map().dependable(tile.replicas()).stream()
            .filter(node -> heartbeats.holds(node, tile))
            .sorted(Comparator.comparingLong(node -> -durableThrough(node, tile)))
            .toList();
    for (int best = Math.min(2, tile.replicas().size()); best <= held.size(); best++) {
      if (context.map().isSpread(held.subList(0, best))
          && context.map().outlivesAZone(held.subList(0, best))) {
        return Math.min(through, durableThrough(held.get(best - 1), tile));
      }
    }
    return NOT_HELD_TWICE;
  }

  /**
   * How far every replica has saved that has room, and may still have its copy. One that has only
   * just started may need all that is left.
   */
  private long savedByAll(List<Tile> tiles) {
    return tiles.stream()
        .filter(tile -> !tile.isPlanned())
        .flatMapToLong(tile ->
            tile.replicas().stream()
                .filter(node ->
                    !isGivenUp(node)
                        && !heartbeats.isFull(node)
                        && !heartbeats.hasFoundNoCopy(node, tile))
                .mapToLong(node ->
                    heartbeats.last(node) == null
                        ? context.view().trim()
                        : durableThrough(node, tile)))
        .filter(cut -> cut >= context.view().trim())
        .min()
        .orElse(Long.MAX_VALUE);
  }

  private boolean isGivenUp(NodeId node) {
    return !(context.map().node(node) instanceof NodeInfo info)
        || info.health() == NodeInfo.Health.GIVEN_UP;
  }

  /** Such a node needs a copy, which it cannot take until room is made. */
  private boolean isFullAndLacking(NodeId node) {
    return heartbeats.isFull(node)
        && heartbeats.last(node) instanceof Heartbeat beat
        && !beat.holdings().lacking().isEmpty();
  }

  private long durableThrough(NodeId node, Tile tile) {
    return heartbeats.last(node) instanceof Heartbeat beat
        ? Math.max(
            beat.cut() >= tile.placedAt()
                ? beat.holdings().durableThrough(tile.id())
                : Math.min(
                    beat.holdings().durableThrough(), beat.holdings().durableThrough(tile.id())),
            tile.bornAt() - 1)
        : 0;
  }
}
