package io.gridfold.sim.fault;

import static io.gridfold.env.Tuning.MILLIS;
import static io.gridfold.env.Tuning.SECONDS;

import io.gridfold.control.health.ControlMessage.Heartbeats;
import io.gridfold.env.Message;
import io.gridfold.merge.MergeMessage.Slices;
import io.gridfold.merge.Slice;
import io.gridfold.reading.RowsCodec;
import io.gridfold.reading.StoredRows;
import io.gridfold.sim.world.Costly;
import io.gridfold.sim.world.Host;
import io.gridfold.sim.world.World;
import io.gridfold.tile.TileMessage.ScanPage;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;

/**
 * Nodes that are short of CPU, as after a cold start under load. Writing rows into tiles takes them
 * fake time, and the heartbeats that go through relays come 0.3 to 2 s late, in bursts. The world
 * owns it.
 */
public final class Swamp {
  private static final long LEAST_LATE_NANOS = 300 * MILLIS;
  private static final long MOST_LATE_NANOS = 2 * SECONDS;

  private final World world;
  private final Set<Host> slow;
  private final long rowNanos;
  private final Map<Host, Long> burstAtNanos = new HashMap<>();
  private boolean mended;

  /** Starts at once. Each slow host writes so many rows a second, into all its tiles together. */
  public Swamp(World world, List<Host> slow, int rowsPerSecond) {
    this.world = world;
    this.slow = Set.copyOf(slow);
    rowNanos = SECONDS / rowsPerSecond;
    world.network().setDelay(this::delayNanos);
    world.network().setWrapper(this::wrap);
  }

  /** Makes the hosts quick again, also for the rows that they already hold. */
  public void mend() {
    mended = true;
  }

  /** The hosts whose heartbeats have been late. */
  public Set<Host> late() {
    return burstAtNanos.keySet();
  }

  private long delayNanos(Host from, Host to, Message message) {
    return switch (message) {
      case Heartbeats beats when beats.passOn() -> untilBurstNanos(from);
      // The rows of a hand-over are written as they come.
      case ScanPage page when slow.contains(to) && page.rows().length > 0 ->
          to.queueWork(rowNanos * StoredRows.decode(page.rows()).rows().size());
      default -> 0;
    };
  }

  private long untilBurstNanos(Host from) {
    long now = world.nowNanos();
    if (burstAtNanos.getOrDefault(from, 0L) < now + LEAST_LATE_NANOS) {
      burstAtNanos.put(from, now + world.random().nextLong(LEAST_LATE_NANOS, MOST_LATE_NANOS));
    }
    return burstAtNanos.getOrDefault(from, now) - now;
  }

  private Message wrap(Host to, Message message) {
    return slow.contains(to)
        ? withParts(message, parts -> new Costly<>(to, parts, this::costNanos).until(() -> mended))
        : message;
  }

  /** Replaces the rows of any slices. The only pool task that reads those is the tile's writer. */
  public static Message withParts(Message message, UnaryOperator<List<byte[]>> change) {
    return message instanceof Slices slices
        ? new Slices(
            slices.mapCut(),
            slices.slices().stream()
                .map(slice -> new Slice(slice.chunk(), slice.tile(), change.apply(slice.parts())))
                .toList())
        : message;
  }

  private long costNanos(byte[] rows) {
    return rowNanos * RowsCodec.decode(rows).size();
  }
}
