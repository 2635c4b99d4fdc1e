package io.gridfold.chaos.load;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/** A reply's body, closed under its reader when it stays silent. HttpClient times only headers. */
final class WatchedStream extends FilterInputStream {
  private final Future<?> watchdog;
  private volatile boolean progressed;

  WatchedStream(InputStream body, Duration patience) {
    super(body);
    long millis = patience.toMillis();
    watchdog =
        ForkJoinPool.commonPool()
            .scheduleWithFixedDelay(this::closeIfSilent, millis, millis, TimeUnit.MILLISECONDS);
  }

  private void closeIfSilent() {
    try {
      if (!progressed) {
        in.close();
      }
      progressed = false;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public int read(byte[] into, int offset, int length) throws IOException {
    int count = in.read(into, offset, length);
    progressed = true;
    return count;
  }

  @Override
  public void close() throws IOException {
    watchdog.cancel(false);
    in.close();
  }
}
