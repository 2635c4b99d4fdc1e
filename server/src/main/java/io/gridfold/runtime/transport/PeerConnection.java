package io.gridfold.runtime.transport;

import io.gridfold.env.NodeId;
import io.gridfold.env.Wire;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;

/** One socket to a peer, from its greeting to its end. Its lane's loop owns it. */
final class PeerConnection extends SimpleChannelInboundHandler<PeerFrame> {
  static final int GREETING_SECONDS = 10;
  private static final int IDLE_SECONDS = 45;

  private final Channel channel;
  private final Lane lane;
  private final PeerSettings settings;
  private final @Nullable Link dialler;
  private final FrameDecoder decoder;

  /** The links that use it: the peer's, and a seed's if it was dialled as one. */
  private final List<Link> links = new ArrayList<>(1);

  private @Nullable NodeId peer;
  private long process;
  private @Nullable String problem;

  /** From then on the peer may close it as idle, and dialling again would keep it for ever. */
  private long inUseUntilNanos = System.nanoTime();

  private PeerConnection(Channel channel, Lane lane, @Nullable Link dialler) {
    this.channel = channel;
    this.lane = lane;
    this.settings = lane.network().settings();
    this.dialler = dialler;
    decoder = new FrameDecoder(lane.bodyArrays);
  }

  /** Takes over a connected socket, which a link dialled or else this node accepted. */
  static void open(Channel channel, Lane lane, @Nullable Link dialler) {
    new PeerConnection(channel, lane, dialler).start();
  }

  private void start() {
    PeerTls tls = settings.tls();
    if (dialler != null) {
      var _ = channel.write(Preamble.of(tls != null, lane.isBulk()));
    }
    if (tls != null) {
      channel.pipeline().addLast(tls.newHandler(channel, dialler != null));
    }
    channel.pipeline().addLast(new IdleStateHandler(0, 0, IDLE_SECONDS), decoder, this);
    lane.network().traffic().connectionsChanged(1);
    channel.closeFuture().addListener(_ -> lane.loop().execute(this::closed));
    Runnable giveUp =
        () -> {
          if (peer == null) {
            fail("it does not answer; it may be paused or overloaded");
          }
        };
    var _ = lane.loop().schedule(giveUp, GREETING_SECONDS, TimeUnit.SECONDS);
    if (dialler != null) {
      greet(dialler.peer());
    }
  }

  private void greet(NodeId to) {
    PeerFrame.of(
            new Hello(
                settings.cluster(),
                settings.self(),
                settings.advertised(),
                lane.network().process(),
                to))
        .writeTo(channel);
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, PeerFrame frame)
      throws SSLPeerUnverifiedException {
    if (problem != null) {
      return;
    }
    if (peer != null) {
      inUseUntilNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(IDLE_SECONDS / 2);
      lane.network().deliver(peer, process, frame);
      lane.bodyArrays.giveBack(frame.body());
      return;
    }
    Hello hello = Wire.decode(frame.view(), Hello.class);
    if (dialler == null) {
      // Also to a node that is refused, which can then say why.
      greet(hello.from());
    }
    check(hello);
    peer = hello.from();
    process = hello.process();
    decoder.trust();
    lane.network().strangers().remove(channel);
    links.add(lane.link(hello.from()));
    if (dialler != null && AddressBook.isSeed(dialler.peer())) {
      links.add(dialler);
    }
    links.forEach(link -> link.connected(channel, hello, dialler != null));
    if (dialler != null) {
      dialler.dialSucceeded();
    }
  }

  private void check(Hello hello) throws SSLPeerUnverifiedException {
    NodeId from = hello.from();
    if (!hello.cluster().equals(settings.cluster())) {
      throw new IllegalStateException(
          "its --cluster is '" + hello.cluster() + "', not '" + settings.cluster() + "'");
    }
    if (from.equals(settings.self())) {
      throw new IllegalStateException("it is this node, or has the same name");
    }
    if (dialler != null && !means(dialler.peer(), from)) {
      throw new IllegalStateException("the node at that address is " + from);
    }
    if (!means(hello.to(), settings.self())) {
      throw new IllegalStateException(from + " expects " + hello.to() + " at this address");
    }
    if (settings.tls() instanceof PeerTls tls) {
      var subject =
          channel.pipeline().get(SslHandler.class).engine().getSession().getPeerPrincipal();
      if (!tls.vouchesFor(subject, from)) {
        throw new IllegalStateException("it is " + from + ", with the certificate of " + subject);
      }
    }
  }

  private static boolean means(NodeId meant, NodeId node) {
    return meant.equals(node) || AddressBook.isSeed(meant);
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof IdleStateEvent) {
      links.forEach(link -> link.disconnected(channel));
      var _ = channel.close();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    fail(describe(cause));
  }

  private void fail(String cause) {
    if (problem == null) {
      problem = cause;
    }
    links.forEach(link -> link.disconnected(channel));
    var _ = channel.close();
  }

  private void closed() {
    lane.network().traffic().connectionsChanged(-1);
    links.forEach(link -> link.disconnected(channel));
    if (peer != null) {
      if (problem != null) {
        lane.network().broke(peer, problem);
      }
      if (System.nanoTime() - inUseUntilNanos < 0 && !lane.loop().isShuttingDown()) {
        links.forEach(Link::redial);
      }
    } else if (dialler != null) {
      dialler.dialFailed(problem != null ? problem : "it hung up, and its own log says why");
    } else if (problem != null) {
      lane.network().refused(channel, problem);
    }
  }

  /** The innermost cause, on one line whatever a stranger has sent. */
  static String describe(Throwable failure) {
    Throwable cause = failure.getCause();
    if (cause != null) {
      return describe(cause);
    }
    String message = failure.getMessage();
    return message == null ? failure.toString() : message.replaceAll("\\p{Cc}", " ");
  }
}
