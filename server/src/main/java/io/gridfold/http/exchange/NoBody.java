package io.gridfold.http.exchange;

import io.gridfold.http.text.HttpError;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;

/** Refuses a body that nothing would read, since it may narrow what the request is meant to do. */
final class NoBody {
  private NoBody() {}

  /** Goes on once the request is known to have no body. */
  static void require(Exchange exchange, Runnable next) {
    if (HttpUtil.getContentLength(exchange.request, 0L) > 0) {
      throw refusal(exchange.request.method());
    }
    if (!HttpUtil.isTransferEncodingChunked(exchange.request)) {
      next.run();
      return;
    }
    exchange.readContent(content -> {
      if (content.content().isReadable()) {
        throw refusal(exchange.request.method());
      }
      if (content instanceof LastHttpContent) {
        next.run();
      }
    });
  }

  private static HttpError refusal(HttpMethod method) {
    return HttpError.badRequest(
        "this request takes no body, so nothing was done; "
            + switch (method.name()) {
              case "DELETE" -> "a DELETE has no filter, and removes all that its path names";
              case "PUT" ->
                  "readings go to POST .../readings, and a retention to PUT .../retention";
              default -> "parameters go in the URL";
            });
  }
}
