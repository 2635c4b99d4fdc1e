package io.gridfold.http;

import static io.netty.handler.codec.http.HttpMethod.GET;

import io.gridfold.api.Service;
import java.time.InstantSource;
import java.util.List;

/** The table of everything that a node serves. */
final class Routes {
  private Routes() {}

  static List<Route> of(
      HttpSettings settings, Service service, Shared shared, InstantSource clock) {
    var status = new StatusEndpoints(service, shared, settings.metricsText());
    List<String> none = List.of();
    return List.of(
        new Route(GET, "/v1/datasets", Right.READ, none, (e, _) -> status.datasets(e)),
        new Route(GET, "/v1/status", Right.READ, none, (e, _) -> status.status(e)),
        new Route(GET, "/metrics", Right.READ, null, (e, _) -> status.metrics(e)),
        new Route(GET, "/healthz", null, null, (e, _) -> status.healthz(e)),
        new Route(GET, "/readyz", null, null, (e, _) -> status.readyz(e)));
  }
}
