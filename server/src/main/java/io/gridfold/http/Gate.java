package io.gridfold.http;

import static io.gridfold.input.BadInputException.quote;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.util.AsciiString;
import io.netty.util.NetUtil;
import java.net.InetSocketAddress;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Decides who may make a request. Any thread may call. */
final class Gate {
  private static final AsciiString SEC_FETCH_SITE = AsciiString.cached("sec-fetch-site");
  private static final String BEARER = "Bearer ";

  final Origins origins;
  private final InetSocketAddress address;
  private volatile Tokens tokens;

  Gate(Tokens tokens, Origins origins, InetSocketAddress address) {
    this.origins = origins;
    this.tokens = tokens;
    this.address = address;
  }

  void use(Tokens replacement) {
    tokens = replacement;
  }

  /** Throws a 401 or 403 unless the request has the right. */
  void check(Exchange exchange, Right right) {
    HttpHeaders headers = exchange.request.headers();
    if (tokens.isEmpty()) {
      checkHost(headers.get(HttpHeaderNames.HOST));
      if (!origins.allows(headers)) {
        checkOrigin(headers);
      }
      return;
    }
    String authorization = headers.get(HttpHeaderNames.AUTHORIZATION, "");
    String token =
        authorization.regionMatches(true, 0, BEARER, 0, BEARER.length())
            ? authorization.substring(BEARER.length()).strip()
            : InfluxWrites.isTargetOf(exchange.request) ? InfluxWrites.token(authorization) : null;
    Set<Right> rights = token == null ? Set.of() : tokens.rightsOf(token);
    if (rights.isEmpty()) {
      exchange.replyHeaders.set(HttpHeaderNames.WWW_AUTHENTICATE, "Bearer");
      throw new HttpError(
          HttpError.Code.UNAUTHORIZED,
          token != null
              ? "this node does not know that token"
              : "send the header Authorization: Bearer TOKEN");
    }
    if (!rights.contains(right)) {
      throw forbidden("this needs a token with the right to " + right.word());
    }
  }

  /**
   * A page can point its own domain at loopback and so become the same origin (DNS rebinding). Its
   * requests then still name that domain as their host.
   */
  private void checkHost(@Nullable String authority) {
    if (authority == null || !address.getAddress().isLoopbackAddress()) {
      return;
    }
    int colon = authority.lastIndexOf(':');
    String host = colon > authority.lastIndexOf(']') ? authority.substring(0, colon) : authority;
    if (!NetUtil.isValidIpV4Address(host)
        && !NetUtil.isValidIpV6Address(host)
        && !host.equalsIgnoreCase("localhost")
        && !host.equalsIgnoreCase(address.getHostString())) {
      throw forbidden(
          "a node without tokens answers only to localhost or an IP address, not to "
              + quote(host));
    }
  }

  /** Browsers add these headers, and pages cannot change them. Other clients send neither. */
  private static void checkOrigin(HttpHeaders headers) {
    String site = headers.get(SEC_FETCH_SITE);
    String origin = headers.get(HttpHeaderNames.ORIGIN);
    String host = headers.get(HttpHeaderNames.HOST);
    if ((site != null && !site.equals("same-origin") && !site.equals("none"))
        || (origin != null
            && !origin.equalsIgnoreCase("http://" + host)
            && !origin.equalsIgnoreCase("https://" + host))) {
      throw forbidden(
          "a node without tokens refuses requests from other sites' pages, but for those in --allow-origin");
    }
  }

  private static HttpError forbidden(String message) {
    return new HttpError(HttpError.Code.FORBIDDEN, message);
  }
}
