package io.gridfold.http.exchange;

import io.gridfold.http.socket.HttpLimits;
import io.gridfold.http.text.HttpError;
import io.gridfold.input.text.BadInputException;
import io.gridfold.input.text.WholeGzip;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Locale;

/** A gzip body's text, which may not expand past the limit of a body. One thread reads it. */
public final class GzipBody extends WholeGzip {
  /** The text is longer than a body may be. */
  static final class TooLong extends IOException {}

  private static final int BUFFER_BYTES = 16 << 10;

  private long textBytes;

  public GzipBody(byte[] bytes, int length) throws IOException {
    super(new ByteArrayInputStream(bytes, 0, length), BUFFER_BYTES);
  }

  /** Whether a request's body is gzipped. Any other coding is refused. */
  public static boolean isAnnounced(HttpHeaders headers) {
    String encoding = String.join(", ", headers.getAll(HttpHeaderNames.CONTENT_ENCODING));
    return switch (encoding.toLowerCase(Locale.ROOT)) {
      case "", "identity" -> false;
      case "gzip", "x-gzip" -> true;
      default ->
          throw new HttpError(
              HttpError.Code.UNSUPPORTED_MEDIA_TYPE,
              "Content-Encoding may only be gzip, but is " + BadInputException.quote(encoding));
    };
  }

  /** What to reply when reading failed. */
  public static HttpError refusal(IOException failure) {
    return failure instanceof TooLong
        ? Body.tooLarge(HttpLimits.BODY_BYTES)
        : HttpError.badRequest("the body is not whole gzip data: " + failure.getMessage());
  }

  /** A first estimate, which may be far too low. It never keeps a body on the event loop. */
  public static long expectedBytes(byte[] bytes, int length) {
    return Math.clamp(
        declaredBytes(bytes, length), ServerState.LOOP_BYTES + 1, HttpLimits.BODY_BYTES);
  }

  /** The size that ends a gzip file, which is that of its last member. */
  private static long declaredBytes(byte[] bytes, int length) {
    return length < Integer.BYTES
        ? 0
        : Integer.toUnsignedLong(
            ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).getInt(length - Integer.BYTES));
  }

  @Override
  public int read(byte[] into, int offset, int length) throws IOException {
    int count = super.read(into, offset, length);
    textBytes += Math.max(count, 0);
    if (textBytes > HttpLimits.BODY_BYTES) {
      throw new TooLong();
    }
    return count;
  }
}
