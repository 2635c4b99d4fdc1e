package io.gridfold.http.query;

import io.gridfold.http.exchange.Exchange;
import io.gridfold.input.text.FastGzip;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.function.Supplier;
import java.util.regex.Pattern;

/** The body of an answer, gzipped if it is large and the client accepts that. */
final class AnswerBody {
  /** A smaller reply fits in TCP's first flight, so packing it would save no round trip. */
  private static final int LARGE_BYTES = 16 << 10;

  /** A weight of zero refuses the coding. */
  private static final Pattern ACCEPTS_GZIP =
      Pattern.compile("(?i)(^|,) *(x-)?gzip *(,|$|; *q=(1|0\\.0*[1-9]))");

  private final byte[] bytes;
  private final boolean large;
  private final boolean gzipped;

  private AnswerBody(byte[] text, String accepted) {
    large = text.length > LARGE_BYTES;
    gzipped = large && ACCEPTS_GZIP.matcher(accepted).find();
    bytes = gzipped ? gzip(text) : text;
  }

  /** Prints and packs about so many bytes of text on a thread that suits them, and replies. */
  static void reply(
      Exchange exchange, AggregateFormat format, long cut, long textBytes, Supplier<byte[]> print) {
    if (format == AggregateFormat.CSV || format == AggregateFormat.PROMETHEUS) {
      exchange.replyHeaders.set("Gridfold-Cut", cut);
    }
    String accepted = exchange.request.headers().get(HttpHeaderNames.ACCEPT_ENCODING, "");
    exchange.compute(
        textBytes,
        () -> new AnswerBody(print.get(), accepted),
        body -> body.send(exchange, format.type));
  }

  private void send(Exchange exchange, CharSequence type) {
    if (large) {
      exchange.replyHeaders.add(HttpHeaderNames.VARY, HttpHeaderNames.ACCEPT_ENCODING);
    }
    if (gzipped) {
      exchange.replyHeaders.set(HttpHeaderNames.CONTENT_ENCODING, HttpHeaderValues.GZIP);
    }
    exchange.reply(HttpResponseStatus.OK, type, bytes);
  }

  private static byte[] gzip(byte[] text) {
    var packed = new ByteArrayOutputStream(text.length / 4);
    try (var out = new FastGzip(packed)) {
      out.write(text);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return packed.toByteArray();
  }
}
