package io.gridfold.http.write;

import static io.gridfold.input.text.BadInputException.quote;

import io.gridfold.api.Service;
import io.gridfold.http.exchange.Exchange;
import io.gridfold.http.exchange.KnownTags;
import io.gridfold.http.text.HttpError;
import io.gridfold.http.text.Json;
import io.gridfold.http.text.Parameters;
import io.gridfold.input.row.InputFormat;
import io.gridfold.input.row.InputOptions;
import io.gridfold.input.row.Parsed;
import io.gridfold.input.row.Quantity;
import io.netty.handler.codec.http.HttpHeaderNames;

/** What a write's head says: where its rows go, how to read them, and how to answer. */
public record WriteRequest(
    String dataset, InputFormat format, InputOptions options, Receipt receipt) {
  /** Replies once the rows are stored. */
  interface Receipt {
    void send(Exchange exchange, Parsed parsed, Service.Written written);
  }

  /** A {@code POST} to a dataset's {@code readings}. */
  public static WriteRequest of(Exchange exchange, Service service, Parameters parameters) {
    String dataset = parameters.dataset();
    var known = KnownTags.of(exchange, service, dataset);
    var options = InputOptions.ofRequest(parameters.values(), known.use());
    String type = exchange.request.headers().get(HttpHeaderNames.CONTENT_TYPE, "");
    InputFormat format = format(type);
    boolean ofLines = format == InputFormat.LINE || !Quantity.in(type).equals(Quantity.UNNAMED);
    return new WriteRequest(
        dataset,
        format,
        ofLines ? options.forDataset(dataset, known.useMeasurements()) : options,
        (reply, parsed, written) -> reply.replyJson(print(parsed, written, options)));
  }

  private static InputFormat format(String contentType) {
    return InputFormat.ofContentType(contentType)
        .orElseThrow(() ->
            new HttpError(
                HttpError.Code.UNSUPPORTED_MEDIA_TYPE,
                "Content-Type must be text/csv, application/x-ndjson, application/json,"
                    + " application/geo+json or text/x-line-protocol, but is "
                    + quote(contentType)));
  }

  private static byte[] print(Parsed parsed, Service.Written written, InputOptions options) {
    return Json.object(out -> {
      out.writeNumberProperty("accepted", parsed.rows().size() - written.expired());
      out.writeNumberProperty("expired", written.expired());
      out.writeNumberProperty("cut", written.cut());
      if (written.earliestCut() < written.cut()) {
        out.writeNumberProperty("earliest_cut", written.earliestCut());
      }
      if (parsed.passedOver() > 0) {
        out.writeNumberProperty("passed_over", parsed.passedOver());
      }
      if (options.skipsBadRows()) {
        out.writeNumberProperty("rejected", parsed.rejected());
        out.writePOJOProperty("errors", parsed.errors());
      }
    });
  }
}
