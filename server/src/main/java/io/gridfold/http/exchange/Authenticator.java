package io.gridfold.http.exchange;

import static io.gridfold.input.text.BadInputException.quote;

import io.gridfold.http.client.Account;
import io.gridfold.http.client.Audit;
import io.gridfold.http.client.Grant;
import io.gridfold.http.client.RateLimit;
import io.gridfold.http.client.Right;
import io.gridfold.http.client.Tokens;
import io.gridfold.http.text.HttpError;
import io.gridfold.http.text.InfluxDialect;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.util.AsciiString;
import io.netty.util.NetUtil;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.Map;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/** Finds out whose a request is. Any thread may call, but one at a time changes the tokens. */
public final class Authenticator {
  private static final AsciiString SEC_FETCH_SITE = AsciiString.cached("sec-fetch-site");
  private static final String BEARER = "Bearer ";

  final Origins origins;
  private final InetSocketAddress address;
  private final Audit audit;

  /** Everybody's, on a node without tokens. */
  private final Account open;

  private Tokens tokens = Tokens.NONE;
  private volatile Map<ByteBuffer, Account> accounts = Map.of();

  public Authenticator(Tokens tokens, Origins origins, InetSocketAddress address, Audit audit) {
    this.origins = origins;
    this.address = address;
    this.audit = audit;
    open = new Account(EnumSet.allOf(Right.class), Grant.UNLIMITED, null, audit.of("(none)"));
    take(tokens);
  }

  /** Replaces the tokens, and logs how they differ. */
  public void use(Tokens replacement) {
    var changes = new StringJoiner("; ", "Took the changed tokens: ", ".");
    replacement.entries.forEach((hash, entry) -> {
      Tokens.Entry old = tokens.entries.get(hash);
      if (old == null || !old.terms().equals(entry.terms())) {
        changes.add(
            (old == null ? "added" : "changed")
                + " token="
                + entry.label()
                + " ("
                + entry.terms()
                + ")");
      }
    });
    tokens.entries.forEach((hash, entry) -> {
      if (!replacement.entries.containsKey(hash)) {
        changes.add("revoked token=" + entry.label());
      }
    });
    take(replacement);
    audit.log.accept(
        changes.setEmptyValue("Took the changed tokens, which allow the same.").toString());
  }

  /** A token keeps its debt, unless its rate changes. */
  private void take(Tokens replacement) {
    var next = new HashMap<ByteBuffer, Account>();
    replacement.entries.forEach((hash, entry) -> {
      int rate = entry.grant().rate();
      RateLimit limit =
          accounts.get(hash) instanceof Account old && old.grant().rate() == rate
              ? old.limit()
              : rate == 0 ? null : new RateLimit(rate, System.nanoTime());
      next.put(hash, new Account(entry.rights(), entry.grant(), limit, audit.of(entry.label())));
    });
    tokens = replacement;
    accounts = next;
  }

  /** Throws a 401 or 403 if the request is nobody's. */
  Account identify(Exchange exchange) {
    HttpHeaders headers = exchange.request.headers();
    Map<ByteBuffer, Account> known = accounts;
    if (known.isEmpty()) {
      checkHost(headers.get(HttpHeaderNames.HOST));
      if (!origins.allows(headers)) {
        checkOrigin(headers);
      }
      return open;
    }
    String token = tokenOf(exchange.request);
    Account account = lookUp(known, token);
    if (account == null) {
      exchange.replyHeaders.set(HttpHeaderNames.WWW_AUTHENTICATE, "Bearer");
      throw new HttpError(
          HttpError.Code.UNAUTHORIZED,
          token != null
              ? "this node does not know that token"
              : "send the header Authorization: Bearer TOKEN");
    }
    return account;
  }

  /** The account that the request's token opens, if any. It says nothing of what is allowed. */
  @Nullable Account find(HttpRequest request) {
    Map<ByteBuffer, Account> known = accounts;
    return known.isEmpty() ? open : lookUp(known, tokenOf(request));
  }

  private static @Nullable Account lookUp(Map<ByteBuffer, Account> known, @Nullable String token) {
    return token == null ? null : known.get(Tokens.hash(token));
  }

  private static @Nullable String tokenOf(HttpRequest request) {
    String authorization = request.headers().get(HttpHeaderNames.AUTHORIZATION, "");
    return authorization.regionMatches(true, 0, BEARER, 0, BEARER.length())
        ? authorization.substring(BEARER.length()).strip()
        : InfluxDialect.isTargetOf(request) ? InfluxDialect.token(authorization) : null;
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
      throw HttpError.forbidden(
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
      throw HttpError.forbidden(
          "a node without tokens refuses requests from other sites' pages, but for those in --allow-origin");
    }
  }
}
