package io.gridfold.runtime.transport;

import io.gridfold.env.Network;
import io.gridfold.env.NodeId;
import io.netty.channel.Channel;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One connection to each process of a peer's name, and the choice among them. A process that merely
 * connects never displaces the preferred one. The lane's loop owns it.
 */
final class OpenConnections {
  /** A connection, and what its other end said of itself. */
  record Open(Channel channel, NodeId node, long process, String address) {}

  private final Map<Long, Open> byProcess = new HashMap<>();
  private long preferred = Network.ANY_PROCESS;

  /** Who answered at the peer's address or, while none is preferred, who came last. */
  private @Nullable Long fallback;

  /** {@code replaces} says whether it is to be used in place of one to the same process. */
  void add(Open fresh, boolean dialled, boolean replaces) {
    if (replaces || !byProcess.containsKey(fresh.process)) {
      byProcess.put(fresh.process, fresh);
    }
    if (dialled || preferred == Network.ANY_PROCESS) {
      fallback = fresh.process;
    }
  }

  void remove(Channel gone) {
    byProcess.values().removeIf(open -> open.channel.equals(gone));
  }

  void prefer(long process) {
    preferred = process;
    fallback = null;
  }

  @Nullable Open to(long process) {
    return byProcess.get(process);
  }

  /** The connection for what is sent to the name. */
  @Nullable Open chosen() {
    return byProcess.getOrDefault(preferred, byProcess.get(fallback));
  }
}
