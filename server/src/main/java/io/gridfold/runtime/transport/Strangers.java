package io.gridfold.runtime.transport;

import io.netty.channel.Channel;
import java.util.HashSet;
import java.util.Set;

/**
 * The accepted connections that have yet to say who they are. While there are many, others wait in
 * the kernel, where they take none of the node's files. Any thread may call.
 */
final class Strangers {
  private static final int MOST = 128;

  private final Set<Channel> waiting = new HashSet<>();

  synchronized void add(Channel socket) {
    waiting.add(socket);
    pace(socket.parent());
    socket.closeFuture().addListener(_ -> remove(socket));
  }

  synchronized void remove(Channel socket) {
    if (waiting.remove(socket)) {
      pace(socket.parent());
    }
  }

  private void pace(Channel port) {
    if (port.isOpen()) {
      port.config().setAutoRead(waiting.size() < MOST);
    }
  }
}
