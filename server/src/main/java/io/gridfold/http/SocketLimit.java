package io.gridfold.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;

/**
 * Bounds the clients' sockets as they are accepted, so that they never take the files that the node
 * needs. While the closing of those that {@link ConnectionLimit} has evicted lags behind, new
 * connections wait in the kernel, where they take no file. The listener's event loop owns it.
 */
final class SocketLimit extends ChannelInboundHandlerAdapter {
  private final Shared shared;

  SocketLimit(Shared shared) {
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
    int open = shared.connections.addAndGet(change);
    listener.channel().config().setAutoRead(open < shared.limits.sockets());
  }
}
