package io.gridfold.http.exchange;

import io.gridfold.api.Refusal;
import io.gridfold.api.Service;
import io.gridfold.http.socket.HttpLimits;
import io.gridfold.http.text.HttpError;
import io.gridfold.reading.RowHash;
import io.gridfold.reading.Rows;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.LastHttpContent;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A request's endpoint and body, kept so that the node can serve it anew if its dataset's tags turn
 * out to have changed. The connection's event loop owns it.
 */
public final class KeptRequest {
  private final Exchange exchange;
  private @Nullable Runnable endpoint;
  private @Nullable Body body;

  /** The lowest cut at which an earlier try may have stored its rows. */
  private long earliestCut = Long.MAX_VALUE;

  private long doubtedDigest;
  private @Nullable List<Rows> storing;

  KeptRequest(Exchange exchange) {
    this.exchange = exchange;
  }

  void serve(Runnable chosen) {
    endpoint = chosen;
    chosen.run();
  }

  void collect(Body collector) {
    Body earlier = body;
    body = collector;
    if (earlier != null) {
      collector.takeOver(earlier);
    }
    if (earlier != null && exchange.isRead()) {
      collector.accept(LastHttpContent.EMPTY_LAST_CONTENT);
    } else {
      exchange.readContent(collector);
    }
  }

  /** While a refusal of the head is being confirmed, the body comes, and may yet be needed. */
  void collectMeanwhile() {
    if (body == null && exchange.request.method().equals(HttpMethod.POST) && endpoint != null) {
      forgetIfRefused(() -> body = new Body(exchange, HttpLimits.BODY_BYTES, (_, _) -> {}));
    }
    if (body instanceof Body begun && !exchange.isRead()) {
      exchange.overhear(content -> forgetIfRefused(() -> begun.accept(content)));
    }
  }

  private void forgetIfRefused(Runnable step) {
    try {
      step.run();
    } catch (HttpError _) {
      forget();
      exchange.overhear(null);
    }
  }

  /** Lets go of the body if it is larger, or memory is short. Gives what it still takes. */
  public long keepWithin(long bytes) {
    if (body != null && body.heapBytes() <= bytes && exchange.lease.isHalfOfAllFree()) {
      return body.heapBytes();
    }
    forget();
    return 0;
  }

  void forget() {
    endpoint = null;
    storing = null;
    body = null;
  }

  /** Notes a failure, and says whether to serve the request anew. */
  boolean outlives(Throwable failure) {
    if (!(HttpError.unwrap(failure) instanceof Refusal.TagsChanged changed)) {
      return false;
    }
    earliestCut = Math.min(earliestCut, changed.earliestCut);
    if (storing != null && changed.earliestCut != Long.MAX_VALUE) {
      doubtedDigest = digest(storing);
    }
    storing = null;
    return endpoint != null && (body == null ? 0 : body.length()) == exchange.bodyBytes();
  }

  public void onStoring(List<Rows> rows) {
    storing = rows;
  }

  public boolean mayHaveStoredOtherThan(List<Rows> rows) {
    return isInDoubt() && digest(rows) != doubtedDigest;
  }

  private static long digest(List<Rows> shares) {
    long digest = 0;
    for (Rows rows : shares) {
      digest =
          31 * digest
              + IntStream.range(0, rows.size()).mapToLong(row -> RowHash.of(rows, row)).sum();
    }
    return digest;
  }

  private boolean isInDoubt() {
    return earliestCut != Long.MAX_VALUE;
  }

  /** Any 4xx says that nothing was stored. */
  HttpError errorFor(Throwable failure) {
    HttpError error = HttpError.of(failure);
    return isInDoubt() && error.code.status < 500 ? HttpError.of(new Refusal.TagsChanged()) : error;
  }

  /** The last try's writes, with the cuts at which an earlier one may have stored their rows. */
  public List<Service.Written> settle(List<Service.Written> last) {
    if (!isInDoubt()) {
      return last;
    }
    long earlier = earliestCut;
    earliestCut = Long.MAX_VALUE;
    return last.stream()
        .map(one ->
            new Service.Written(
                one.cut(), Math.min(earlier, one.earliestCut()), one.expired(), one.erasedRows()))
        .toList();
  }

  void serveAnew() {
    exchange.lease.resize(body == null ? 0 : body.heapBytes());
    Objects.requireNonNull(endpoint).run();
  }
}
