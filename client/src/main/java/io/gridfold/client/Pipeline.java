package io.gridfold.client;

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
    if (width < 1) {
      throw new IllegalArgumentException("at least 1 write must be in flight, not " + width);
    }
    this.width = width;
    places = new Semaphore(width, true);
    threads = Executors.newFixedThreadPool(width, Pipeline::daemon);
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

  /** Abandons the writes that still run. */
  @Override
  public void close() {
    threads.shutdownNow();
  }

  void throwIfFailed() {
    Throwable cause = failure.get();
    if (cause != null) {
      // A new exception each time, since try-with-resources cannot suppress one with itself.
      int status = cause instanceof GridfoldException refusal ? refusal.status() : 0;
      throw new GridfoldException(status, String.valueOf(cause.getMessage()), cause);
    }
  }

  private void acquire(int count) {
    try {
      places.acquire(count);
    } catch (InterruptedException e) {
      throw GridfoldException.interrupted(e);
    }
    if (failure.get() != null) {
      places.release(count);
      throwIfFailed();
    }
  }

  static Thread daemon(Runnable task) {
    var thread = new Thread(task, "gridfold-client");
    thread.setDaemon(true);
    return thread;
  }
}
