package io.gridfold.runtime.transport;

import io.gridfold.env.NodeId;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollSocketChannel;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;

/**
 * One class of traffic to all peers, and the event loop that owns its sockets. Small messages use
 * the main loop, so they change threads nowhere. Bulk ones are copied, encoded and encrypted on a
 * loop of their own.
 */
final class Lane {
  /** Time for one repeat of the first packet. After that a new attempt is quicker. */
  private static final int CONNECT_MILLIS = 1_500;

  /** A connection is dead when its bytes go unacknowledged, or unread, for this long. */
  private static final int UNACKNOWLEDGED_MILLIS = 3_000;

  private static final int MOST_KEPT_BYTES = 6 << 20;
  private static final int LEAST_STEP_BYTES = 4 << 10;
  private static final int MOST_STEP_BYTES = 256 << 10;

  final BodyArrays bodyArrays;

  private final PeerNetwork network;
  private final boolean bulk;
  private final PeerThreads.SocketLoop thread;
  private final Map<NodeId, Link> links = new ConcurrentHashMap<>();
  private final AtomicLong queuedBytes = new AtomicLong();

  /** Direct memory in the steps that sockets have yet to take. */
  private long unwrittenBytes;

  Lane(PeerNetwork network, boolean bulk, PeerThreads threads) {
    this.network = network;
    this.bulk = bulk;
    long queueBytes = network.settings().queueBytes();
    bodyArrays = new BodyArrays(Math.min(queueBytes / 64, MOST_KEPT_BYTES), queueBytes);
    this.thread = bulk ? threads.bulk() : threads.main();
  }

  static void configure(Channel socket) {
    socket.config().setOption(ChannelOption.TCP_NODELAY, true);
    socket.config().setOption(EpollChannelOption.TCP_USER_TIMEOUT, UNACKNOWLEDGED_MILLIS);
    socket.config().setConnectTimeoutMillis(CONNECT_MILLIS);
  }

  PeerNetwork network() {
    return network;
  }

  boolean isBulk() {
    return bulk;
  }

  EventLoop loop() {
    return thread.events();
  }

  /** The same thread as {@link #loop}, for tasks whose failure must stop the node. */
  Executor tasks() {
    return thread;
  }

  Link link(NodeId peer) {
    return links.computeIfAbsent(
        peer, _ -> new Link(this, peer, new Outbox(queuedBytes, network.settings().queueBytes())));
  }

  /** A link has one step out at a time, and steps shrink while many are stuck. */
  int stepBytes() {
    long room = network.settings().queueBytes() / 8 - unwrittenBytes;
    return Math.clamp(room / 4, LEAST_STEP_BYTES, MOST_STEP_BYTES);
  }

  void countUnwritten(int change) {
    unwrittenBytes += change;
  }

  /** Ends, on this lane's loop, in the link's {@code dialSucceeded} or {@code dialFailed}. */
  void dial(String address, Link link) {
    var _ =
        network
            .hostNames()
            .resolve(address)
            .thenAcceptAsync(resolved -> connect(resolved, link), thread)
            .exceptionallyAsync(
                failure -> {
                  link.dialFailed(PeerConnection.describe(failure));
                  return null;
                },
                thread);
  }

  private void connect(InetSocketAddress address, Link link) {
    ChannelFuture connecting =
        new Bootstrap()
            .group(loop())
            .channel(EpollSocketChannel.class)
            .handler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel socket) {
                    configure(socket);
                  }
                })
            .connect(address);
    connecting.addListener(done ->
        thread.execute(() -> {
          if (done.isSuccess()) {
            PeerConnection.open(connecting.channel(), this, link);
          } else {
            link.dialFailed(PeerConnection.describe(done.cause()));
          }
        }));
  }
}
