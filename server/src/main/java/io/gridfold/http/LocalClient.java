package io.gridfold.http;

import io.gridfold.api.Service;
import io.gridfold.env.Meters;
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
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.InstantSource;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/**
 * A client of a front end of its own, over a channel within the process. That front end needs no
 * token and records no metrics. One thread uses it.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A request that is lost only goes unanswered.
final class LocalClient implements AutoCloseable {
  private final EventLoopGroup loop =
      new MultiThreadIoEventLoopGroup(1, LocalIoHandler.newFactory());
  private final Semaphore replies = new Semaphore(0);
  private final Shared shared;
  private final Channel client;

  LocalClient(HttpSettings settings, Service service) {
    shared =
        new Shared(
            settings.memoryBytes(), Meters.NONE, HttpLimits.forMemory(settings.memoryBytes()));
    var gate = new Gate(Tokens.NONE, new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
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
    client =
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
                replies.release(part instanceof LastHttpContent ? 1 : 0);
              }
            });
  }

  /** Sends a request with a CSV body, waits so long for its reply, and discards that. */
  void send(HttpMethod method, String uri, byte[] body, long waitNanos)
      throws InterruptedException {
    var request =
        new DefaultFullHttpRequest(HttpVersion.HTTP_1_1, method, uri, Unpooled.wrappedBuffer(body));
    request.headers().set(HttpHeaderNames.CONTENT_TYPE, "text/csv");
    request.headers().setInt(HttpHeaderNames.CONTENT_LENGTH, body.length);
    client.writeAndFlush(request);
    var _ = replies.tryAcquire(waitNanos, TimeUnit.NANOSECONDS);
  }

  @Override
  public void close() {
    client.close();
    loop.shutdownGracefully();
    shared.close();
  }
}
