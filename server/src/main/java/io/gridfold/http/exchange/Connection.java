package io.gridfold.http.exchange;

import static io.gridfold.input.text.BadInputException.quote;

import io.gridfold.http.client.Client;
import io.gridfold.http.client.ConnectionLimit;
import io.gridfold.http.client.MemoryBudget;
import io.gridfold.http.socket.ClientPipeline;
import io.gridfold.http.socket.Eviction;
import io.gridfold.http.socket.HttpLimits;
import io.gridfold.http.text.HttpError;
import io.gridfold.http.text.Probes;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.handler.codec.http.TooLongHttpLineException;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.ReferenceCountUtil;
import io.netty.util.concurrent.ScheduledFuture;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One client's connection, owned by its event loop. It serves one request at a time, so pipelined
 * ones are answered in order, and it drops a client that is too slow.
 */
@SuppressWarnings("FutureReturnValueIgnored")
public // Nothing follows from closing a channel.
final class Connection extends ChannelInboundHandlerAdapter {
  public enum Event {
    SHUTDOWN,
    TOKENS_CHANGED
  }

  private static final Logger LOG = LoggerFactory.getLogger(Connection.class);
  private static final long NEVER = Long.MAX_VALUE;

  /**
   * A client that shuts its sending side right after its request may still wait for the reply. One
   * that does so later than this has given up.
   */
  public static final Duration HALF_CLOSE = Duration.ofMillis(200);

  /** After so many pipelined requests, the loop's other connections get a turn. */
  private static final int REQUESTS_A_TURN = 4;

  private static final Duration NEXT_ROUND = Duration.ofNanos(1_000);

  private final Channel channel;
  private final ServerState shared;
  private final Router router;
  private final ClientPipeline pipeline;
  private final long openedNanos = System.nanoTime();
  private final ArrayDeque<HttpObject> parked = new ArrayDeque<>(1);
  private Client client;
  private @Nullable Exchange current;
  private boolean betweenRequests = true;
  private boolean overLimit;
  private boolean hasServed;
  private boolean paused;
  private boolean hasWaited;
  private boolean resuming;
  private boolean closing;
  private boolean evicted;
  private boolean holding;
  private boolean inputEnded;
  private int requestsThisTurn;
  private long headBytes;
  private long replyBytes;
  private long parkedBytes;
  private long lastInputNanos;
  private long deadlineNanos;
  private long adminCut;

  public Connection(Channel channel, @Nullable SslContext tls, ServerState shared, Router router) {
    this.channel = channel;
    this.shared = shared;
    this.router = router;
    client = Client.unknown(channel);
    adminCut = shared.cluster.service().adminCut();
    pipeline = new ClientPipeline(channel, tls, this::onInput, this::owesReply);
  }

  public void install() {
    long periodNanos = shared.limits.timeout().toNanos() / 10;
    allow(shared.limits.idle());
    ScheduledFuture<?> timer =
        channel
            .eventLoop()
            .scheduleWithFixedDelay(
                this::checkDeadline, periodNanos, periodNanos, TimeUnit.NANOSECONDS);
    channel.closeFuture().addListener(_ -> closed(timer));
    channel.pipeline().addLast(this);
    shared.connectionLimit.assign(channel, client);
  }

