package io.gridfold.http.query;

import io.gridfold.api.Service;
import io.gridfold.http.exchange.Exchange;
import io.gridfold.http.exchange.HttpMeters;
import io.gridfold.http.text.HttpError;
import io.gridfold.http.text.Parameters;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;

/** Serves aggregates, and refuses unread those of a flood that its loop is behind with. */
public final class AggregateEndpoint {
  private final HttpError tooMany = HttpError.overloaded(Service.TOO_MANY_QUERIES);

  private final Service service;
  private final HttpMeters meters;
  private final Map<Executor, LoopBacklog> backlogs = new ConcurrentHashMap<>();

  public AggregateEndpoint(Service service, HttpMeters meters) {
    this.service = service;
    this.meters = meters;
  }

  public void serve(Exchange exchange, Parameters parameters) {
    LoopBacklog backlog = backlogs.computeIfAbsent(exchange.channel.eventLoop(), LoopBacklog::new);
    if (backlog.isExcess(System.nanoTime())
        && service.refusesIfFlooding(parameters.name(), exchange.client.tokenName())) {
      exchange.fail(tooMany);
      return;
    }
    exchange.timeWith(meters.aggregateNanos);
    AggregateQuery.parse(exchange, service, parameters).serve(exchange, service);
  }

  /** Serves a POST, whose body has the regions. */
  public void serveBody(Exchange exchange, Parameters parameters) {
    exchange.timeWith(meters.aggregateNanos);
    AggregateQuery.serveBody(exchange, service, parameters);
  }
}
