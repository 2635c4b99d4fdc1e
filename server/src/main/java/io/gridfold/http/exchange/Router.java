package io.gridfold.http.exchange;

import static io.gridfold.input.text.BadInputException.quote;

import io.gridfold.http.client.Client;
import io.gridfold.http.text.HttpError;
import io.gridfold.http.text.Parameters;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Finds a request's route, checks its token and parameters, and calls its endpoint. Immutable. */
public final class Router {
  private static final List<String> NAMED_PREFIXES =
      List.of("/v1/datasets/", "/v1/nodes/", "/page/");

  /** A path as the routes have it, and what stood for its {@code {name}} and its {@code {id}}. */
  private record Path(String pattern, String name, String id) {
    private static final String ERASURES = Route.ERASURE.replace("{id}", "");

    static Path of(String path) {
      for (String prefix : NAMED_PREFIXES) {
        if (path.startsWith(prefix)
            && path.length() > prefix.length()
            && path.charAt(prefix.length()) != '/') {
          int slash = path.indexOf('/', prefix.length());
          int end = slash < 0 ? path.length() : slash;
          String pattern = prefix + "{name}" + path.substring(end);
          String id = pattern.startsWith(ERASURES) ? pattern.substring(ERASURES.length()) : "";
          return new Path(
              id.isEmpty() ? pattern : Route.ERASURE, path.substring(prefix.length(), end), id);
        }
      }
      return new Path(path, "", "");
    }
  }

  private final Authenticator authenticator;
  private final Map<String, List<Route>> routesByPath;

  public Router(Authenticator authenticator, List<Route> routes) {
    this.authenticator = authenticator;
    routesByPath = routes.stream().collect(Collectors.groupingBy(Route::path));
  }

  /** Whose a request is, before any work is done for it. */
  Client clientOf(Channel channel, HttpRequest request) {
    String path = new QueryStringDecoder(request.uri()).rawPath();
    List<Route> routes = routesByPath.get(Path.of(path).pattern);
    boolean needsToken = routes != null && routes.getFirst().right() != null;
    return Client.of(needsToken ? authenticator.find(request) : null, channel, request);
  }

  boolean isPreflight(HttpRequest request) {
    return authenticator.origins.isPreflight(request);
  }

  public void route(Exchange exchange) {
    HttpRequest request = exchange.request;
    if (authenticator.origins.answersPreflight(exchange)) {
      return;
    }
    if (request.headers().contains(HttpHeaderNames.EXPECT)
        && !request.headers().contains(HttpHeaderNames.EXPECT, HttpHeaderValues.CONTINUE, true)) {
      throw new HttpError(HttpError.Code.EXPECTATION_FAILED, "Expect may only be 100-continue");
    }
    exchange.checkCluster();
    QueryStringDecoder uri = Parameters.decoder(request.uri());
    Path path = Path.of(uri.rawPath());
    List<Route> routes = routesByPath.get(path.pattern);
    if (routes == null) {
      throw new HttpError(
          HttpError.Code.NOT_FOUND,
          "there is nothing at " + quote(uri.rawPath()) + "; /openapi.json lists the paths");
    }
    Route route = choose(routes, exchange);
    exchange.right = route.right();
    exchange.permit.open(route, authenticator);
    OlderCommands.refuse(request.headers(), route);
    Parameters parameters = Parameters.of(path.name, uri, route.parameters());
    if (!path.id.isEmpty()) {
      parameters.values().put("id", path.id);
    }
    if (!exchange.permit.admit(parameters)) {
      return;
    }
    Runnable endpoint = () -> route.endpoint().serve(exchange, parameters);
    if (route.readsBody()) {
      exchange.kept.serve(endpoint);
    } else {
      NoBody.require(exchange, () -> exchange.kept.serve(endpoint));
    }
  }

  /** Throws unless the request may go on, by the tokens that count now. */
  void checkRight(Exchange exchange) {
    exchange.permit.renew(authenticator);
  }

  private static Route choose(List<Route> routes, Exchange exchange) {
    HttpMethod method = exchange.request.method();
    for (Route route : routes) {
      // Probes and link checkers use HEAD on the paths that are open to all.
      if (route.method().equals(method)
          || (method.equals(HttpMethod.HEAD) && route.right() == null)) {
        return route;
      }
    }
    String allowed =
        routes.stream().map(route -> route.method().name()).collect(Collectors.joining(", "));
    exchange.replyHeaders.set(HttpHeaderNames.ALLOW, allowed);
    throw new HttpError(
        HttpError.Code.METHOD_NOT_ALLOWED,
        "this path takes " + allowed + ", not " + quote(method.name()));
  }
}