  private void onInput() {
    lastInputNanos = System.nanoTime();
    if (betweenRequests) {
      betweenRequests = false;
      allow(shared.limits.timeout());
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (closing) {
      ReferenceCountUtil.release(message);
    } else if (parked.isEmpty() && wantsInput() && takeTurn((HttpObject) message)) {
      handle((HttpObject) message);
    } else if (closing) {
      ReferenceCountUtil.release(message);
    } else {
      // Reading stays on until now so that a client's leaving is noticed.
      channel.config().setAutoRead(false);
      parked.add(onHeap((HttpObject) message));
      parkedBytes += ClientPipeline.heapBytes(parked.getLast());
      countBuffers();
    }
  }

  /**
   * Finds out whose the next message is, and says whether to handle it now. If not, it is tried
   * again after a pause.
   */
  private boolean takeTurn(HttpObject message) {
    if (message instanceof HttpRequest request) {
      if (++requestsThisTurn > REQUESTS_A_TURN) {
        return pause(NEXT_ROUND);
      }
      belongTo(router.clientOf(channel, request));
    }
    boolean free =
        !client.isStranger()
            || hasWaited
            || message instanceof LastHttpContent
            || (message instanceof HttpRequest request && neverWaits(request));
    hasWaited = false;
    if (closing || free || shared.strangersRate.admit(System.nanoTime()) == 0) {
      return !closing;
    }
    hasWaited = true;
    return pause(HttpLimits.STRANGERS_WAIT);
  }

  /** A preflight cannot carry the token of the request that waits for it. */
  private boolean neverWaits(HttpRequest request) {
    return router.isPreflight(request) || (!hasServed && Probes.isProbe(request.uri()));
  }

  private boolean pause(Duration time) {
    paused = true;
    if (current != null) {
      current.excuse(time);
    }
    allow(shared.limits.timeout().plus(time));
    channel.eventLoop().schedule(this::endPause, time.toNanos(), TimeUnit.NANOSECONDS);
    return false;
  }

  private void endPause() {
    paused = false;
    requestsThisTurn = 0;
    resume();
  }

  private void belongTo(Client next) {
    if (!next.isStranger()) {
      shared.arrivals.vouchFor(next.address());
    }
    if (!next.equals(client) || overLimit) {
      client = next;
      overLimit = !shared.connectionLimit.assign(channel, next);
    }
  }

  /** A piece of a body would hold on to the whole direct buffer in which it arrived. */
  private static HttpObject onHeap(HttpObject message) {
    if (message instanceof HttpContent content && content.content().isReadable()) {
      HttpContent copy = content.replace(Unpooled.copiedBuffer(content.content()));
      content.release();
      return copy;
    }
    return message;
  }

  private boolean wantsInput() {
    return !paused && (current == null || !current.isRead());
  }

  /** Whether a reply is to come that will end by itself. */
  private boolean owesReply() {
    return !closing && !wantsInput() && (current == null || !current.endless);
  }

  private void handle(HttpObject message) {
    try {
      if (message instanceof HttpRequest request) {
        betweenRequests = false;
        hasServed = true;
        channel.attr(ConnectionLimit.BUSY).set(true);
        pipeline.setFrugal(client.isStranger());
        current = new Exchange(this, channel, shared, request, client);
        headBytes = ClientPipeline.heapBytes(request);
        // A proxy would put another's request behind a stranger's body, which is read slowly.
        if (overLimit || (client.isStranger() && mayHaveBody(request))) {
          current.closeAfterReply();
        }
      }
      Exchange exchange = Objects.requireNonNull(current);
      if (message.decoderResult().isFailure()) {
        exchange.abandon(malformed(message.decoderResult().cause()));
      } else if (overLimit && !exchange.isProbe()) {
        exchange.abandon(HttpError.overloaded(shared.limits.describeFull()));
      } else if (message instanceof HttpContent content) {
        exchange.receive(content);
      } else {
        allow(shared.limits.timeout());
        if (!shared.readiness.declines(exchange)) {
          exchange.attempt(() -> router.route(exchange));
        }
      }
    } finally {
      ReferenceCountUtil.release(message);
    }
  }

  private static boolean mayHaveBody(HttpRequest request) {
    return HttpUtil.isTransferEncodingChunked(request)
        || !request.headers().get(HttpHeaderNames.CONTENT_LENGTH, "0").equals("0");
  }

  private static HttpError malformed(Throwable cause) {
    return switch (cause) {
      case TooLongHttpLineException _ ->
          new HttpError(
              HttpError.Code.URL_TOO_LONG,
              "the request line is longer than " + HttpLimits.LINE_BYTES + " bytes");
      case TooLongHttpHeaderException _ ->
          new HttpError(
              HttpError.Code.HEADERS_TOO_LARGE,
              "the headers are longer than "
                  + HttpLimits.HEADER_BYTES
                  + " bytes or "
                  + HttpLimits.HEADER_LINES
                  + " lines");
      default ->
          HttpError.badRequest("not valid HTTP/1.1: " + quote(String.valueOf(cause.getMessage())));
    };
  }

  /**
   * An admin cut that had passed before the current request was sent: this node's when the
   * connection was opened, or at its last reply that no request waited behind.
   */
  long adminCut() {
    return adminCut;
  }

  /** Call it before a reply's first byte leaves. */
  void onReply() {
    if (parked.isEmpty() && !pipeline.hasInput()) {
      adminCut = shared.cluster.service().adminCut();
    }
  }

  /** The current request has been read and answered. */
  void finished(boolean keepAlive) {
    current = null;
    replyBytes = 0;
    channel.attr(ConnectionLimit.BUSY).set(false);
    pipeline.setResetOnClose(false);
    if (!keepAlive || (inputEnded && parked.isEmpty())) {
      linger();
      return;
    }

    betweenRequests = true;
    allow(shared.limits.idle());
    countBuffers();
    if (!resuming && !parked.isEmpty()) {
      resume();
    } else {
      pipeline.readOn();
    }
  }

  private void resume() {
    resuming = true;
    while (!closing && !parked.isEmpty() && wantsInput() && takeTurn(parked.element())) {
      parkedBytes -= ClientPipeline.heapBytes(parked.element());
      handle(parked.remove());
    }
    resuming = false;
    if (parked.isEmpty()) {
      channel.config().setAutoRead(true);
      pipeline.readOn();
      refuseIfCutShort();
    }
    countBuffers();
  }

  private void endOfInput() {
    inputEnded = true;
    if (paused) {
      return;
    }
    if (current == null) {
      channel.close();
    } else if (!current.isRead()) {
      refuseIfCutShort();
    } else if (current.endless || System.nanoTime() - lastInputNanos > HALF_CLOSE.toNanos()) {
      current.hangUp();
    }
  }

  private void refuseIfCutShort() {
    if (inputEnded && current != null && !current.isRead()) {
      current.abandon(HttpError.badRequest("the request ended before its body did"));
    }
  }

  /** Moves the unusual heap of the current head from the held buffers to a lease. */
  void leaseHead(MemoryBudget.Lease lease) {
    long bytes = pipeline.unusualBytes(headBytes);
    lease.grow(bytes);
    headBytes -= bytes;
  }

  /** Counts so much heap among the held buffers, until the current reply is whole. */
  void holdForReply(long bytes) {
    replyBytes = bytes;
  }

  /** Until the current reply is whole. */
  void resetOnClose() {
    pipeline.setResetOnClose(true);
  }

  /** Sends some last bytes of the current reply, and closes without ending it. */
  void breakOff(byte[] last) {
    if (closing) {
      return;
    }
    dropInput();
    allow(shared.limits.timeout().dividedBy(5));
    if (last.length == 0) {
      channel.close();
    } else if (pipeline.resetsOnClose()) {
      // A reset discards what is still on its way, so it waits for the deadline.
      channel.writeAndFlush(Unpooled.wrappedBuffer(last));
    } else {
      channel.writeAndFlush(Unpooled.wrappedBuffer(last)).addListener(_ -> channel.close());
    }
  }

  /** No further request is served. */
  private void dropInput() {
    closing = true;
    paused = false;
    pipeline.discardInput();
    parked.forEach(ReferenceCountUtil::release);
    parked.clear();
    parkedBytes = 0;
  }

  /**
   * Closes for another's sake. Unless a reply is half sent, the client is told why: a proxy takes a
   * close with no reply for a dead node, and passes that node over for all its clients.
   */
  private void giveWay(Eviction why) {
    if (evicted || !channel.isOpen()) {
      return;
    }
    evicted = true;
    boolean waitsForNode = paused || (current != null && current.isRead() && !current.hasReplied());
    if (why == Eviction.BUFFERS && !waitsForNode) {
      shared.meters.slowClients.accept(1);
    }
    if (current != null && current.isReplying()) {
      ClientPipeline.reset(channel);
      return;
    }
    shared.connectionLimit.letLeave(channel, client);
    ScheduledFuture<?> end =
        channel
            .eventLoop()
            .schedule(
                () -> ClientPipeline.reset(channel),
                HttpLimits.LEAVING_TIME.toNanos(),
                TimeUnit.NANOSECONDS);
    channel.closeFuture().addListener(_ -> end.cancel(false));
    turnAway(why.refusal(shared.limits));
    countBuffers();
  }

  /** Refuses the request that is served, waits or may be on its way, and closes. */
  private void turnAway(HttpError refusal) {
    if (closing) {
      return;
    }
    if (current != null && current.invitesNext()) {
      current.end();
      current = null;
    }
    if (current == null) {
      HttpRequest next =
          parked.peek() instanceof HttpRequest head
              ? head
              : new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, "/");
      current = new Exchange(this, channel, shared, next, client);
    }
    dropInput();
    // A TLS handshake may have to end before the reply can go.
    channel.config().setAutoRead(true);
    current.abandon(refusal);
  }

