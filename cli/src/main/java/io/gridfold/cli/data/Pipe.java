package io.gridfold.cli.data;

import io.gridfold.input.text.BulkStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.util.Arrays;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * An input that may be a slow feed with no end. A thread of its own waits for the bytes, so that
 * the one that parses them can send its rows each second, and can be stopped.
 */
final class Pipe extends BulkStream {
  /** Comes in place of the end, so that no parser takes a part of a line for a whole row. */
  static final class Stopped extends IOException {}

  /** Says whether the process is told to end. */
  interface Stop {
    boolean comesWithin(long millis) throws InterruptedException;
  }

  /** Carries a failure of what runs each second through the parser. */
  static final class Failed extends IOException {
    final RuntimeException failure;

    Failed(RuntimeException failure) {
      this.failure = failure;
    }
  }

  private static final long SECOND_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long POLL_MILLIS = 200;
  private static final int CHUNK_BYTES = 1 << 16;

  private final BlockingQueue<byte[]> chunks = new ArrayBlockingQueue<>(4);
  private final Stop stop;
  private final Thread taker;
  private volatile @Nullable IOException broken;

  private Runnable eachSecond = () -> {};
  private long ranNanos = System.nanoTime();
  private byte[] chunk = {};
  private int at;
  private boolean ended;
  private boolean stopped;
  private boolean inLine;
  private boolean live;
  private boolean empty = true;

  Pipe(InputStream source, Stop stop) {
    this.stop = stop;
    taker = Thread.ofPlatform().daemon().start(() -> take(source));
  }

  /** After a stop it takes only what the source holds by then. An empty chunk is the last. */
  private void take(InputStream source) {
    try {
      try (source) {
        byte[] bytes = new byte[CHUNK_BYTES];
        int read = 0;
        while (!stop.comesWithin(0) && (read = source.read(bytes)) > 0) {
          chunks.put(Arrays.copyOf(bytes, read));
        }
        if (read >= 0 && source.available() > 0) {
          chunks.put(source.readNBytes(source.available()));
        }
      } catch (IOException e) {
        broken = e;
      }
      chunks.put(new byte[0]);
    } catch (InterruptedException _) {
      // Nobody reads any more.
    }
  }

  /**
   * The first bytes, which stay to be read: about so many, or after a second any that suffice. Call
   * it before any is read.
   */
  byte[] start(int bytes, Predicate<byte[]> suffice) throws IOException {
    var start = new ByteArrayOutputStream();
    while (start.size() < bytes && !ended && !(isDue() && suffice.test(start.toByteArray()))) {
      start.writeBytes(next());
    }
    live = !ended && isDue();
    chunk = start.toByteArray();
    return Arrays.copyOf(chunk, Math.min(chunk.length, bytes));
  }

  /** Runs that inside a read, on the reader's thread. */
  void eachSecond(Runnable action) {
    eachSecond = action;
  }

  /** Whether it has lasted so long that its rows go on as they come. */
  boolean isLive() {
    return live;
  }

  /** Whether no byte has come. */
  boolean isEmpty() {
    return empty;
  }

  /** Whether the bytes so far have no last line end. */
  boolean isInLine() {
    return inLine;
  }

  @Override
  public int read(byte[] into, int offset, int length) throws IOException {
    while (at == chunk.length) {
      if (ended) {
        return end();
      }
      if (isDue()) {
        ranNanos = System.nanoTime();
        live = true;
        try {
          eachSecond.run();
        } catch (RuntimeException e) {
          throw new Failed(e);
        }
      }
      chunk = next();
      at = 0;
    }
    int count = Math.min(length, chunk.length - at);
    System.arraycopy(chunk, at, into, offset, count);
    at += count;
    return count;
  }

  private int end() throws IOException {
    if (broken instanceof IOException failure) {
      throw failure;
    }
    if (stopped) {
      throw new Stopped();
    }
    return -1;
  }

  private boolean isDue() {
    return System.nanoTime() - ranNanos >= SECOND_NANOS;
  }

  /** Gives no bytes if none come soon. */
  private byte[] next() throws IOException {
    try {
      stopped = stop.comesWithin(0);
      byte[] next = chunks.poll(POLL_MILLIS, TimeUnit.MILLISECONDS);
      if (next == null) {
        ended = stopped;
        return new byte[0];
      }
      ended = next.length == 0;
      if (ended) {
        // Ctrl-C may have ended the writer amid a number, and reaches this process a moment later.
        stopped = stop.comesWithin(inLine ? POLL_MILLIS : 0);
      } else {
        empty = false;
        inLine = next[next.length - 1] != '\n' && next[next.length - 1] != '\r';
      }
      return next;
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
  }

  @Override
  public void close() {
    taker.interrupt();
  }
}
