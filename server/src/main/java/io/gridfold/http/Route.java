package io.gridfold.http;

import io.netty.handler.codec.http.HttpMethod;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One operation of the API.
 *
 * @param path may hold one {@code {name}}, which stands for a whole segment
 * @param right null if anybody may ask
 * @param parameters the query parameters that it knows; null ignores them all, as pages do
 * @param readsBody if not, a request that has a body is refused
 */
record Route(
    HttpMethod method,
    String path,
    @Nullable Right right,
    @Nullable List<String> parameters,
    Endpoint endpoint,
    boolean readsBody) {
  Route(
      HttpMethod method,
      String path,
      @Nullable Right right,
      @Nullable List<String> parameters,
      Endpoint endpoint) {
    this(method, path, right, parameters, endpoint, false);
  }

  Route readingBody() {
    return new Route(method, path, right, parameters, endpoint, true);
  }

  /** Starts to serve a request, on its event loop. A refusal is thrown. */
  interface Endpoint {
    void serve(Exchange exchange, Parameters parameters);
  }
}
