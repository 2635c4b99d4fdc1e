package io.gridfold.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.util.AttributeKey;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * Bounds the clients' sockets as they are accepted, so that they never take the files that the node
 * needs. Connections past the limit are kept long enough to be told so, or to probe the node, and
 * the oldest of them makes room for the newest. The listener's event loop owns it.
 */
final class ConnectionLimit extends ChannelInboundHandlerAdapter {
  private static final AttributeKey<Boolean> EXCESS = AttributeKey.valueOf("gridfold.excess");

  private final Shared shared;
  private final SequencedSet<Channel> excess = new LinkedHashSet<>();
  private int admitted;

  ConnectionLimit(Shared shared) {
    this.shared = shared;
  }

  static boolean isExcess(Channel client) {
    return client.hasAttr(EXCESS);
  }

  @Override
  public void channelRead(ChannelHandlerContext listener, Object accepted) {
    var client = (Channel) accepted;
    if (admitted < shared.limits.connections()) {
      admitted++;
    } else {
      client.attr(EXCESS).set(true);
      excess.add(client);
    }
    count(listener, 1);
    listener.fireChannelRead(client);
    client
        .closeFuture()
        .addListener(_ -> listener.executor().execute(() -> closed(listener, client)));
    if (excess.size() > HttpLimits.EXCESS_CONNECTIONS) {
      Channel oldest = excess.removeFirst();
      oldest.eventLoop().execute(() -> ClientPipeline.drop(oldest));
    }
  }

  private void closed(ChannelHandlerContext listener, Channel client) {
    if (isExcess(client)) {
      excess.remove(client);
    } else {
      admitted--;
    }
    count(listener, -1);
  }

  /** While closing lags behind, new connections wait in the kernel, where they take no file. */
  private void count(ChannelHandlerContext listener, int change) {
    int open = shared.connections.addAndGet(change);
    listener.channel().config().setAutoRead(open < shared.limits.sockets());
  }
}
