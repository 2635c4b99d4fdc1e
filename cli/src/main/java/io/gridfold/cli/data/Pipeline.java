package io.gridfold.cli.data;

import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Runs a bounded number of writes at once, on threads of its own, and makes callers wait for a free
 * place. Once a write has failed, every later call throws that failure. Thread-safe.
 */
public final class Pipeline implements AutoCloseable {
  private final int width;
  private final Semaphore places;
  private final ExecutorService threads;
  private final AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();

  public Pipeline(int width) {
    this(width, width);
  }

  /** One that runs its writes in order, and takes so many before a caller must wait. */
  static Pipeline inOrder(int width) {
    return new Pipeline(width, 1);
  }

  private Pipeline(int width, int atOnce) {
    if (width < 1) {
      throw new IllegalArgumentException("at least 1 write must be in flight, not " + width);
    }
    this.width = width;
    places = new Semaphore(width, true);
    threads = Executors.newFixedThreadPool(atOnce, Thread.ofPlatform().daemon().factory());
  }

  /** Starts a write, as soon as there is a place for it. */
  public void submit(Runnable write) {
    acquire(1);
    threads.execute(() -> {
      try {
        write.run();
      } catch (RuntimeException | Error e) {
        failure.compareAndSet(null, e);
      } finally {
        places.release();
      }
    });
  }

  /** Returns once every write submitted so far has succeeded. */
  public void await() {
    acquire(width);
    places.release(width);
  }

  /** Returns once no write runs, whatever has become of them. */
  void settle() {
    places.acquireUninterruptibly(width);
    places.release(width);
  }

  /** Abandons the writes that still run. */
  @Override
  public void close() {
    threads.shutdownNow();
  }

  private void acquire(int count) {
    try {
      places.acquire(count);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("interrupted", e);
    }
    Throwable cause = failure.get();
    if (cause != null) {
      places.release(count);
      throw cause instanceof RuntimeException usual ? usual : new IllegalStateException(cause);
    }
  }
}
