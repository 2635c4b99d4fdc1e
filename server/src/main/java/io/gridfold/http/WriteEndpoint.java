package io.gridfold.http;

import static io.gridfold.input.BadInputException.quote;

import io.gridfold.api.Service;
import io.gridfold.input.InputFormat;
import io.gridfold.input.InputOptions;
import io.gridfold.input.Parsed;
import io.gridfold.reading.Rows;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import java.time.InstantSource;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Serves writes: it collects the body, has it parsed, and hands the rows to the service. */
record WriteEndpoint(
    Service service, HttpMeters meters, InstantSource clock, RefusalPace refusals) {
  /** Rows that do not compress grow a little. */
  private static final int GZIP_OVERHEAD_BYTES = 64 << 10;

  WriteEndpoint(Service service, HttpMeters meters, InstantSource clock) {
    this(service, meters, clock, new RefusalPace(System.nanoTime()));
  }

  void serve(Exchange exchange, Parameters parameters) {
    String dataset = parameters.dataset();
    HttpHeaders headers = exchange.request.headers();
    boolean gzip = isGzip(String.join(", ", headers.getAll(HttpHeaderNames.CONTENT_ENCODING)));
    var options = InputOptions.ofRequest(parameters.values());
    var parser =
        new BodyParser(
            format(headers.get(HttpHeaderNames.CONTENT_TYPE, "")),
            options,
            gzip,
            exchange.lease,
            clock.millis());
    if (service.isFullOfWrites()) {
      exchange.await(
          new CompletableFuture<HttpError>()
              .completeOnTimeout(
                  HttpError.overloaded(Service.TOO_MANY_WRITES),
                  refusals.delayNanos(System.nanoTime()),
                  TimeUnit.NANOSECONDS),
          refusal -> {
            throw refusal;
          });
      return;
    }
    exchange.timeWith(meters.writeNanos);
    exchange.readBody(
        new Body(
            exchange,
            HttpLimits.BODY_BYTES + (gzip ? GZIP_OVERHEAD_BYTES : 0),
            (bytes, length) ->
                exchange.compute(
                    parser.expectedTextBytes(bytes, length),
                    () -> {
                      requireRoom();
                      return parser.parse(bytes, length);
                    },
                    batches -> join(exchange, dataset, parser, batches))));
  }

  /** Asked again before parsing, so that refusing a flood costs little. */
  private void requireRoom() {
    if (service.isFullOfWrites()) {
      throw HttpError.overloaded(Service.TOO_MANY_WRITES);
    }
  }

  private static InputFormat format(String contentType) {
    return InputFormat.ofContentType(contentType)
        .orElseThrow(() ->
            new HttpError(
                HttpError.Code.UNSUPPORTED_MEDIA_TYPE,
                "Content-Type must be text/csv, application/x-ndjson or application/json, but is "
                    + quote(contentType)));
  }

  private static boolean isGzip(String encoding) {
    return switch (encoding.toLowerCase(Locale.ROOT)) {
      case "", "identity" -> false;
      case "gzip", "x-gzip" -> true;
      default ->
          throw new HttpError(
              HttpError.Code.UNSUPPORTED_MEDIA_TYPE,
              "Content-Encoding may only be gzip, but is " + quote(encoding));
    };
  }

  private void join(Exchange exchange, String dataset, BodyParser parser, List<Parsed> batches) {
    exchange.compute(
        batches.size() == 1 ? 0 : BodyParser.heapBytes(batches),
        () -> parser.join(batches),
        parsed -> store(exchange, dataset, parsed, parser.options().skipsBadRows()));
  }

  private void store(Exchange exchange, String dataset, Parsed parsed, boolean skipping) {
    Rows rows = parsed.rows();
    CompletableFuture<Service.Written> stored =
        rows.size() == 0
            ? service.datasets().thenApply(all -> new Service.Written(all.cut(), all.cut(), 0))
            : AdminCutHeader.changesFor(exchange, service).write(dataset, rows);
    exchange.onEnd(() -> {
      if (!stored.isDone()) {
        service.onWriteAbandoned();
      }
    });
    exchange.await(
        stored,
        written -> {
          int accepted = rows.size() - written.expired();
          meters.acceptedRows.accept(accepted);
          meters.skippedRows.accept(parsed.rejected());
          exchange.replyJson(
              Json.object(out -> {
                out.writeNumberProperty("accepted", accepted);
                out.writeNumberProperty("expired", written.expired());
                out.writeNumberProperty("cut", written.cut());
                if (written.earliestCut() < written.cut()) {
                  out.writeNumberProperty("earliest_cut", written.earliestCut());
                }
                if (skipping) {
                  out.writeNumberProperty("rejected", parsed.rejected());
                  out.writePOJOProperty("errors", parsed.errors());
                }
              }));
        });
  }
}
