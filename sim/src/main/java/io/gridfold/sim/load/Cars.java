package io.gridfold.sim.load;

import static io.gridfold.env.Tuning.MILLIS;
import static io.gridfold.env.Tuning.SECONDS;

import io.gridfold.sim.check.Batch;
import io.gridfold.sim.check.Reading;
import io.gridfold.sim.world.World;
import java.util.ArrayList;
import java.util.List;

/**
 * One fleet's feed. Each write goes to node after node until it is acknowledged. A feed that is
 * behind sends in order, as fast as that is taken, and is live from then on. The world owns it.
 */
final class Cars {
  private static final long LIVE_TIMEOUT_NANOS = 2 * SECONDS;
  private static final long LATE_TIMEOUT_NANOS = 10 * SECONDS;
  private static final long LONGEST_PAUSE_NANOS = 250 * MILLIS;
  private static final int LATE_ROWS_IN_FLIGHT = 480_000;
  private static final double REPEATED_SHARE = 0.001;

  private final Site site;
  private final World world;
  private final int rowsAWrite;
  private final long periodNanos;

  /** In the world's time, so it is negative for rows from before the run. */
  private long nextDueNanos;

  private int lateWrites;
  private int openWrites;
  private boolean live;
  private boolean stopped;
  private boolean givenUp;

  /** Starts at once. The rate is of real rows. */
  Cars(Site site, int rowsPerSecond, long behindNanos, int rowsAWrite) {
    this.site = site;
    world = site.world;
    this.rowsAWrite = rowsAWrite;
    periodNanos = SECONDS * rowsAWrite * site.size.rowWeight() / rowsPerSecond;
    nextDueNanos = world.nowNanos() - behindNanos;
    catchUp();
  }

  boolean isLevel() {
    return live && lateWrites == 0;
  }

  boolean hasEnded() {
    return openWrites == 0;
  }

  /** The writes that it has begun go on. */
  void stop() {
    stopped = true;
  }

  /**
   * Only the writes that may have been stored go on, since the checker must learn what became of
   * them.
   */
  void giveUp() {
    stop();
    givenUp = true;
  }

  private void catchUp() {
    while (!live
        && !stopped
        && lateWrites * rowsAWrite * site.size.rowWeight() < LATE_ROWS_IN_FLIGHT) {
      live = nextDueNanos >= world.nowNanos();
      if (live) {
        sendWhenDue();
      } else {
        lateWrites++;
        new Write(true).send();
      }
    }
  }

  private void sendWhenDue() {
    world.after(
        nextDueNanos - world.nowNanos(),
        () -> {
          if (!stopped) {
            new Write(false).send();
            sendWhenDue();
          }
        });
  }

  /** The last row is the checker's marker. */
  private Batch nextBatch() {
    List<Reading> sent = site.dataset.readings();
    var rows = new ArrayList<Reading>();
    for (int left = rowsAWrite - 2; left >= 0; left--) {
      long millis = World.EPOCH_MILLIS + (nextDueNanos - left * periodNanos / rowsAWrite) / MILLIS;
      boolean repeat = !sent.isEmpty() && world.chance(REPEATED_SHARE);
      int minute = Math.clamp(60 * SECONDS / periodNanos * rowsAWrite, 1, Math.max(1, sent.size()));
      rows.add(
          repeat
              ? sent.get(sent.size() - 1 - world.random().nextInt(minute))
              : site.cities.reading(millis));
    }
    nextDueNanos += periodNanos;
    return site.dataset.newUnwitnessedBatch(rows);
  }

  private final class Write {
    private final boolean late;
    private final Batch batch = nextBatch();
    private final Phase phase = site.phase;
    private final long sentAtNanos = world.nowNanos();
    private boolean metNoFault = true;
    private int failures;

    /** The attempts that reached a node and did not get 429. */
    private int inDoubt;

    Write(boolean late) {
      this.late = late;
      openWrites++;
    }

    void send() {
      site.balancer.write(
          late,
          late ? LATE_TIMEOUT_NANOS : LIVE_TIMEOUT_NANOS,
          (node, then) -> {
            inDoubt++;
            site.front.write(node, batch, rowsAWrite, then);
          },
          this::ended);
    }

    private void ended(Reply reply, boolean onSoundNode) {
      metNoFault &= onSoundNode;
      if (reply != Reply.DONE) {
        // Refusing is how a late feed is slowed.
        if (onSoundNode && !(late && reply == Reply.OVERLOADED)) {
          tallyIn(site.phase).fail(world.nowNanos());
        }
        inDoubt -= reply == Reply.OVERLOADED ? 1 : 0;
        if (givenUp && inDoubt == 0) {
          openWrites--;
        } else {
          world.after(Math.min(LONGEST_PAUSE_NANOS, 25 * MILLIS * ++failures), this::send);
        }
        return;
      }
      openWrites--;
      site.phase.storedRows += (long) rowsAWrite * site.size.rowWeight();
      if (metNoFault) {
        tallyIn(phase).succeed(world.nowNanos() - sentAtNanos);
      }
      if (late) {
        lateWrites--;
        catchUp();
      }
    }

    private Tally tallyIn(Phase some) {
      return late ? some.lateWrites : some.liveWrites;
    }
  }
}
