package io.gridfold.tile.replica;

import io.gridfold.env.Tuning;
import io.gridfold.ledger.Context;
import io.gridfold.store.Scrub;
import io.gridfold.tile.follow.Follower;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Paces the checks of a node's tile files. At each tick it looks for lost files in one tile, reads
 * on in a round over all of them, and reads on in those that the leader wants verified before it
 * drops another copy. Owned by the main loop.
 */
final class Scrubber {
  /** A round is never slower than this share of the pace of copying. */
  private static final int LEAST_PACE_DIVISOR = 40;

  /** A move has two staying copies to verify for each that it makes. */
  private static final int VERIFY_PACE_FACTOR = 2;

  /** The most that one step reads, since it holds up the tile's checkpoints. */
  private static final long STEP_BYTES = 8 << 20;

  /** Going over a few small tiles at every tick would treble an idle node's CPU. */
  private static final int TICKS_BETWEEN_ROUNDS = 10;

  /** The golden ratio in 64 bits, whose multiples lie evenly round a circle. */
  private static final long SPREAD = 0x9E3779B97F4A7C15L;

  /** The replicas that have not been read through since the node started. */
  final Set<Replica> unchecked = new HashSet<>();

  private final Context context;
  private final Tiles tiles;
  private final long copyBytesPerTick;
  private final ArrayDeque<Replica> looks = new ArrayDeque<>();
  private final Lane round = new Lane(_ -> {});
  private final Lane verifying;

  /**
   * Where the rounds begin, since a node that often restarts must not always read the same tiles.
   * All have one order, or two rounds could pass between a tile's turns.
   */
  private final long firstTurn;

  private long roundStepBytes;
  private long ticks;
  private long nextRoundAtTick;
  private boolean looking;

  Scrubber(Context context, Tiles tiles) {
    this.context = context;
    this.tiles = tiles;
    firstTurn = context.env().random().nextLong();
    copyBytesPerTick = context.tuning().copyBytesPerSecond() / (Tuning.SECONDS / Tiles.TICK_NANOS);
    LongConsumer counter =
        context.counter(
            "gridfold_verified_tiles_total",
            "Tile replicas that were read through, so that another could be dropped.");
    verifying =
        new Lane(replica -> {
          counter.accept(1);
          tiles.vouch(replica);
        });
  }

  void verify(Replica replica) {
    if (!replica.verified) {
      verifying.waiting.add(replica);
    }
  }

  /** Call it once every replica has tried its own files. */
  void tick() {
    if (ticks++ % TICKS_BETWEEN_ROUNDS == 0 && looks.isEmpty()) {
      looks.addAll(tiles.all());
      paceRound();
    }
    look();
    if (round.waiting.isEmpty() && (ticks >= nextRoundAtTick || !unchecked.isEmpty())) {
      // Counted from the start: a pause after a round of full length would make every turn late.
      nextRoundAtTick = ticks + TICKS_BETWEEN_ROUNDS;
      tiles.all().stream()
          .sorted(Comparator.comparingLong(replica -> replica.id() * SPREAD + firstTurn))
          .forEach(round.waiting::add);
    }
    // A copy that has not been read is not healthy, so it is read as fast as one would be made.
    if (!unchecked.isEmpty() || ticks % ticksAStep() == 0) {
      round.allow(Math.max(roundStepBytes, unchecked.isEmpty() ? 0 : copyBytesPerTick));
    }
    verifying.allow(VERIFY_PACE_FACTOR * copyBytesPerTick);
  }

  private void look() {
    while (looks.peek() instanceof Replica gone && gone.retired) {
      looks.remove();
    }
    if (!looking
        && looks.poll() instanceof Replica replica
        && replica.follower instanceof Follower follower) {
      looking = true;
      // Its store may have rearranged itself since it came to rest.
      tiles.wake(replica);
      context.loop().after(follower.store.scrub(new Scrub(), 0), _ -> looking = false);
    }
  }

  private void paceRound() {
    long bytes = 0;
    for (Replica replica : looks) {
      if (replica.follower instanceof Follower follower) {
        bytes += leastBytes() + follower.store.size().sealedBytes();
      }
    }
    long roundTicks = Math.max(1, context.tuning().scrubNanos() / Tiles.TICK_NANOS);
    // Tiles that come and go shift the others' turns, so a round leaves some time to spare.
    roundTicks -= roundTicks / 25;
    roundStepBytes = Math.max(leastBytes(), ticksAStep() * Math.ceilDiv(bytes, roundTicks));
  }

  /** What a step reads at least, and what beginning a tile counts as. */
  private long leastBytes() {
    return Math.max(1, copyBytesPerTick / LEAST_PACE_DIVISOR);
  }

  /** Dozens of small nodes share a machine's disk and cores, so each reads at every tenth tick. */
  private int ticksAStep() {
    return context.tuning().isSmall() && context.map().isLarge() ? 10 : 1;
  }

  private record Pass(Replica replica, Follower follower, Scrub scrub) {}

  /** Replicas that are read one after another, within an allowance. */
  private final class Lane {
    /** The first is being read. */
    final SequencedSet<Replica> waiting = new LinkedHashSet<>();

    private final Consumer<Replica> onWhole;
    private @Nullable Pass pass;
    private long allowedBytes;
    private boolean stepping;

    Lane(Consumer<Replica> onWhole) {
      this.onWhole = onWhole;
    }

    /** What a busy store leaves unused is made up later, but a minute's worth at most. */
    void allow(long bytes) {
      allowedBytes = Math.min(allowedBytes, waiting.isEmpty() ? 0 : 600 * bytes) + bytes;
      step();
    }

    private void step() {
      while (!stepping && allowedBytes > 0 && !waiting.isEmpty()) {
        Replica replica = waiting.getFirst();
        if (!(replica.follower instanceof Follower follower)) {
          waiting.removeFirst();
          continue;
        }
        if (pass == null || !pass.follower.equals(follower)) {
          pass = new Pass(replica, follower, new Scrub());
        }
        Pass now = pass;
        long before = now.scrub.checkedBytes();
        stepping = true;
        context
            .loop()
            .after(
                follower.store.scrub(now.scrub, Math.min(allowedBytes, STEP_BYTES)),
                _ -> onStep(now, now.scrub.checkedBytes() - before));
      }
      if (waiting.isEmpty()) {
        pass = null;
        allowedBytes = 0;
      }
    }

    private void onStep(Pass ended, long bytes) {
      stepping = false;
      allowedBytes -= bytes;
      if (ended.scrub.isDone() && ended.follower.equals(ended.replica.follower)) {
        waiting.removeFirst();
        pass = null;
        if (unchecked.remove(ended.replica)) {
          // The next report of the loads tells the leader.
          tiles.wake(ended.replica);
        } else {
          // Small tiles are hurried through only when they are first read.
          allowedBytes -= leastBytes();
        }
        onWhole.accept(ended.replica);
      } else if (bytes == 0) {
        // The store is damaged, and about to be dropped.
        return;
      }
      step();
    }
  }
}
