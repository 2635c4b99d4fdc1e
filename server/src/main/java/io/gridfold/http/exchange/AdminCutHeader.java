package io.gridfold.http.exchange;

import static io.gridfold.input.text.BadInputException.quote;

import io.gridfold.api.Changes;
import io.gridfold.api.Sending;
import io.gridfold.api.Service;
import io.gridfold.http.text.HttpError;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.util.AsciiString;
import java.util.regex.Pattern;

/**
 * The header in which a node names the cut of the last admin command. A client sends it back, so
 * that a request which is held up on its way cannot undo a later command.
 */
public final class AdminCutHeader {
  private static final AsciiString NAME = AsciiString.cached("gridfold-admin-cut");

  private static final Pattern CUT = Pattern.compile("\\d{1,18}");

  private AdminCutHeader() {}

  static void addTo(HttpHeaders reply, Service service) {
    reply.set(NAME, Long.toString(service.adminCut()));
  }

  /** What carries out a request's changes. */
  public static Changes changesFor(Exchange exchange, Service service) {
    return service.sent(
        new Sending(
            namedBy(exchange),
            exchange.connection.adminCut(),
            cutIn("Gridfold-Meant-At", exchange),
            OlderCommands.isClientOf051(exchange.request.headers())));
  }

  /** The request's admin cut, or {@link Changes#ANY_ADMIN_CUT}. */
  public static long namedBy(Exchange exchange) {
    return cutIn("Gridfold-Admin-Cut", exchange);
  }

  private static long cutIn(String header, Exchange exchange) {
    String seen = exchange.request.headers().get(header);
    if (seen == null) {
      return Changes.ANY_ADMIN_CUT;
    }
    if (!CUT.matcher(seen).matches()) {
      throw HttpError.badRequest(
          header + " must be the number from a reply, but is " + quote(seen));
    }
    return Long.parseLong(seen);
  }
}
