package io.gridfold.http.query;

import static io.gridfold.input.text.BadInputException.quote;

import io.gridfold.http.client.MemoryBudget;
import io.gridfold.http.exchange.Exchange;
import io.gridfold.http.exchange.GzipBody;
import io.gridfold.http.exchange.ServerState;
import io.gridfold.http.text.HttpError;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.function.Function;

/** Reads the JSON body of a query, which may be gzipped. Its memory stays leased. */
final class QueryBody {
  private static final List<String> TYPES = List.of("application/geo+json", "application/json");

  private QueryBody() {}

  /** The parser runs on a thread that suits the text's true size. */
  static <T> void read(
      Exchange exchange, int limitBytes, Function<byte[], T> parser, Consumer<T> next) {
    HttpHeaders headers = exchange.request.headers();
    String type = headers.get(HttpHeaderNames.CONTENT_TYPE, "");
    if (!TYPES.contains(type.split(";", -1)[0].strip().toLowerCase(Locale.ROOT))) {
      throw new HttpError(
          HttpError.Code.UNSUPPORTED_MEDIA_TYPE,
          "Content-Type must be " + String.join(" or ", TYPES) + ", but is " + quote(type));
    }
    boolean gzip = GzipBody.isAnnounced(headers);
    exchange.readBody(
        limitBytes,
        (bytes, length) ->
            exchange.compute(
                gzip ? GzipBody.expectedBytes(bytes, length) : 0,
                () ->
                    gzip
                        ? unzip(bytes, length, exchange.lease)
                        : length == bytes.length ? bytes : Arrays.copyOf(bytes, length),
                text -> {
                  exchange.lease.resize(
                      bytes.length + (gzip || length < bytes.length ? text.length : 0L));
                  exchange.compute(text.length, () -> parser.apply(text), next);
                }));
  }

  private static byte[] unzip(byte[] bytes, int length, MemoryBudget.Lease lease) {
    var text = new ByteArrayOutputStream();
    try (InputStream in = new GzipBody(bytes, length)) {
      for (byte[] more = in.readNBytes(ServerState.INLINE_BYTES);
          more.length > 0;
          more = in.readNBytes(ServerState.INLINE_BYTES)) {
        lease.grow(3L * more.length);
        text.writeBytes(more);
      }
      return text.toByteArray();
    } catch (IOException e) {
      throw GzipBody.refusal(e);
    }
  }
}
