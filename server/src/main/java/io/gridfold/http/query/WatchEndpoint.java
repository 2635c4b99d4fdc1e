package io.gridfold.http.query;

import io.gridfold.api.Service;
import io.gridfold.http.exchange.Exchange;
import io.gridfold.http.exchange.ServerState;
import io.gridfold.http.socket.HttpLimits;
import io.gridfold.http.text.HttpError;
import io.gridfold.http.text.Parameters;
import io.gridfold.http.text.SlidingWindow;
import io.netty.channel.ChannelOption;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Serves {@code watch}. A stream's first event comes from a query of its own, which also settles
 * the status. It then joins the {@link Watch} of its event loop that asks the same question with
 * the same token.
 */
public final class WatchEndpoint {
  public static final List<String> PARAMETERS =
      Scope.withRegions(List.of("bbox", "window", "step", "tz", "with", "percentiles"));

  private static final long MIN_STEP_MILLIS = 10;

  private final Service service;
  private final ServerState shared;
  private final Map<Watch.Key, Watch> watches = new ConcurrentHashMap<>();

  public WatchEndpoint(Service service, ServerState shared) {
    this.service = service;
    this.shared = shared;
  }

  public void serve(Exchange exchange, Parameters parameters) {
    start(exchange, key(exchange, parameters));
  }

  /** Serves a POST, whose body has the regions. */
  public void serveBody(Exchange exchange, Parameters parameters) {
    Watch.Key key = key(exchange, parameters);
    Features.read(exchange, 1, key.scope().tags(), features -> start(exchange, key.of(features)));
  }

  private Watch.Key key(Exchange exchange, Parameters parameters) {
    SlidingWindow sliding = SlidingWindow.parse(parameters);
    if (sliding == null) {
      throw HttpError.badRequest("a watch needs a window or a step, as in window=10m&step=5s");
    }
    if (sliding.stepMillis() < MIN_STEP_MILLIS) {
      throw HttpError.badRequest("a watch's step must be " + MIN_STEP_MILLIS + "ms or longer");
    }
    return new Watch.Key(
        exchange.channel.eventLoop(),
        exchange.permit.account(),
        parameters.dataset(),
        Scope.parse(exchange, service, parameters),
        sliding,
        Extras.parse(parameters));
  }

  private void start(Exchange exchange, Watch.Key key) {
    exchange.onEnd(() -> leave(key, exchange));
    AggregateQuery query = key.queryAt(key.scope(), exchange.nowMillis(service));
    query.claim(exchange);
    exchange.leaseHead();
    shared.watches.admit(exchange);
    exchange.await(
        query.ask(service, exchange, exchange.waitedNanos()),
        answered -> {
          exchange.permit.searched(answered.answer());
          exchange.compute(
              query.textBytes(),
              () -> query.print(answered),
              first -> {
                exchange
                    .channel
                    .config()
                    .setOption(
                        ChannelOption.SO_SNDBUF, Math.max(first.length, HttpLimits.UNSENT_BYTES));
                exchange.replyHeaders.set("x-accel-buffering", "no");
                exchange.endless = true;
                exchange.startStream("text/event-stream");
                watches
                    .computeIfAbsent(key, _ -> new Watch(key, service, shared, query.textBytes()))
                    .join(exchange, first);
              });
        });
  }

  private void leave(Watch.Key key, Exchange exchange) {
    shared.watches.leave(exchange);
    watches.computeIfPresent(key, (_, watch) -> watch.leave(exchange) ? watch : null);
  }
}
