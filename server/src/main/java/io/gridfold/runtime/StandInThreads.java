package io.gridfold.runtime;

import io.netty.util.concurrent.EventExecutorGroup;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * The threads of the nodes on which a process warms up, beside its real node. A thread that one of
 * them starts is one of them. They run at the lowest of a node's priorities, log nothing, and end
 * together. A failure among them does not stop the process. Any thread may call.
 */
public final class StandInThreads extends ThreadGroup implements AutoCloseable {
  /** They are many, and must leave the cores to a real node that is catching up. */
  private static final int NICE = SharePolicy.LAST_NICE + SharePolicy.NICE;

  private static final Duration LONGEST_END = Duration.ofSeconds(3);

  private final Queue<EventExecutorGroup> loops = new ConcurrentLinkedQueue<>();
  private final CompletableFuture<Void> failure = new CompletableFuture<>();
  private final PrintStream log = System.err;
  private volatile boolean closed;

  public StandInThreads() {
    super("stand-in");
    // The JDK starts its one timer at the first use, and that must not be among these.
    var _ = new CompletableFuture<Void>().orTimeout(0, TimeUnit.SECONDS);
    System.setErr(new PrintStream(new OthersOnly(log), true, log.charset()));
  }

  /** Whether the caller is a stand-in's thread. If so, that stand-in has now failed. */
  static boolean absorbs(Throwable failure) {
    if (Thread.currentThread().getThreadGroup() instanceof StandInThreads own) {
      own.failure.completeExceptionally(failure);
      return true;
    }
    return false;
  }

  /** An interrupt does not end an event loop, so each is shown here by the thread that makes it. */
  static void adopt(EventExecutorGroup loop) {
    if (Thread.currentThread().getThreadGroup() instanceof StandInThreads own) {
      own.loops.add(loop);
      if (own.closed) {
        own.stop();
      }
    }
  }

  /** Runs a task on a new one of these threads. It must end when it is interrupted. */
  public void start(String name, Callable<?> task) {
    Runnable work =
        () -> {
          try {
            Nice.set(NICE);
            task.call();
          } catch (Exception e) {
            failure.completeExceptionally(e);
          }
        };
    Thread.ofPlatform().group(this).name(name).daemon().start(work);
  }

  /** Throws the first failure of any of these threads, in a {@code CompletionException}. */
  public void check() {
    failure.getNow(null);
  }

  @Override
  public void uncaughtException(Thread thread, Throwable thrown) {
    failure.completeExceptionally(thrown);
  }

  private void stop() {
    while (loops.poll() instanceof EventExecutorGroup loop) {
      var _ = loop.shutdownGracefully(0, 0, TimeUnit.SECONDS);
    }
    interrupt();
  }

  /** Ends the threads, and closes their sockets. It does not wait for one that a disk holds up. */
  @Override
  public void close() {
    closed = true;
    long endNanos = System.nanoTime() + LONGEST_END.toNanos();
    while (activeCount() > 0 && System.nanoTime() - endNanos < 0) {
      stop();
      LockSupport.parkNanos(Duration.ofMillis(10).toNanos());
    }
    if (activeCount() == 0) {
      System.setErr(log);
    }
  }

  private final class OthersOnly extends FilterOutputStream {
    OthersOnly(OutputStream out) {
      super(out);
    }

    @Override
    public void write(byte[] bytes, int from, int length) throws IOException {
      if (!parentOf(Thread.currentThread().getThreadGroup())) {
        out.write(bytes, from, length);
      }
    }
  }
}
