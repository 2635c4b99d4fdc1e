package io.gridfold.http;

import io.gridfold.api.ClusterStatus.TileStatus;
import io.gridfold.api.Service;
import io.gridfold.env.Meters;
import io.gridfold.input.Times;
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
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/**
 * Sends a node's front end requests like its clients', over a channel within the process, so that
 * the code is loaded and compiled before the clients come. It stores nothing. One thread uses it.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A request that is lost only ends the rehearsal.
final class Rehearsal implements AutoCloseable {
  private static final int POLL_MILLIS = 20;
  private static final int WRITES = 200;
  private static final int ROWS = 1_000;
  private static final int QUERIES = 1_500;

  /** For each of the three stages. */
  private static final long MOST_NANOS = TimeUnit.SECONDS.toNanos(3);

  private final EventLoopGroup loop =
      new MultiThreadIoEventLoopGroup(1, LocalIoHandler.newFactory());
  private final SplittableRandom random = new SplittableRandom(1);
  private final Semaphore replies = new Semaphore(0);
  private final Service service;
  private final Shared shared;
  private final Channel client;

  Rehearsal(HttpSettings settings, Service service) {
    this.service = service;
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

  /** Waits for the service and, if that has readings, for the other warm-up and its own. */
  void run(Thread other) throws InterruptedException {
    while (!service.isReady()) {
      Thread.sleep(POLL_MILLIS);
    }
    List<TileStatus> tiles = service.status().join().tiles();
    if (!tiles.isEmpty()) {
      write();
      other.join(Duration.ofNanos(MOST_NANOS));
      query(tiles);
    }
  }

  /** Posts a feed's rows and a bad one after them, so that each request is parsed and refused. */
  private void write() throws InterruptedException {
    var csv = new StringBuilder("sensor,time,lat,lon,value\n");
    for (int row = 0; row < ROWS; row++) {
      csv.append("car-").append(random.nextInt()).append(',');
      csv.append(Times.format(random.nextLong(System.currentTimeMillis()))).append(',');
      csv.append(random.nextInt(-899_999_999, 899_999_999) / 1e7).append(',');
      csv.append(random.nextInt(-1_799_999_999, 1_799_999_999) / 1e7).append(',');
      csv.append(random.nextInt(1_500) / 10.0).append('\n');
    }
    byte[] body = csv.append("bad\n").toString().getBytes(StandardCharsets.UTF_8);
    long untilNanos = System.nanoTime() + MOST_NANOS;
    for (int i = 0; i < WRITES && System.nanoTime() - untilNanos < 0; i++) {
      send(HttpMethod.POST, "/v1/datasets/rehearsal/readings", body);
    }
  }

  /** Asks for boxes in the smallest of the live tiles, which is where the readings are densest. */
  private void query(List<TileStatus> tiles) throws InterruptedException {
    TileStatus tile =
        tiles.stream()
            .min(
                Comparator.comparing((TileStatus one) -> one.toMs() != null)
                    .thenComparingDouble(one -> extent(one, 0) * extent(one, 1)))
            .orElseThrow();
    long untilNanos = System.nanoTime() + MOST_NANOS;
    for (int i = 0; i < QUERIES && System.nanoTime() - untilNanos < 0; i++) {
      double west = tile.bbox().get(0) + random.nextDouble() * extent(tile, 0);
      double south = tile.bbox().get(1) + random.nextDouble() * extent(tile, 1);
      double side = 0.003 * (1 << random.nextInt(i % 50 == 0 ? 12 : 6));
      send(
          HttpMethod.GET,
          String.format(
              Locale.ROOT,
              "/v1/datasets/%s/aggregate?bbox=%f,%f,%f,%f&to=now&from=%s",
              tile.dataset(),
              west,
              south,
              west + side,
              Math.min(90, south + side),
              i % 10 == 1 ? "now-19m&window=10m&step=1m" : "now-10m"),
          new byte[0]);
    }
  }

  private static double extent(TileStatus tile, int axis) {
    return tile.bbox().get(axis + 2) - tile.bbox().get(axis);
  }

  private void send(HttpMethod method, String uri, byte[] body) throws InterruptedException {
    var request =
        new DefaultFullHttpRequest(HttpVersion.HTTP_1_1, method, uri, Unpooled.wrappedBuffer(body));
    request.headers().set(HttpHeaderNames.CONTENT_TYPE, "text/csv");
    request.headers().setInt(HttpHeaderNames.CONTENT_LENGTH, body.length);
    client.writeAndFlush(request);
    var _ = replies.tryAcquire(MOST_NANOS, TimeUnit.NANOSECONDS);
  }

  @Override
  public void close() {
    client.close();
    loop.shutdownGracefully();
    shared.close();
  }
}
