package io.gridfold.http.exchange;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;

/**
 * Bounds the clients' sockets as they are accepted, so that they never take the files that the node
 * needs. While the closing of those that {@code ConnectionLimit} has evicted lags behind, new
 * connections wait in the kernel, where they take no file. The listener's event loop owns it.
 */
public sealed class SocketLimit extends ChannelInboundHandlerAdapter permits Greetings {
  private final ServerState shared;

  public SocketLimit(ServerState shared) {
    this.shared = shared;
  }

  @Override
  public void channelRead(ChannelHandlerContext listener, Object accepted) {
    count(listener, 1);
    listener.fireChannelRead(accepted);
    ((Channel) accepted)
        .closeFuture()
        .addListener(_ -> listener.executor().execute(() -> count(listener, -1)));
  }

  private void count(ChannelHandlerContext listener, int change) {
    shared.connections.addAndGet(change);
    onCount(listener);
  }

  /** Runs whenever a socket has been let in, or has closed. */
  void onCount(ChannelHandlerContext listener) {
    listener.channel().config().setAutoRead(hasRoom());
  }

  final boolean hasRoom() {
    return shared.connections.get() < shared.limits.sockets();
  }
}
