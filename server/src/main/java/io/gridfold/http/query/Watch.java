package io.gridfold.http.query;

import io.gridfold.api.Refusal;
import io.gridfold.api.Service;
import io.gridfold.http.client.Account;
import io.gridfold.http.exchange.Exchange;
import io.gridfold.http.exchange.Permit;
import io.gridfold.http.exchange.ServerState;
import io.gridfold.http.socket.ClientPipeline;
import io.gridfold.http.socket.HttpLimits;
import io.gridfold.http.text.HttpError;
import io.gridfold.http.text.SlidingWindow;
import io.gridfold.http.text.TimeRange;
import io.gridfold.input.text.BadInputException;
import io.netty.channel.EventLoop;
import io.netty.util.concurrent.ScheduledFuture;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The streams that watch one question, with one query for each tick. Its event loop owns it. */
@SuppressWarnings("FutureReturnValueIgnored") // Nothing follows from sending an event.
final class Watch {
  /** What equal watches have in common. */
  record Key(
      EventLoop loop,
      Account account,
      String dataset,
      Scope scope,
      SlidingWindow sliding,
      Extras extras) {
    Key of(Features features) {
      return new Key(loop, account, dataset, scope.of(features), sliding, extras);
    }

    AggregateQuery queryAt(Scope current, long nowMillis) {
      TimeRange trailing = sliding.trailing(nowMillis);
      return new AggregateQuery(dataset, current, new Windows(List.of(trailing)), extras);
    }
  }

  private static final byte[] KEEP_ALIVE = ": keep-alive\n\n".getBytes(StandardCharsets.UTF_8);

  private final Key key;
  private final Service service;
  private final ServerState shared;

  /** One such event alone fills a stream, which then misses ticks until its client has read it. */
  private final boolean hasLargeEvents;

  private final Set<Exchange> streams = new LinkedHashSet<>();
  private final ScheduledFuture<?> ticks;
  private final @Nullable ScheduledFuture<?> keepAlives;
  private @Nullable CompletableFuture<AggregateQuery.Answered> asked;
  private final CurrentScope scope;

  Watch(Key key, Service service, ServerState shared, long eventBytes) {
    this.key = key;
    scope = new CurrentScope(key.scope());
    this.service = service;
    this.shared = shared;
    hasLargeEvents = eventBytes > HttpLimits.UNSENT_BYTES;
    long step = key.sliding().stepMillis();
    // An early first tick, at random, keeps watches that were opened together from asking together.
    long delay = ThreadLocalRandom.current().nextLong(step / 2, step + 1);
    ticks = key.loop().scheduleAtFixedRate(this::tick, delay, step, TimeUnit.MILLISECONDS);
    // Proxies close a connection that stays silent for a minute or less.
    long quiet = shared.limits.timeout().toMillis() * 3 / 2;
    keepAlives =
        step <= quiet
            ? null
            : key.loop()
                .scheduleAtFixedRate(
                    () -> send(List.copyOf(streams), KEEP_ALIVE),
                    quiet,
                    quiet,
                    TimeUnit.MILLISECONDS);
  }

  void join(Exchange stream, byte[] firstReply) {
    streams.add(stream);
    stream.stream(event("data: ", firstReply), () -> {});
  }

  /** Returns whether any stream is left. */
  boolean leave(Exchange stream) {
    streams.remove(stream);
    if (streams.isEmpty()) {
      ticks.cancel(false);
      if (keepAlives != null) {
        keepAlives.cancel(false);
      }
      if (asked != null) {
        asked.cancel(false);
      }
    }
    return !streams.isEmpty();
  }

  private void tick() {
    if (asked != null) {
      return;
    }
    // One that joins later may have seen a newer cut than this query gets.
    List<Exchange> audience = List.copyOf(streams);
    long startNanos = System.nanoTime();
    AggregateQuery query;
    try {
      query = key.queryAt(scope.get(), service.now().toEpochMilli());
    } catch (Refusal | BadInputException noTimeOrTag) {
      send(audience, errorEvent(noTimeOrTag));
      return;
    }
    Permit permit = audience.getFirst().permit;
    try {
      permit.repeat();
      asked = query.ask(service, audience.getFirst(), 0);
    } catch (HttpError refusal) {
      asked = CompletableFuture.failedFuture(refusal);
    }
    Executor printer =
        Objects.requireNonNullElse(
            shared.poolFor(audience.getFirst().client, query.textBytes()), key.loop());
    asked
        .thenApplyAsync(
            answered -> {
              permit.searched(answered.answer());
              service.confirmNow(System.nanoTime() - startNanos);
              return answered;
            },
            key.loop())
        .thenApplyAsync(answered -> event("data: ", query.print(answered)), printer)
        .whenCompleteAsync(
            (event, failure) -> {
              asked = null;
              if (!streams.isEmpty()) {
                send(audience, failure == null ? event : errorEvent(failure));
              }
            },
            key.loop());
  }

  private void send(List<Exchange> audience, byte[] event) {
    for (Exchange stream : audience) {
      if (stream.channel.isWritable()) {
        stream.stream(event, () -> {});
      } else if (stream.channel.isOpen() && !hasLargeEvents) {
        shared.meters.slowClients.accept(1);
        ClientPipeline.drop(stream.channel);
      }
    }
  }

  private static byte[] errorEvent(Throwable failure) {
    return event("event: error\ndata: ", HttpError.of(failure).toJson());
  }

  /** The JSON is one line with its line end, and an empty line ends the event. */
  private static byte[] event(String fields, byte[] json) {
    byte[] start = fields.getBytes(StandardCharsets.UTF_8);
    return ByteBuffer.allocate(start.length + json.length + 1)
        .put(start)
        .put(json)
        .put((byte) '\n')
        .array();
  }
}
