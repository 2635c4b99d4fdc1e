package io.gridfold.http;

import io.gridfold.api.Service;
import io.gridfold.http.client.Audit;
import io.gridfold.http.client.Tokens;
import io.gridfold.http.exchange.Authenticator;
import io.gridfold.http.exchange.Connection;
import io.gridfold.http.exchange.Greetings;
import io.gridfold.http.exchange.HttpSettings;
import io.gridfold.http.exchange.Router;
import io.gridfold.http.exchange.ServerState;
import io.gridfold.http.exchange.SocketLimit;
import io.gridfold.http.socket.AcceptAll;
import io.gridfold.http.socket.HttpLimits;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.handler.ssl.SslContext;
import io.netty.util.concurrent.GlobalEventExecutor;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A node's HTTP listener. Any thread but the event loops may start and close it. */
public final class HttpServer implements AutoCloseable {
  private final ServerState shared;
  private final ChannelGroup clients = new DefaultChannelGroup(GlobalEventExecutor.INSTANCE);
  private final Service service;
  private final Authenticator authenticator;
  private final Channel listener;
  private final Future<?> summaries;
  private volatile @Nullable SslContext tls;

  /** Binds, and serves until closed. */
  public static HttpServer start(HttpSettings settings, Service service) throws IOException {
    return new HttpServer(settings, service, HttpLimits.forMemory(settings.memoryBytes()));
  }

  /** Starts a stand-in's listener. It takes few sockets, and closes at once. */
  public static HttpServer startForStandIn(HttpSettings settings, Service service)
      throws IOException {
    HttpLimits limits = HttpLimits.forMemory(settings.memoryBytes()).forStandIn();
    return new HttpServer(settings, service, limits);
  }

  HttpServer(HttpSettings settings, Service service, HttpLimits limits) throws IOException {
    var address = new InetSocketAddress(InetAddress.getByName(settings.host()), settings.port());
    shared = new ServerState(settings, settings.meters(), limits, service);
    tls = settings.tls();
    authenticator = new Authenticator(settings.tokens(), settings.origins(), address, shared.audit);
    this.service = service;
    service.onTokens(settings.tokens().digest());
    var router = new Router(authenticator, Routes.of(settings, service, shared));
    boolean inTurn = settings.tls() != null && limits.hasFilesForLines();
    ChannelFuture bound =
        new ServerBootstrap()
            .group(settings.loops())
            .channel(settings.channelType())
            .option(ChannelOption.SO_REUSEADDR, true)
            .option(ChannelOption.RECVBUF_ALLOCATOR, new AcceptAll())
            .handler(inTurn ? new Greetings(shared) : new SocketLimit(shared))
            .childOption(ChannelOption.SO_KEEPALIVE, true)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    clients.add(channel);
                    new Connection(channel, tls, shared, router).install();
                  }
                })
            .bind(address)
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {

      throw new IOException(
          "cannot serve HTTP on "
              + settings.host()
              + ":"
              + settings.port()
              + ": "
              + bound.cause().getMessage(),
          bound.cause());
    }
    listener = bound.channel();
    long period = Audit.PERIOD.toMillis();
    summaries =
        listener
            .eventLoop()
            .scheduleAtFixedRate(this::sumUp, period, period, TimeUnit.MILLISECONDS);
  }

  /** While there is one, {@code /readyz} gives 503 and names it. */
  public void setObstacle(@Nullable String obstacle) {
    shared.readiness.obstacle = obstacle;
  }

  /** Replaces the tokens, and ends the requests and streams that the new ones do not allow. */
  public void use(Tokens tokens) {
    authenticator.use(tokens);
    service.onTokens(tokens.digest());
    tellClients(Connection.Event.TOKENS_CHANGED);
  }

  /** Replaces the certificate for new connections. */
  public void use(SslContext renewed) {
    tls = renewed;
  }

  private void tellClients(Connection.Event event) {
    clients.forEach(client -> client.pipeline().fireUserEventTriggered(event));
  }

  public int port() {
    return ((InetSocketAddress) listener.localAddress()).getPort();
  }

  public int openConnections() {
    return shared.connections.get();
  }

  public int openWatches() {
    return shared.watches.count();
  }

  public void sumUp() {
    shared.audit.sumUp();
    if (shared.audit.knowsTooManyDatasets()) {
      // If this fails, the next period asks again.
      var _ =
          service
              .datasets()
              .thenApply(all ->
                  all.datasets().stream()
                      .map(Service.DatasetInfo::name)
                      .collect(Collectors.toSet()))
              .thenAcceptAsync(shared.audit::keepOnly, listener.eventLoop());
    }
  }

  public long memoryInUseBytes() {
    return shared.memory.usedBytes();
  }

  /** Stops listening, lets the requests in flight finish, and breaks the streams. */
  @Override
  public void close() {
    listener.close().awaitUninterruptibly();
    var closed = clients.newCloseFuture();
    tellClients(Connection.Event.SHUTDOWN);
    closed.awaitUninterruptibly(shared.limits.closeWait().toMillis());
    clients.close().awaitUninterruptibly();
    summaries.cancel(false);
    sumUp();
  }
}
