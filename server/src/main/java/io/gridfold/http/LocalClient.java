package io.gridfold.http;

import io.gridfold.api.Service;
import io.gridfold.env.Meters;
import io.gridfold.env.Tuning;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.local.LocalAddress;
import io.netty.channel.local.LocalChannel;
import io.netty.channel.local.LocalIoHandler;
import io.netty.channel.local.LocalServerChannel;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.InstantSource;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * A client of a front end of its own, over channels within the process. That front end needs no
 * token and records no metrics. One thread uses it.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A request that is lost only goes unanswered.
final class LocalClient implements AutoCloseable {
  private final EventLoopGroup loop =
      new MultiThreadIoEventLoopGroup(1, LocalIoHandler.newFactory());
  private final BlockingQueue<Channel> idle = new LinkedBlockingQueue<>();
  private final Shared shared;
  private final int connections;

  LocalClient(HttpSettings settings, Service service, int connections) {
    this.connections = connections;
    shared =
        new Shared(settings, Meters.NONE, HttpLimits.forMemory(settings.memoryBytes()), service);
    var gate =
        new Gate(
            Tokens.NONE, Origins.NONE, new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
    var router = new Router(gate, Routes.of(settings, service, shared, InstantSource.system()));
    Channel listener =
        new ServerBootstrap()
            .group(loop)
            .channel(LocalServerChannel.class)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    new Connection(channel, null, shared, router).install();
                  }
                })
            .bind(LocalAddress.ANY)
            .syncUninterruptibly()
            .channel();
    for (int i = 0; i < connections; i++) {
      idle.add(connect(listener));
    }
  }

  private Channel connect(Channel listener) {
    Channel client =
        new Bootstrap()
            .group(loop)
            .channel(LocalChannel.class)
            .handler(new HttpClientCodec())
            .connect(listener.localAddress())
            .syncUninterruptibly()
            .channel();
    client
        .pipeline()
        .addLast(
            new SimpleChannelInboundHandler<Object>() {
              @Override
              protected void channelRead0(ChannelHandlerContext context, Object part) {
                if (part instanceof LastHttpContent) {
                  idle.add(client);
                }
              }
            });
    return client;
  }

  void get(String uri, long untilNanos) throws InterruptedException {
    send(new DefaultFullHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, uri), untilNanos);
  }

  void post(String uri, String type, byte[] body, long untilNanos) throws InterruptedException {
    var request =
        new DefaultFullHttpRequest(
            HttpVersion.HTTP_1_1, HttpMethod.POST, uri, Unpooled.wrappedBuffer(body));
    request.headers().set(HttpHeaderNames.CONTENT_TYPE, type);
    request.headers().setInt(HttpHeaderNames.CONTENT_LENGTH, body.length);
    send(request, untilNanos);
  }

  /** Sends a request if a connection is idle by that time. The reply is discarded. */
  private void send(HttpRequest request, long untilNanos) throws InterruptedException {
    if (idle.poll(untilNanos - System.nanoTime(), TimeUnit.NANOSECONDS) instanceof Channel client) {
      client.writeAndFlush(request);
    }
  }

  /** Waits for the replies that are due. */
  @Override
  public void close() {
    long untilNanos = System.nanoTime() + Tuning.REQUEST_NANOS;
    while (idle.size() < connections && System.nanoTime() - untilNanos < 0) {
      LockSupport.parkNanos(Tuning.MILLIS);
    }
    loop.shutdownGracefully();
  }
}
