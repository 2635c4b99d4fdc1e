package io.gridfold.client;

import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.net.http.HttpHeaders;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Flow;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * A streamed reply. If the node fails or falls silent, reading throws, so a part never looks whole.
 * (The JDK's own stream would wait for a paused node for ever.) One thread reads it.
 */
public final class Download extends InputStream {
  /** The node failed or fell silent. Another download may succeed. */
  public static final class BrokenException extends IOException {
    BrokenException(Throwable cause) {
      super("the download broke off: " + cause.getMessage(), cause);
    }
  }

  private static final int SILENCE_SECONDS = 60;
  private static final int READ_AHEAD = 16;

  /** Some of the body, or its end, which is a failure if it has a cause. */
  private record Part(List<ByteBuffer> buffers, boolean last, @Nullable Throwable cause) {}

  private final HttpHeaders headers;
  private final @Nullable ExportEnd exportEnd;
  private final BlockingQueue<Part> parts = new ArrayBlockingQueue<>(READ_AHEAD + 1);
  private final CompletableFuture<Flow.Subscription> subscription = new CompletableFuture<>();
  private Part part = new Part(List.of(), false, null);
  private Iterator<ByteBuffer> buffers = Collections.emptyIterator();
  private ByteBuffer buffer = ByteBuffer.allocate(0);

  Download(HttpHeaders headers, boolean isExport) {
    this.headers = headers;
    exportEnd = isExport ? new ExportEnd() : null;
  }

  /** The cut of an export's readings. */
  public long cut() {
    return headers.firstValueAsLong("Gridfold-Cut").orElseThrow();
  }

  @Override
  public int read() throws IOException {
    return fill() ? Byte.toUnsignedInt(buffer.get()) : -1;
  }

  @Override
  public int read(byte[] into, int offset, int length) throws IOException {
    Objects.checkFromIndexSize(offset, length, into.length);
    if (length > 0 && !fill()) {
      return -1;
    }
    int taken = Math.min(length, buffer.remaining());
    buffer.get(into, offset, taken);
    return taken;
  }

  @Override
  public void close() {
    part = new Part(List.of(), true, new IOException("it was closed"));
    subscription.join().cancel();
  }

  private boolean fill() throws IOException {
    while (!buffer.hasRemaining()) {
      if (buffers.hasNext()) {
        buffer = buffers.next();
        if (exportEnd != null) {
          exportEnd.add(buffer);
        }
      } else if (part.cause() != null) {
        throw new BrokenException(part.cause());
      } else if (part.last()) {
        if (exportEnd != null && !exportEnd.isReached()) {
          throw new BrokenException(new IOException("a proxy has passed a part on as whole"));
        }
        return false;
      } else {
        part = nextPart();
        buffers = part.buffers().iterator();
        subscription.join().request(1);
      }
    }
    return true;
  }

  private Part nextPart() throws IOException {
    try {
      Part next = parts.poll(SILENCE_SECONDS, TimeUnit.SECONDS);
      if (next == null) {
        throw new BrokenException(new TimeoutException("no data for " + SILENCE_SECONDS + " s"));
      }
      return next;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
  }

  /** Fills this download, on the HTTP client's threads. */
  final class Feeder implements HttpResponse.BodySubscriber<Download> {
    @Override
    public CompletionStage<Download> getBody() {
      return subscription.thenApply(unused -> Download.this);
    }

    @Override
    public void onSubscribe(Flow.Subscription started) {
      started.request(READ_AHEAD);
      subscription.complete(started);
    }

    @Override
    public void onNext(List<ByteBuffer> more) {
      parts.add(new Part(more, false, null));
    }

    @Override
    public void onError(Throwable cause) {
      parts.add(new Part(List.of(), true, cause));
    }

    @Override
    public void onComplete() {
      parts.add(new Part(List.of(), true, null));
    }
  }
}
