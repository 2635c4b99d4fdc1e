package io.gridfold.http.exchange;

import io.gridfold.http.client.MemoryBudget;
import io.gridfold.http.text.HttpError;
import io.gridfold.input.text.BulkStream;
import java.io.IOException;
import java.io.InputStream;
import java.lang.management.ManagementFactory;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A body's text, which ends its parsing if the request has ended, or if it takes far more than its
 * estimate. The estimate chose the thread and the memory, and rests on the client's word for a gzip
 * body's size, and on rows of the usual kind. The thread that parses uses it.
 */
public final class ParseLimit extends BulkStream {
  /** The parsing must begin again, as work of this size. */
  public static final class Outgrown extends RuntimeException {
    public final long workBytes;

    private Outgrown(long workBytes) {
      super(null, null, false, false);
      this.workBytes = workBytes;
    }
  }

  /** A thread's own time, which neither a busy machine nor a collection adds to. */
  public static final LongSupplier THREAD_NANOS =
      ManagementFactory.getThreadMXBean()::getCurrentThreadCpuTime;

  /** Each is at least twenty times what the most text of usual rows takes there. */
  private static final long LOOP_MILLIS = 10;

  private static final long QUICK_MILLIS = 250;
  private static final long BULK_MILLIS = 60_000;

  /** The clock is a system call. So much text takes some milliseconds at worst. */
  private static final int CHECK_BYTES = 16 << 10;

  private final InputStream in;
  private final MemoryBudget.Lease lease;
  private final long textBytes;
  private final long workBytes;
  private final LongSupplier nanos;
  private final long startNanos;
  private long readBytes;
  private long checkedBytes;
  private @Nullable RuntimeException stop;

  /**
   * Begins to count.
   *
   * @param textBytes the size for which memory was reserved
   * @param workBytes the size that {@link Exchange#compute} was given
   */
  public ParseLimit(
      InputStream text,
      MemoryBudget.Lease lease,
      long textBytes,
      long workBytes,
      LongSupplier nanos) {
    in = text;
    this.lease = lease;
    this.textBytes = textBytes;
    this.workBytes = workBytes;
    this.nanos = nanos;
    startNanos = nanos.getAsLong();
  }

  @Override
  public int read(byte[] into, int offset, int length) throws IOException {
    throwIfStopped();
    try {
      if (readBytes - checkedBytes >= CHECK_BYTES) {
        checkedBytes = readBytes;
        check();
      }
      int count = in.read(into, offset, Math.min(length, CHECK_BYTES));
      readBytes += Math.max(0, count);
      if (readBytes > textBytes) {
        throw new Outgrown(workBytes);
      }
      return count;
    } catch (RuntimeException thrown) {
      stop = thrown;
      throw thrown;
    }
  }

  /** Throws what has ended the reading, if anything has. A parser's library may have wrapped it. */
  public void throwIfStopped() {
    if (stop != null) {
      throw stop;
    }
  }

  private void check() {
    lease.requireOpen();
    long millis = TimeUnit.NANOSECONDS.toMillis(nanos.getAsLong() - startNanos);
    if (workBytes <= ServerState.LOOP_BYTES && millis > LOOP_MILLIS) {
      throw new Outgrown(ServerState.LOOP_BYTES + 1);
    }
    if (workBytes <= ServerState.BULK_BYTES && millis > QUICK_MILLIS) {
      throw new Outgrown(ServerState.BULK_BYTES + 1);
    }
    if (millis > BULK_MILLIS) {
      throw new HttpError(
          HttpError.Code.TOO_LARGE, "the body takes over a minute to parse; send it in parts");
    }
  }

  /** How much has been read. */
  public long readBytes() {
    return readBytes;
  }
}
