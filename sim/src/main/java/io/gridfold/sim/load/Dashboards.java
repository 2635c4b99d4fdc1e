package io.gridfold.sim.load;

import static io.gridfold.env.Tuning.SECONDS;

import io.gridfold.reading.Buckets;
import io.gridfold.sim.client.Client.Scrutiny;
import io.gridfold.sim.world.World;
import java.util.List;
import java.util.stream.Stream;

/**
 * The queries. Small ones come at random, whatever became of the others, and are sent once. One
 * client asks large ones, each until it is answered. The world owns it.
 */
final class Dashboards {
  private static final long TIMEOUT_NANOS = 6 * SECONDS;
  private static final long LARGE_GAP_NANOS = 2 * SECONDS;
  private static final int LARGE_BOXES = 50;

  /** Every answer's cut is checked, and one answer in so long is compared with a scan. */
  private static final long SCAN_GAP_NANOS = 3 * SECONDS;

  private final Site site;
  private final World world;
  private int perSecond;
  private long scanAtNanos;
  private boolean stopped;
  private int open;

  Dashboards(Site site) {
    this.site = site;
    world = site.world;
  }

  void setRate(int queriesPerSecond) {
    boolean begins = perSecond == 0;
    perSecond = queriesPerSecond;
    if (begins) {
      askSmall();
      askLargeLater();
    }
  }

  void stop() {
    stopped = true;
  }

  boolean haveEnded() {
    return open == 0;
  }

  private void askSmall() {
    if (stopped) {
      return;
    }
    long dueNanos = world.nowNanos();
    Tally tally = site.phase.smallQueries;
    boolean scanned = dueNanos >= scanAtNanos;
    scanAtNanos = scanned ? dueNanos + SCAN_GAP_NANOS : scanAtNanos;
    send(
        1,
        scanned ? Scrutiny.SCAN : Scrutiny.CUT_ONLY,
        (reply, onSoundNode) -> {
          if (onSoundNode && reply == Reply.DONE) {
            tally.succeed(world.nowNanos() - dueNanos);
          } else if (onSoundNode) {
            tally.fail(dueNanos);
          }
        });
    world.after(
        (long) (-StrictMath.log(1 - world.random().nextDouble()) * SECONDS / perSecond),
        this::askSmall);
  }

  private void askLargeLater() {
    world.after(
        LARGE_GAP_NANOS,
        () -> {
          if (!stopped) {
            askLarge(site.phase.largeQueries, world.nowNanos());
          }
        });
  }

  private void askLarge(Tally tally, long dueNanos) {
    send(
        LARGE_BOXES,
        Scrutiny.CUT_ONLY,
        (reply, _) -> {
          if (reply == Reply.DONE) {
            tally.succeed(world.nowNanos() - dueNanos);
            askLargeLater();
          } else {
            open++;
            world.after(
                SECONDS,
                () -> {
                  open--;
                  askLarge(tally, dueNanos);
                });
          }
        });
  }

  private void send(int boxes, Scrutiny scrutiny, Balancer.Listener listener) {
    List<Buckets> parts =
        Stream.generate(() -> Buckets.of(site.cities.box(world.nowMillis()))).limit(boxes).toList();
    open++;
    site.balancer.query(
        TIMEOUT_NANOS,
        (node, then) -> site.front.ask(node, site.dataset, parts, scrutiny, then),
        (reply, onSoundNode) -> {
          open--;
          listener.ended(reply, onSoundNode);
        });
  }
}
