package io.gridfold.http.exchange;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import java.util.Collection;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** The other sites whose pages may call the API, and the CORS headers that say so. Immutable. */
public final class Origins {

  private static final Pattern ORIGIN =
      Pattern.compile("https?://([a-z0-9_.-]+|\\[[0-9a-f:]+])(:[1-9][0-9]{0,4})?");

  /** Browsers leave these out of the Origin header. */
  private static final Pattern USUAL_PORT = Pattern.compile("^(http:.*):80$|^(https:.*):443$");

  private static final int PREFLIGHT_SECONDS = 600;

  private final Set<String> allowed;

  private Origins(Set<String> allowed) {
    this.allowed = allowed;
  }

  /** Throws {@link IllegalArgumentException} for one that no browser would ever send. */
  public static Origins of(Collection<String> origins) {
    return new Origins(origins.stream().map(Origins::asSent).collect(Collectors.toSet()));
  }

  private static String asSent(String given) {
    String origin = given.strip().toLowerCase(Locale.ROOT).replaceFirst("/$", "");
    if (!ORIGIN.matcher(origin).matches()) {
      throw new IllegalArgumentException(
          "an origin is a scheme, a host and perhaps a port, as in https://dispatch.example, with no"
              + " path and no *, but got '"
              + given
              + "'");
    }
    return USUAL_PORT.matcher(origin).replaceFirst("$1$2");
  }

  boolean allows(HttpHeaders request) {
    return !allowed.isEmpty() && allowed.contains(request.get(HttpHeaderNames.ORIGIN, ""));
  }

  /** Whether an allowed page asks if it may send a request. */
  boolean isPreflight(HttpRequest request) {
    return request.method().equals(HttpMethod.OPTIONS)
        && request.headers().contains(HttpHeaderNames.ACCESS_CONTROL_REQUEST_METHOD)
        && allows(request.headers());
  }

  /**
   * Lets an allowed page read the reply, be it a refusal. Returns whether the request was a
   * preflight, which carries no token and is answered here.
   */
  boolean answersPreflight(Exchange exchange) {
    if (allowed.isEmpty()) {
      return false;
    }
    HttpHeaders request = exchange.request.headers();
    HttpHeaders reply = exchange.replyHeaders.add(HttpHeaderNames.VARY, HttpHeaderNames.ORIGIN);
    if (!allows(request)) {
      return false;
    }
    reply.set(HttpHeaderNames.ACCESS_CONTROL_ALLOW_ORIGIN, request.get(HttpHeaderNames.ORIGIN));
    if (!isPreflight(exchange.request)) {
      // The wildcards hold since no request may carry cookies. They leave out Authorization.
      reply.set(HttpHeaderNames.ACCESS_CONTROL_EXPOSE_HEADERS, "*");
      return false;
    }
    reply
        .set(HttpHeaderNames.ACCESS_CONTROL_ALLOW_METHODS, "GET, POST, PUT, DELETE")
        .set(HttpHeaderNames.ACCESS_CONTROL_ALLOW_HEADERS, "authorization, *")
        .setInt(HttpHeaderNames.ACCESS_CONTROL_MAX_AGE, PREFLIGHT_SECONDS);
    exchange.replyNoContent();
    return true;
  }
}
