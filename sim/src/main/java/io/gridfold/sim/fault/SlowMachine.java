package io.gridfold.sim.fault;

import static io.gridfold.env.Tuning.MILLIS;

import io.gridfold.env.Message;
import io.gridfold.sim.world.Host;
import io.gridfold.sim.world.World;
import java.util.HashMap;
import java.util.Map;

/**
 * A machine that works, but badly. What it sends comes 100 ms late. A twentieth of that is lost and
 * sent again, which holds up the rest of its connection. Its disk does 20 operations a second, nine
 * of them for each sync. The world owns it.
 */
public final class SlowMachine {
  private static final long DELAY_NANOS = 100 * MILLIS;
  private static final long RESEND_NANOS = 200 * MILLIS;
  private static final long SYNC_NANOS = 450 * MILLIS;

  private record Connection(Host to, boolean bulk) {}

  private final World world;
  private final Host host;
  private final Map<Connection, Long> arrivalNanos = new HashMap<>();

  /** Starts at once, with a slow network, a slow disk or both. */
  public SlowMachine(World world, Host host, boolean network, boolean disk) {
    this.world = world;
    this.host = host;
    world.network().setDelay(network ? this::delayNanos : (_, _, _) -> 0);
    host.setSyncNanos(disk ? SYNC_NANOS : 0);
  }

  public void mend() {
    world.network().setDelay((_, _, _) -> 0);
    host.setSyncNanos(0);
  }

  private long delayNanos(Host from, Host to, Message message) {
    if (!from.equals(host)) {
      return 0;
    }
    long now = world.nowNanos();
    return arrivalNanos.merge(
            new Connection(to, message.bulkBytes() > 0),
            now + DELAY_NANOS + (world.chance(0.05) ? RESEND_NANOS : 0),
            Math::max)
        - now;
  }
}