  /** Closing with input unread would reset the connection, and the reply could be lost. */
  private void linger() {
    betweenRequests = false;
    dropInput();
    if (inputEnded) {
      channel.close();
      return;
    }
    allow(shared.limits.timeout().dividedBy(5));
    channel.config().setAutoRead(true);
    var tls = channel.pipeline().get(SslHandler.class);
    if (channel instanceof DuplexChannel socket) {
      (tls == null ? channel.newSucceededFuture() : tls.closeOutbound())
          .addListener(_ -> socket.shutdownOutput());
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    requestsThisTurn = 0;
    countBuffers();
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    countBuffers();
  }

  /** Reports what waits for this client, and drops the slowest clients if that is too much. */
  void countBuffers() {
    long bytes =
        channel.isActive() && !evicted
            ? parkedBytes + replyBytes + pipeline.heldBytes(current == null ? 0 : headBytes)
            : 0;
    if (bytes > 0 || holding) {
      holding = bytes > 0;
      shared.buffers.hold(channel, client, bytes).forEach(Eviction.BUFFERS::of);
    }
  }

  /** The client has this long for its next step. */
  void allow(Duration time) {
    deadlineNanos = System.nanoTime() - openedNanos + time.toNanos();
  }

  /** The next step is the node's. */
  void clearDeadline() {
    deadlineNanos = NEVER;
  }

  private void checkDeadline() {
    if (System.nanoTime() - openedNanos < deadlineNanos) {
      return;
    }
    if (!closing && !betweenRequests) {
      shared.meters.slowClients.accept(1);
    }
    if (closing || betweenRequests || (current != null && current.hasReplied())) {
      channel.close();
      return;
    }
    turnAway(
        new HttpError(
            HttpError.Code.TIMEOUT,
            "the request came too slowly: it may stall for "
                + shared.limits.timeout().toSeconds()
                + " s, and must average "
                + HttpLimits.MIN_BODY_BYTES_PER_SECOND
                + " bytes a second"));
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof Eviction why) {
      giveWay(why);
    } else if (event == Event.SHUTDOWN) {
      if (current == null && !parked.isEmpty()) {
        turnAway(new HttpError(HttpError.Code.UNAVAILABLE, "this node is stopping"));
      } else if (current == null) {
        channel.close();
      } else if (current.isStreaming()) {
        current.breakOff();
      } else {
        current.closeAfterReply();
      }
    } else if (event instanceof ChannelInputShutdownEvent) {
      endOfInput();
    } else if (event == Event.TOKENS_CHANGED && current != null) {
      endUnlessAllowed(current);
    }
  }

  private void endUnlessAllowed(Exchange exchange) {
    try {
      router.checkRight(exchange);
    } catch (HttpError refusal) {
      if (exchange.hasReplied()) {
        exchange.breakOff();
      } else {
        exchange.abandon(refusal);
      }
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    LOG.debug("Closing the connection from {}", channel.remoteAddress(), cause);
    channel.close();
  }

  private void closed(ScheduledFuture<?> timer) {
    dropInput();
    timer.cancel(false);
    shared.connectionLimit.release(channel);
    countBuffers();
    if (current != null) {
      current.end();
    }
  }
}
