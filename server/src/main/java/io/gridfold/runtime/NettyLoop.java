package io.gridfold.runtime;

import io.gridfold.env.FaultLog;
import io.gridfold.env.Loop;
import io.gridfold.runtime.transport.PeerThreads;
import io.netty.channel.EventLoop;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.RejectedExecutionHandlers;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/** A {@link Loop} on a Netty event loop, whose thread can also serve sockets. */
final class NettyLoop implements Loop, PeerThreads.SocketLoop {
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  /** How long tasks may run before the sockets get a turn. Netty's default is a second. */
  private static final long TASK_TURN_MILLIS = 1;

  private final EventLoop events;
  private final long startedAtNanos = System.nanoTime();

  NettyLoop(String name) {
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
    StandInThreads.adopt(events);
  }

  @Override
  public EventLoop events() {
    return events;
  }

  @Override
  public void onReadFailed(RuntimeException failure) {
    FaultLog.log(failure, nanoTime());
  }

  @Override
  public long cpuNanos() {
    return THREADS.getCurrentThreadCpuTime();
  }

  @Override
  public long nanoTime() {
    return System.nanoTime();
  }

  @Override
  public void execute(Runnable task) {
    events.execute(Fatal.guard(task));
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    var _ = events.schedule(Fatal.guard(task), delayNanos, TimeUnit.NANOSECONDS);
  }

  @Override
  public BooleanSupplier scheduleUnlessCalledOff(long delayNanos, Runnable task) {
    var timer = events.schedule(Fatal.guard(task), delayNanos, TimeUnit.NANOSECONDS);
    return () -> timer.cancel(false);
  }

  /** Periods count from the loop's own start, or all the nodes of a machine would wake at once. */
  @Override
  public void scheduleNext(long periodNanos, Runnable task) {
    schedule(nanosUntilNext(periodNanos), task);
  }

  long nanosUntilNext(long periodNanos) {
    long leftNanos = periodNanos - (nanoTime() - startedAtNanos) % periodNanos;
    return 2 * leftNanos < periodNanos ? leftNanos + periodNanos : leftNanos;
  }
}
