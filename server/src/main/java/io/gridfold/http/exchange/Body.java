package io.gridfold.http.exchange;

import io.gridfold.http.client.MemoryBudget;
import io.gridfold.http.text.HttpError;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import java.util.Arrays;
import java.util.function.Consumer;

/**
 * Collects a request's body on the event loop. Memory is leased as the bytes arrive, so a client
 * gains nothing by declaring a length and sending little.
 */
public final class Body implements Consumer<HttpContent> {
  /** What is done with the whole body, which is the array's first {@code length} bytes. */
  public interface Receiver {
    void accept(byte[] bytes, int length);
  }

  /** Admitting bodies that will not fit once they are rows would let them starve each other. */
  private static final int USUAL_HEAP_BYTES_A_BYTE = 4;

  private final MemoryBudget.Lease lease;
  private final int limitBytes;
  private final long declaredBytes;
  private final Receiver receiver;
  private byte[] bytes = new byte[0];
  private int length;

  /** Refuses at once a body that is declared too large for the limit or for the free memory. */
  public Body(Exchange exchange, int limitBytes, Receiver receiver) {
    this.lease = exchange.lease;
    this.limitBytes = limitBytes;
    this.receiver = receiver;
    declaredBytes = HttpUtil.getContentLength(exchange.request, -1L);
    if (declaredBytes < 0 && !HttpUtil.isTransferEncodingChunked(exchange.request)) {
      // HTTP takes this for an empty body, and whatever the client sent would be lost.
      throw HttpError.badRequest("the body needs Content-Length or Transfer-Encoding: chunked");
    }
    if (declaredBytes > limitBytes) {
      throw tooLarge(limitBytes);
    }
    lease.expect(USUAL_HEAP_BYTES_A_BYTE * Math.max(0, declaredBytes));
  }

  static HttpError tooLarge(int limitBytes) {
    return new HttpError(
        HttpError.Code.TOO_LARGE,
        "the body is larger than the limit of " + limitBytes + " bytes; send it in parts");
  }

  @Override
  public void accept(HttpContent content) {
    int more = content.content().readableBytes();
    if (more > limitBytes - length) {
      throw tooLarge(limitBytes);
    }
    if (length + more > bytes.length) {
      long most = declaredBytes < 0 ? limitBytes : declaredBytes;
      // The last step is never a short one, which would hold two large arrays for little gain.
      int capacity = (int) (8L * (length + more) > most ? most : 4L * (length + more));
      lease.resize(capacity);
      bytes = Arrays.copyOf(bytes, capacity);
    }
    content.content().readBytes(bytes, length, more);
    length += more;
    if (content instanceof LastHttpContent) {
      receiver.accept(bytes, length);
    }
  }

  int length() {
    return length;
  }

  int heapBytes() {
    return bytes.length;
  }

  /** Begins with what an earlier one has collected. */
  void takeOver(Body earlier) {
    bytes = earlier.bytes;
    length = earlier.length;
  }
}
