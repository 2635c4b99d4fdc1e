package io.gridfold.http.exchange;

import io.gridfold.api.Service;
import io.gridfold.http.text.HttpError;
import io.gridfold.http.text.Json;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.util.AsciiString;
import org.jspecify.annotations.Nullable;

/**
 * Whether this node is ready. A proxy that cannot poll {@code /readyz} may ask by a header that a
 * node which cannot serve do nothing. No other reply has the status 502, so the proxy may then pass
 * even a change on to another node. Any thread may call.
 */
public final class Readiness {
  private static final AsciiString IF_READY = AsciiString.cached("gridfold-if-ready");
  private static final AsciiString DECLINED = AsciiString.cached("gridfold-declined");

  /** What else keeps this node from serving. */
  public volatile @Nullable String obstacle;

  private final Service service;

  Readiness(Service service) {
    this.service = service;
  }

  /** What {@code /readyz} says, or null if the node is ready. */
  public @Nullable HttpError whyUnready() {
    String why = obstacle;
    if (why == null && !service.isReady()) {
      why = service.whyUnready();
    }
    return why == null ? null : new HttpError(HttpError.Code.UNAVAILABLE, why);
  }

  /** Says whether it has replied. */
  boolean declines(Exchange exchange) {
    if (exchange.request.headers().contains(IF_READY)
        && (obstacle != null || !service.serves())
        && whyUnready() instanceof HttpError why) {
      exchange.replyHeaders.set(DECLINED, "unready");
      exchange.reply(HttpResponseStatus.BAD_GATEWAY, Json.TYPE, why.toJson());
      return true;
    }
    return false;
  }
}
