package io.gridfold.http.write;

import static io.gridfold.input.text.BadInputException.quote;

import io.gridfold.api.Service;
import io.gridfold.http.exchange.Exchange;
import io.gridfold.http.exchange.KnownTags;
import io.gridfold.http.text.HttpError;
import io.gridfold.http.text.Json;
import io.gridfold.http.text.Parameters;
import io.gridfold.input.row.Destination;
import io.gridfold.input.row.InputFormat;
import io.gridfold.input.row.InputOptions;
import io.gridfold.input.row.Missing;
import io.gridfold.input.row.Parsed;
import io.gridfold.input.row.Quantity;
import io.netty.handler.codec.http.HttpHeaderNames;
import java.util.List;
import tools.jackson.core.JsonGenerator;

/** What a write's head says: where its rows go, how to read them, and how to answer. */
public record WriteRequest(InputFormat format, InputOptions options, Receipt receipt) {
  /** Replies once the rows are stored, given what became of each share. */
  interface Receipt {
    void send(Exchange exchange, Parsed parsed, List<Service.Written> written);
  }

  /** A {@code POST} to the {@code readings} of a dataset, or of a list of them. */
  public static WriteRequest of(Exchange exchange, Service service, Parameters parameters) {
    List<String> datasets = datasetsIn(parameters.name());
    String type = exchange.request.headers().get(HttpHeaderNames.CONTENT_TYPE, "");
    boolean ofLines =
        InputFormat.ofContentType(type).orElse(null) == InputFormat.LINE
            || !Quantity.in(type).equals(Quantity.UNNAMED);
    var options =
        KnownOptions.of(
            parameters.inputOptions(), KnownTags.ofWrite(exchange, service, datasets, ofLines));
    return new WriteRequest(
        format(type),
        options,
        (reply, parsed, written) -> reply.replyJson(print(parsed, written, options)));
  }

  static List<String> datasetsIn(String list) {
    List<String> names = Destination.namesIn(list);
    names.forEach(name -> Parameters.requireName("a dataset's name", name));
    return names;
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

  private static void print(
      JsonGenerator out, Parsed.Share share, Service.Written written, Missing rule) {
    out.writeNumberProperty("accepted", share.rows().size() - written.expired() - written.erased());
    out.writeNumberProperty("expired", written.expired());
    if (written.erased() > 0) {
      out.writeNumberProperty("erased", written.erased());
      out.writeBinaryProperty("erased_rows", written.erasedRows().toByteArray());
    }
    if (rule == Missing.SKIP) {
      out.writeNumberProperty("missing", share.missing());
    }
    out.writeNumberProperty("cut", written.cut());
    if (written.earliestCut() < written.cut()) {
      out.writeNumberProperty("earliest_cut", written.earliestCut());
    }
  }

  private static byte[] print(Parsed parsed, List<Service.Written> written, InputOptions options) {
    return Json.object(out -> {
      if (written.size() == 1) {
        print(out, parsed.shares().getFirst(), written.getFirst(), options.missing);
      } else {
        out.writeObjectPropertyStart("datasets");
        List<InputOptions> all = options.all();
        for (int at = 0; at < all.size(); at++) {
          out.writeObjectPropertyStart(all.get(at).dataset);
          print(out, parsed.shares().get(at), written.get(at), options.missing);
          out.writeEndObject();
        }
        out.writeEndObject();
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
