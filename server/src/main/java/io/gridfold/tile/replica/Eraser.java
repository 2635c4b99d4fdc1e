package io.gridfold.tile.replica;

import io.gridfold.env.Tuning;
import io.gridfold.intake.log.IntakeLog;
import io.gridfold.ledger.Context;
import io.gridfold.ledger.map.Erasures;
import io.gridfold.ledger.map.Erasures.Pass;
import io.gridfold.ledger.map.Tile;
import io.gridfold.tile.follow.Follower;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntToLongFunction;

/**
 * This node's share of erasing. It has the replicas sort, two at a time, wakes them for the drop,
 * has the buffer's old files deleted, and says which of that is finished. Owned by the main loop.
 */
public final class Eraser {
  private static final long TICK_NANOS = 250 * Tuning.MILLIS;
  private static final int AT_ONCE = 2;

  /** Slabs that queries need are spared for so many checkpoints' time, by when they have aged. */
  private static final int PATIENT_CHECKPOINTS = 50;

  private final Context context;
  private final Tiles tiles;
  private final IntakeLog log;
  private final IntToLongFunction oldestScanCut;

  /** When this node first saw each dataset's open pass. */
  private final Map<Pass, Long> seenAtNanos = new HashMap<>();

  private final ArrayDeque<Replica> unsorted = new ArrayDeque<>();
  private final Set<Replica> sorting = new HashSet<>();
  private List<Long> finished = List.of();
  private long seenMapCut;
  private long lastDropCut;

  public Eraser(Context context, Tiles tiles, IntakeLog log, IntToLongFunction oldestScanCut) {
    this.context = context;
    this.tiles = tiles;
    this.log = log;
    this.oldestScanCut = oldestScanCut;
  }

  public void start() {
    advance();
    context.tickEvery(TICK_NANOS, this::tick);
  }

  /** The {@link Pass#stageCut}s whose work it has done. */
  public List<Long> finished() {
    return finished;
  }

  /** Call it after {@link Tiles#advance}. */
  public void advance() {
    if (seenMapCut == context.map().changedAt()) {
      return;
    }
    seenMapCut = context.map().changedAt();
    long dropCut =
        context.map().erasures().values().stream().mapToLong(Erasures::lastDropCut).max().orElse(0);
    if (dropCut > lastDropCut) {
      lastDropCut = dropCut;
      log.purge();
      for (Replica replica : tiles.all()) {
        if (replica.follower instanceof Follower follower && follower.mustDrop()) {
          tiles.wake(replica);
          follower.apply();
        }
      }
    }
  }

  private void tick() {
    var open = new HashMap<Integer, Pass>();
    context
        .map()
        .erasures()
        .forEach((dataset, erasures) -> {
          if (erasures.openPass() instanceof Pass pass) {
            open.put(dataset, pass);
            seenAtNanos.putIfAbsent(pass, context.nowNanos());
          }
        });
    seenAtNanos.keySet().retainAll(open.values());
    unsorted.clear();
    if (lastDropCut == 0 && open.isEmpty()) {
      finished = List.of();
      return;
    }
    // One that is late for a drop does not rest.
    for (Replica replica : open.isEmpty() ? tiles.awake() : tiles.all()) {
      if (replica.follower instanceof Follower follower && follower.maySort()) {
        if (follower.mustDrop()) {
          unsorted.addFirst(replica);
        } else {
          unsorted.addLast(replica);
        }
      }
      open.computeIfPresent(
          replica.tile.shape().dataset(), (_, pass) -> holdsUp(replica, pass) ? null : pass);
    }
    finished =
        open.entrySet().stream()
            .filter(one -> isGone(one.getKey(), one.getValue()))
            .map(one -> one.getValue().stageCut())
            .toList();
    sortSome();
  }

  /** Copies may follow each other for hours, so those that began meanwhile are not waited for. */
  private boolean holdsUp(Replica replica, Pass pass) {
    Tile tile = replica.tile;
    boolean newcomer = tile.isPlanned() || !tile.replicas().contains(context.self());
    boolean excused = newcomer && tile.placedAt() > pass.stageCut();
    if (!(replica.follower instanceof Follower follower)) {
      return !excused;
    }
    return pass.dropCut() > 0
        ? follower.durableCut() < pass.dropCut()
        : !excused && (follower.mustDrop() || !follower.drop.isSorted());
  }

  /** After the drop, the readings may still be in the buffer's files, or be kept for an export. */
  private boolean isGone(int dataset, Pass pass) {
    return pass.dropCut() == 0
        || (log.isPurged() && oldestScanCut.applyAsLong(dataset) >= pass.dropCut());
  }

  private void sortSome() {
    while (sorting.size() < AT_ONCE && unsorted.poll() instanceof Replica replica) {
      if (replica.follower instanceof Follower follower
          && follower.maySort()
          // One that is late answers nothing meanwhile, and may need no room at all.
          && (follower.mustDrop() || tiles.reserve.allowsMore())
          && sorting.add(replica)) {
        long patienceNanos = PATIENT_CHECKPOINTS * context.tuning().checkpointNanos();
        boolean hurry =
            !(seenAtNanos.get(follower.drop.pass()) instanceof Long sinceNanos)
                || follower.mustDrop()
                || context.nowNanos() - sinceNanos > patienceNanos;
        context
            .loop()
            .after(
                follower.store.sort(follower.drop.filter(), hurry),
                sorted -> onStep(replica, follower, sorted));
      }
    }
  }

  private void onStep(Replica replica, Follower follower, boolean sorted) {
    sorting.remove(replica);
    if (sorted) {
      follower.drop.onSorted();
      follower.apply();
    } else if (follower.mustDrop()) {
      var _ = tiles.hurryCheckpoint(replica.id());
    }
    sortSome();
  }
}
