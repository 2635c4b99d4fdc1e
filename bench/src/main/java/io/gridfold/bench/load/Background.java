package io.gridfold.bench.load;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicReference;

/** A job on a thread of its own, until it is stopped. Stopping throws what the job threw. */
public final class Background {
  /** Work that ends when its thread is interrupted. */
  public interface Job {
    void run() throws Exception;
  }

  private final AtomicReference<Exception> failure = new AtomicReference<>();
  private final Thread thread;
  private volatile boolean stopping;

  public Background(String name, Job job) {
    thread = Thread.ofPlatform().name(name).daemon().start(() -> run(job));
  }

  private void run(Job job) {
    try {
      job.run();
    } catch (Exception e) {
      if (!stopping) {
        failure.set(e);
      }
    }
  }

  public void stop() throws InterruptedException {
    stopping = true;
    thread.interrupt();
    thread.join();
    throwIfFailed();
  }

  public boolean awaitEnd(Duration patience) throws InterruptedException {
    return thread.join(patience);
  }

  public void throwIfFailed() {
    Exception cause = failure.get();
    if (cause != null) {
      throw new IllegalStateException(thread.getName() + " failed: " + cause.getMessage(), cause);
    }
  }
}
