package io.gridfold.runtime;

import io.gridfold.env.Loop;
import io.gridfold.runtime.transport.PeerThreads;
import io.netty.channel.EventLoop;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.RejectedExecutionHandlers;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;

/** A {@link Loop} on a Netty event loop, whose thread can also serve sockets. */
final class NettyLoop implements Loop, PeerThreads.SocketLoop {
  /** How long tasks may run before the sockets get a turn. Netty's default is a second. */
  private static final long TASK_TURN_MILLIS = 1;

  private final EventLoop events;
  private final UnaryOperator<Runnable> wrapper;

  NettyLoop(String name) {
    this(name, UnaryOperator.identity());
  }

  /** Each task goes through {@code wrapper}, which may catch what would stop the process. */
  NettyLoop(String name, UnaryOperator<Runnable> wrapper) {
    this.wrapper = wrapper;
    events =
        new SingleThreadIoEventLoop(
            null,
            new DefaultThreadFactory(name, true),
            EpollIoHandler.newFactory(),
            Integer.MAX_VALUE,
            RejectedExecutionHandlers.reject(),
            TASK_TURN_MILLIS);
    // A thread inherits the priority of the one that starts it, so it starts here.
    events.execute(() -> {});
  }

  @Override
  public EventLoop events() {
    return events;
  }

  /** Waits for the thread to end. Timers and later tasks are dropped. */
  void close() {
    var _ = events.shutdownGracefully(0, 0, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  @Override
  public long nanoTime() {
    return System.nanoTime();
  }

  @Override
  public void execute(Runnable task) {
    try {
      events.execute(Fatal.guard(wrapper.apply(task)));
    } catch (RejectedExecutionException _) {
      // It is closed, since its queue has no bound.
    }
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    try {
      var _ = events.schedule(Fatal.guard(wrapper.apply(task)), delayNanos, TimeUnit.NANOSECONDS);
    } catch (RejectedExecutionException _) {
      // It is closed.
    }
  }
}
