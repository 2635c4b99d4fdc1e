package io.gridfold.http.exchange;

import io.gridfold.admission.Asker;
import io.gridfold.admission.LargeReads;
import io.gridfold.api.Service;
import io.gridfold.http.client.Client;
import io.gridfold.http.client.ClientAddress;
import io.gridfold.http.client.MemoryBudget;
import io.gridfold.http.client.Right;
import io.gridfold.http.socket.HttpLimits;
import io.gridfold.http.text.HttpError;
import io.gridfold.http.text.InfluxDialect;
import io.gridfold.http.text.Json;
import io.gridfold.http.text.Parameters;
import io.gridfold.http.text.Probes;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpHeadersFactory;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.stream.ChunkedStream;
import io.netty.util.AsciiString;
import java.io.ByteArrayInputStream;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One request and its reply, owned by the connection's event loop. An endpoint chains its steps
 * through {@link #readBody}, {@link #await} and {@link #compute}: a step that throws becomes the
 * error reply, and none runs once the client has gone.
 */
@SuppressWarnings("FutureReturnValueIgnored")
public // A failed write closes the channel.
final class Exchange {
  private static final AsciiString NOSNIFF_NAME = AsciiString.cached("x-content-type-options");
  private static final AsciiString NOSNIFF = AsciiString.cached("nosniff");

  /** Netty copies what it sends into direct memory, which is scarce and shared with the peers. */
  private static final int PIECE_BYTES = 64 << 10;

  public final HttpRequest request;
  public final Channel channel;
  public final Client client;
  public final MemoryBudget.Lease lease;
  public final Permit permit;
  public final KeptRequest kept = new KeptRequest(this);
  public final HttpHeaders replyHeaders =
      DefaultHttpHeadersFactory.headersFactory().withValidation(false).newHeaders();

  /** What the request needs. Null if it is open to all, or has no route. */
  @Nullable Right right;

  /** Whether only the client can end the reply, which it does by closing. */
  public boolean endless;

  final Connection connection;
  private final ServerState shared;
  private final long startNanos = System.nanoTime();
  private @Nullable Consumer<HttpContent> body;
  private @Nullable CompletableFuture<?> awaited;
  private @Nullable Runnable cleanUp;
  private @Nullable Runnable confirmNow;
  private @Nullable Supplier<@Nullable CompletableFuture<?>> refusalCheck;
  private @Nullable LongConsumer timer;
  private HttpError.@Nullable Code error;
  private byte[] brokenEnd = new byte[0];
  private long arrivedAtNanos = startNanos;
  private long pausedNanos;
  private long bodyBytes;
  private boolean keepAlive;
  private boolean read;
  private boolean replied;
  private boolean streaming;
  private boolean written;
  private boolean abandoned;
  private boolean ended;

  public Exchange(
      Connection connection,
      Channel channel,
      ServerState shared,
      HttpRequest request,
      Client client) {
    this.connection = connection;
    this.channel = channel;
    this.shared = shared;
    this.request = request;
    this.client = client;
    lease = shared.memory.new Lease(client);
    permit = new Permit(this, shared.stranger);
    keepAlive = HttpUtil.isKeepAlive(request);
  }

  /** Refuses a request that is meant for a cluster which this node is not in. */
  void checkCluster() {
    shared.cluster.check(request.headers());
  }

  /** Leases the heap of an unusually large head, for a reply that no client's delay explains. */
  public void leaseHead() {
    connection.leaseHead(lease);
  }

  /** The time for a query. */
  public long nowMillis(Service service) {
    restOnTime(service);
    return service.now().toEpochMilli();
  }

  /** Each later step, until the reply begins, confirms that the node's time was not behind now. */
  public void restOnTime(Service service) {
    long readAtNanos = System.nanoTime();
    confirmNow = () -> service.confirmNow(System.nanoTime() - readAtNanos);
  }

  /** A later time would give the same reply. */
  public void restOnNoTime() {
    confirmNow = null;
  }

  /** Collects the body and passes it on. */
  public void readBody(int limitBytes, Body.Receiver next) {
    kept.collect(new Body(this, limitBytes, next));
  }

  /** Passes on each piece of the body that comes unasked. */
  void overhear(@Nullable Consumer<HttpContent> collector) {
    body = collector;
  }

  /** Passes on each piece of the body. */
  void readContent(Consumer<HttpContent> collector) {
    body = collector;
    if (HttpUtil.is100ContinueExpected(request)) {
      request.headers().remove(HttpHeaderNames.EXPECT);
      channel.writeAndFlush(
          new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
    }
  }

  /** Goes on when a future ends. If the client goes first, a query's future is cancelled. */
  public <T> void await(CompletableFuture<T> future, Consumer<T> next) {
    awaited = future;
    // Unlike whenComplete, this makes no stack trace for each refusal.
    future.handleAsync(
        (result, failure) -> {
          awaited = null;
          if (ended || abandoned) {
            lease.resize(0);
          } else if (failure != null) {
            fail(failure);
          } else {
            attempt(() -> {
              if (confirmNow != null && !replied) {
                confirmNow.run();
              }
              next.accept(result);
            });
          }
          return this;
        },
        channel.eventLoop());
  }

  /**
   * Goes on once the lease has this size. A large one waits for its turn, and gets 429 if that does
   * not come in time.
   */
  public void reserve(long bytes, Runnable next) {
    if (!lease.needsTurn(bytes)) {
      lease.resize(bytes);
      next.run();
      return;
    }
    long leftNanos = HttpLimits.MEMORY_WAIT.toNanos() - waitedNanos();
    var timeout = channel.eventLoop().schedule(lease::stopWaiting, leftNanos, TimeUnit.NANOSECONDS);
    await(
        lease.reserve(bytes),
        granted -> {
          timeout.cancel(false);
          if (!granted) {
            throw MemoryBudget.full();
          }
          next.run();
        });
  }

  /** Holds a refusal back, which slows the clients that retry at once. */
  public void refuseLate(HttpError refusal, long millis) {
    await(
        new CompletableFuture<HttpError>()
            .completeOnTimeout(refusal, millis, TimeUnit.MILLISECONDS),
        this::fail);
  }

  /** Parses or prints about so many bytes, on a thread that suits that size. */
  public <T> void compute(long bytes, Supplier<T> work, Consumer<T> next) {
    Executor pool = shared.poolFor(client, bytes);
    if (pool == null) {
      next.accept(work.get());
    } else {
      var computed = new Computation<T>();
      await(computed, next);
      computed.completeAsync(
          () -> {
            lease.requireOpen();
            return work.get();
          },
          pool);
    }
  }

  /** See {@code FairWork.inTurns}. Any thread may call this. */
  public void computeInTurns(BooleanSupplier turn) {
    shared.longWork.inTurns(client, turn);
  }

  /** Bounds this token's requests that tally rows. */
  public LargeReads.Line tallying() {
    return shared.tallying.of(Asker.of(client.tokenName(), ""));
  }

  /** Cancelling would not stop the work, which holds its memory until it ends. */
  private static final class Computation<T> extends CompletableFuture<T> {
    @Override
    public boolean cancel(boolean interrupt) {
      return false;
    }
  }

  void attempt(Runnable step) {
    try {
      step.run();
    } catch (RuntimeException e) {
      fail(e);
    }
  }

  /** Holds a 400 back until a check has ended, if there is one. Its failure is then the reply. */
  void confirmRefusalWith(Supplier<@Nullable CompletableFuture<?>> check) {
    refusalCheck = check;
  }

  /** Runs an action when the exchange ends, however it does. */
  public void onEnd(Runnable action) {
    cleanUp = action;
  }

  /**
   * The time since the request's head arrived, or since its body did: an upload is the client's
   * time.
   */
  public long waitedNanos() {
    return System.nanoTime() - arrivedAtNanos;
  }

  /** Records the time that a successful reply took. */
  public void timeWith(LongConsumer nanos) {
    timer = nanos;
  }

  public void replyJson(byte[] json) {
    reply(HttpResponseStatus.OK, Json.TYPE, json);
  }

  public void replyNoContent() {
    reply(HttpResponseStatus.NO_CONTENT, HttpHeaderValues.TEXT_PLAIN, new byte[0]);
  }

  public void reply(HttpResponseStatus status, CharSequence type, byte[] content) {
    if (timer != null && status.code() < 300) {
      timer.accept(System.nanoTime() - startNanos);
    }
    if (HttpUtil.is100ContinueExpected(request) && !read) {
      // The client may or may not go on to send its body, so no request can follow.
      stopReading();
    }
    describe(type);
    replyHeaders.setInt(HttpHeaderNames.CONTENT_LENGTH, content.length);
    boolean head = request.method().equals(HttpMethod.HEAD);
    if (!head && content.length > PIECE_BYTES) {
      // What is open to all is a file, of which there is one copy.
      connection.holdForReply(right == null ? 0 : Math.max(0, content.length - lease.bytes()));
      channel.write(new DefaultHttpResponse(HttpVersion.HTTP_1_1, status, replyHeaders));
      stream(content, this::endStream);
      return;
    }
    ByteBuf bytes = head ? Unpooled.EMPTY_BUFFER : Unpooled.wrappedBuffer(content);
    sendLast(
        new DefaultFullHttpResponse(
            HttpVersion.HTTP_1_1, status, bytes, replyHeaders, EmptyHttpHeaders.INSTANCE));
  }

  /** Starts a reply of unknown length. A failure after this breaks the connection. */
  public void startStream(CharSequence type) {
    streaming = true;
    boolean old = request.protocolVersion().equals(HttpVersion.HTTP_1_0);
    keepAlive &= !old;
    // Over TLS nginx takes even a reset for the end. It reads chunks in any version.
    if (old && channel.pipeline().get(SslHandler.class) == null) {
      connection.resetOnClose();
    } else {
      replyHeaders.set(HttpHeaderNames.TRANSFER_ENCODING, HttpHeaderValues.CHUNKED);
    }
    describe(type);
    channel.writeAndFlush(
        new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.OK, replyHeaders));
  }

  /** Sets the last bytes of a stream that fails, for those who see only its content. */
  public void markFailureWith(byte[] end) {
    brokenEnd = end;
  }

  /** Sends part of a stream, and goes on when the socket has taken it. */
  public void stream(byte[] part, Runnable next) {
    send(
        part.length > PIECE_BYTES
            ? new ChunkedStream(new ByteArrayInputStream(part), PIECE_BYTES)
            : Unpooled.wrappedBuffer(part),
        next);
  }

  public void endStream() {
    sendLast(LastHttpContent.EMPTY_LAST_CONTENT);
  }

  private void describe(CharSequence type) {
    if (error == null) {
      permit.succeeded();
    } else {
      permit.ended(error);
    }
    replied = true;
    body = null;
    kept.forget();
    if (!isProbe()) {
      shared.meters.replied(error);
    }
    replyHeaders.set(HttpHeaderNames.CONTENT_TYPE, type).set(NOSNIFF_NAME, NOSNIFF);
    shared.cluster.addTo(replyHeaders);
    connection.onReply();
    replyHeaders.set(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_STORE);
    if (!keepAlive) {
      replyHeaders.set(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE);
    } else if (!request.protocolVersion().isKeepAliveDefault()) {
      replyHeaders.set(HttpHeaderNames.CONNECTION, HttpHeaderValues.KEEP_ALIVE);
    }
  }

  private void sendLast(HttpObject message) {
    send(
        message,
        () -> {
          written = true;
          if (awaited == null) {
            lease.resize(0);
          }
          finishIfDone();
        });
  }

  private void send(Object message, Runnable next) {
    if (read) {
      connection.allow(shared.limits.replyTimeout());
    }
    channel
        .writeAndFlush(message)
        .addListener(write -> {
          connection.countBuffers();
          if (!write.isSuccess()) {
            channel.close();
          } else if (!ended) {
            if (read) {
              connection.clearDeadline();
            }
            attempt(next);
          }
        });
    connection.countBuffers();
  }

  /** Refuses the request, as a step that throws does. */
  public void fail(Throwable failure) {
    HttpError error = kept.errorFor(failure);
    if (replied) {
      breakOff();
      return;
    }
    if (!abandoned && kept.outlives(failure)) {
      if (cleanUp != null) {
        cleanUp.run();
        cleanUp = null;
      }
      attempt(kept::serveAnew);
      return;
    }
    if (error.code.status == 400
        && !abandoned
        && refusalCheck != null
        && refusalCheck.get() instanceof CompletableFuture<?> check) {
      refusalCheck = null;
      body = null;
      kept.collectMeanwhile();
      await(check, _ -> fail(error));
      return;
    }
    this.error = error.code;
    if (error.code == HttpError.Code.OVERLOADED || error.code == HttpError.Code.UNAVAILABLE) {
      replyHeaders.setInt(HttpHeaderNames.RETRY_AFTER, 1);
    }
    boolean influx = InfluxDialect.isTargetOf(request);
    reply(
        HttpResponseStatus.valueOf(
            influx ? InfluxDialect.status(request.uri(), error.code) : error.code.status),
        Json.TYPE,
        influx ? InfluxDialect.errorJson(request.uri(), error) : error.toJson());
  }

  /** Ends a reply that has begun, so that it cannot be taken for whole. */
  void breakOff() {
    end();
    connection.breakOff(brokenEnd);
  }

  /** The client has probably gone. A change goes on, and is answered in case it has not. */
  void hangUp() {
    if (changesNothing()) {
      channel.close();
    }
  }

  /**
   * Refuses a request at whatever step it is, and closes the connection. A change that is under way
   * gets 503, since any 4xx says that nothing was done.
   */
  void abandon(HttpError error) {
    stopReading();
    abandoned = true;
    if (written) {
      finishIfDone();
    } else if (awaited != null && !changesNothing()) {
      fail(
          new HttpError(
              HttpError.Code.UNAVAILABLE,
              "the request was broken off, and may still take effect: " + error.getMessage()));
    } else {
      fail(error);
    }
  }

  private void stopReading() {
    read = true;
    keepAlive = false;
  }

  /**
   * Takes a piece of the body. After a refusal the rest is read too, or the client could miss it.
   */
  void receive(HttpContent content) {
    bodyBytes += content.content().readableBytes();
    read = content instanceof LastHttpContent;
    if (!read) {
      Duration timeout = shared.limits.timeout();
      long aheadNanos =
          TimeUnit.SECONDS.toNanos(bodyBytes) / HttpLimits.MIN_BODY_BYTES_PER_SECOND
              - (System.nanoTime() - startNanos - pausedNanos);
      connection.allow(timeout.plusNanos(Math.min(0, aheadNanos)));
    } else if (replied && !streaming) {
      connection.allow(shared.limits.replyTimeout());
    } else {
      connection.clearDeadline();
    }
    Consumer<HttpContent> collector = body;
    if (collector != null) {
      body = read ? null : collector;
      arrivedAtNanos = System.nanoTime();
      attempt(() -> collector.accept(content));
    } else if (!read && bodyBytes > 4L * HttpLimits.BODY_BYTES) {
      abandon(Body.tooLarge(HttpLimits.BODY_BYTES));
    }
    finishIfDone();
  }

  /** The node reads nothing for so long, which does not count against the body's speed. */
  void excuse(Duration pause) {
    pausedNanos += pause.toNanos();
  }

  private void finishIfDone() {
    if (read && written && !ended) {
      end();
      connection.finished(keepAlive);
    }
  }

  /** Lets go of everything. Memory stays leased for as long as work or a write still holds it. */
  void end() {
    if (ended) {
      return;
    }
    ended = true;
    body = null;
    kept.forget();
    permit.ended(null);
    lease.close();
    if (awaited == null) {
      lease.resize(0);
    } else if (changesNothing()) {
      awaited.cancel(false);
    }
    if (cleanUp != null) {
      cleanUp.run();
    }
  }

  private boolean changesNothing() {
    return request.method().equals(HttpMethod.GET) || right == Right.READ;
  }

  void closeAfterReply() {
    keepAlive = false;
  }

  /** The time by which to read {@code from} and {@code to}. Absolute ones need no agreed time. */
  public long nowMillis(Parameters parameters, Service service) {
    return parameters.isRelativeToNow() ? nowMillis(service) : 0;
  }

  public ClientAddress from() {
    return ClientAddress.of(channel, request);
  }

  boolean isProbe() {
    return Probes.isProbe(request.uri());
  }

  long bodyBytes() {
    return bodyBytes;
  }

  boolean isRead() {
    return read;
  }

  public boolean hasReplied() {
    return replied;
  }

  /** Whether the reply has begun, and the socket has not taken its end. */
  boolean isReplying() {
    return replied && !written;
  }

  /** Whether the client may have sent its next request, though this one's body is not read yet. */
  boolean invitesNext() {
    return written && keepAlive;
  }

  boolean isStreaming() {
    return streaming;
  }
}
