package io.gridfold.http.exchange;

import io.gridfold.http.client.Client;
import io.gridfold.http.socket.AddressLines;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import java.util.concurrent.TimeUnit;

/**
 * Accepts TLS connections as fast as they come, and lets a few of the {@link AddressLines} begin in
 * each round of the loop. The kernel's backlog is first come, first served, so there a flood of
 * handshakes would hold up everybody. The listener's event loop owns it.
 */
public final class Greetings extends SocketLimit {
  /** Few, so that at a full node each shows its token before later ones crowd it out. */
  private static final int A_ROUND = 4;

  private final AddressLines<Channel> arrivals;
  private boolean roundIsDue;

  public Greetings(ServerState shared) {
    super(shared);
    arrivals = shared.arrivals;
  }

  @Override
  public void channelRead(ChannelHandlerContext listener, Object accepted) {
    var channel = (Channel) accepted;
    if (!arrivals.offer(Client.unknown(channel).address(), channel, System.nanoTime())) {
      channel.unsafe().closeForcibly();
    }
    listener.channel().config().setAutoRead(arrivals.size() < AddressLines.MOST);
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext listener) {
    if (!roundIsDue) {
      round(listener);
    }
  }

  @Override
  void onCount(ChannelHandlerContext listener) {
    planRound(listener);
  }

  private void round(ChannelHandlerContext listener) {
    // Counting a connection must not plan another round.
    roundIsDue = true;
    for (int i = 0; i < A_ROUND && arrivals.size() > 0 && hasRoom(); i++) {
      super.channelRead(listener, arrivals.take(System.nanoTime()));
    }
    roundIsDue = false;
    listener.channel().config().setAutoRead(arrivals.size() < AddressLines.MOST);
    planRound(listener);
  }

  /** Unlike a plain task, a timed one lets the loop look at its sockets first. */
  private void planRound(ChannelHandlerContext listener) {
    if (!roundIsDue && arrivals.size() > 0 && hasRoom()) {
      roundIsDue = true;
      var _ = listener.executor().schedule(() -> round(listener), 1, TimeUnit.MICROSECONDS);
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext listener) {
    while (arrivals.size() > 0) {
      arrivals.take(System.nanoTime()).unsafe().closeForcibly();
    }
  }
}
