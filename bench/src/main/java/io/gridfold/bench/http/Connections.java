package io.gridfold.bench.http;

import io.gridfold.client.Homes;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.pool.AbstractChannelPoolHandler;
import io.netty.channel.pool.ChannelHealthChecker;
import io.netty.channel.pool.FixedChannelPool;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import javax.net.ssl.SSLEngine;
import org.jspecify.annotations.Nullable;

/**
 * Kept-alive connections to one node, opened as they are needed, each with one request at a time.
 * One event loop owns them, and any thread may send.
 */
final class Connections {
  private static final int MOST_REPLY_BYTES = 1 << 22;
  private static final int MOST_WAITING = 100_000;
  private static final int WAIT_MILLIS = 10_000;

  /** The client closes an idle connection first, so that no request races the server's close. */
  private static final int IDLE_SECONDS = 15;

  /** What a request is. */
  enum Kind {
    WRITE,
    QUERY,
    /** A query that asks where its box is held. */
    SCOUT
  }

  record Response(int status, byte[] body, @Nullable String homes, int retryAfterSeconds) {}

  /** A request found every connection busy, and was not to wait. */
  static final class ShedException extends IOException {
    private static final long serialVersionUID = 1;

    ShedException() {
      super("no connection was free");
    }

    /** A flood sheds thousands a second. */
    @Override
    public synchronized Throwable fillInStackTrace() {
      return this;
    }
  }

  private final Access access;
  private final URI url;
  private final int port;
  private final EventLoop loop;
  private final FixedChannelPool pool;
  private final int mostAsked;

  /** A request that finds the {@code most} all busy waits, or fails at once if it {@code sheds}. */
  Connections(Access access, URI url, EventLoop loop, int most, boolean sheds) {
    this.mostAsked = sheds ? most : Integer.MAX_VALUE;
    this.access = access;
    this.url = url;
    this.port = url.getPort() >= 0 ? url.getPort() : secure() ? 443 : 80;
    this.loop = loop;
    var bootstrap =
        new Bootstrap()
            .group(loop)
            .channel(NioSocketChannel.class)
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, WAIT_MILLIS)
            .remoteAddress(url.getHost(), port);
    var handler =
        new AbstractChannelPoolHandler() {
          @Override
          public void channelCreated(Channel channel) {
            prepare(channel);
          }
        };
    this.pool =
        new FixedChannelPool(
            bootstrap,
            handler,
            ChannelHealthChecker.ACTIVE,
            FixedChannelPool.AcquireTimeoutAction.FAIL,
            WAIT_MILLIS,
            most,
            MOST_WAITING);
  }

  private boolean secure() {
    return "https".equals(url.getScheme());
  }

  private void prepare(Channel channel) {
    if (secure()) {
      SSLEngine engine = access.tls().createSSLEngine(url.getHost(), port);
      engine.setUseClientMode(true);
      var parameters = engine.getSSLParameters();
      parameters.setEndpointIdentificationAlgorithm("HTTPS");
      engine.setSSLParameters(parameters);
      channel.pipeline().addLast(new SslHandler(engine));
    }
    channel
        .pipeline()
        .addLast(
            new IdleStateHandler(0, 0, IDLE_SECONDS),
            new HttpClientCodec(),
            new HttpObjectAggregator(MOST_REPLY_BYTES),
            new Receiver());
  }

  /**
   * The body is made on the event loop once a connection is free. A write's time-out starts then,
   * since it says when to try another node; a query's includes the wait.
   */
  CompletableFuture<Response> send(
      Kind kind,
      String path,
      Supplier<ByteBuf> body,
      Duration timeout,
      Runnable taken,
      Runnable sent) {
    var response = new CompletableFuture<Response>();
    loop.execute(() -> {
      taken.run();
      if (pool.acquiredChannelCount() >= mostAsked) {
        response.completeExceptionally(new ShedException());
        return;
      }
      boolean write = kind == Kind.WRITE;
      if (!write) {
        expire(response, timeout);
      }
      var acquired = pool.acquire();
      var _ =
          acquired.addListener(_ -> {
            if (!acquired.isSuccess()) {
              response.completeExceptionally(acquired.cause());
            } else if (response.isDone()) {
              var _ = pool.release(acquired.getNow());
            } else {
              if (write) {
                expire(response, timeout);
              }
              sent.run();
              exchange(acquired.getNow(), request(kind, path, body.get()), response);
            }
          });
    });
    return response;
  }

  private void expire(CompletableFuture<Response> response, Duration timeout) {
    Runnable expire =
        () -> response.completeExceptionally(new TimeoutException("no reply in time"));
    var timer = loop.schedule(expire, timeout.toNanos(), TimeUnit.NANOSECONDS);
    var _ = response.whenComplete((_, _) -> timer.cancel(false));
  }

  private DefaultFullHttpRequest request(Kind kind, String path, ByteBuf body) {
    HttpMethod method = body.isReadable() ? HttpMethod.POST : HttpMethod.GET;
    var request = new DefaultFullHttpRequest(HttpVersion.HTTP_1_1, method, path, body);
    request.headers().set(HttpHeaderNames.HOST, url.getRawAuthority());
    access.headers().forEach(request.headers()::set);
    if (kind == Kind.SCOUT) {
      request.headers().set(Homes.HEADER, "1");
    }
    if (body.isReadable()) {
      request
          .headers()
          .set(
              HttpHeaderNames.CONTENT_TYPE,
              kind == Kind.WRITE ? "text/csv" : "application/geo+json");
      HttpUtil.setContentLength(request, body.readableBytes());
    }
    return request;
  }

  private void exchange(Channel channel, Object request, CompletableFuture<Response> response) {
    var _ =
        response.whenComplete((_, failure) -> {
          if (failure != null) {
            var _ = channel.close();
          }
          // A task of its own, so that a long queue of waiting requests is no deep recursion.
          loop.execute(() -> {
            var _ = pool.release(channel);
          });
        });
    Receiver receiver = channel.pipeline().get(Receiver.class);
    // A closed channel has no handlers left, and the write fails.
    if (receiver != null) {
      receiver.waiting = response;
    }
    var _ =
        channel
            .writeAndFlush(request)
            .addListener(written -> {
              if (!written.isSuccess()) {
                response.completeExceptionally(written.cause());
              }
            });
  }

  private static final class Receiver extends SimpleChannelInboundHandler<FullHttpResponse> {
    @Nullable CompletableFuture<Response> waiting;

    @Override
    protected void channelRead0(ChannelHandlerContext context, FullHttpResponse reply) {
      if (waiting != null) {
        waiting.complete(
            new Response(
                reply.status().code(),
                ByteBufUtil.getBytes(reply.content()),
                reply.headers().get(Homes.HEADER),
                reply.headers().getInt(HttpHeaderNames.RETRY_AFTER, 0)));
      }
      if (!HttpUtil.isKeepAlive(reply)) {
        var _ = context.close();
      }
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
      if (event instanceof IdleStateEvent && (waiting == null || waiting.isDone())) {
        var _ = context.close();
      }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      exceptionCaught(context, new IOException("the connection was closed"));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      if (waiting != null) {
        waiting.completeExceptionally(cause);
      }
      var _ = context.close();
    }
  }
}
