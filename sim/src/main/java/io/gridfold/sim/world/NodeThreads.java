package io.gridfold.sim.world;

import static io.gridfold.env.Tuning.SECONDS;

import io.gridfold.consensus.ConsensusMessage;
import io.gridfold.env.Loop;
import io.gridfold.env.Message;
import io.gridfold.env.Work;
import io.gridfold.ledger.LedgerMessage;
import io.gridfold.runtime.CoreShare;
import io.gridfold.runtime.SharePolicy;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One process's threads on {@link Hardware}, under the real {@link SharePolicy}. The world owns it.
 */
public final class NodeThreads {
  final SimProcess process;
  final Hardware hardware;
  final Cores cores;
  final Executors executors;

  /** The thread whose task is running. */
  @Nullable SimThread running;

  private final Compiler compiler;
  private final List<SimSocketLoop> sockets;
  private final List<Runnable> afterLaunch = new ArrayList<>();
  private int launching;
  private int requests;
  private double missedPages;
  private long cacheSizedAtNanos;

  NodeThreads(SimProcess process, Hardware hardware) {
    this.process = process;
    this.hardware = hardware;
    cores = hardware.coresOf(process.host);
    Hardware.Spec spec = hardware.spec;
    Cost.Launch launch = spec.small() ? Cost.Launch.SMALL : Cost.Launch.LARGE;
    compiler = new Compiler(this, launch);
    sockets = Stream.generate(() -> new SimSocketLoop(this)).limit(spec.nodeCores()).toList();
    var loops = new SimSearchThreads(this, spec.nodeCores());
    var pools = new SharePolicy<>(loops, spec.small(), process::nanoTime, new Pools());
    pools.folding.stepped = true;
    pools.catchUp.stepped = true;
    pools.background.stepped = true;
    executors =
        new Executors(
            new OneLoop(),
            new OneLoop(),
            pools.feed,
            pools.folding,
            pools.large,
            pools.catchUp,
            pools.background,
            pools.io,
            loops);
    for (; hardware.startsCold && launching < spec.nodeCores(); launching++) {
      compute(0, launch.nanos() / spec.nodeCores(), this::onLaunchPart);
    }
  }

  /** Until it has launched, a process runs none of the node's tasks. */
  public boolean isLaunching() {
    return launching > 0;
  }

  /** Has a client loop read a request. The task is given that loop, for the reply. */
  public void onRequest(Consumer<Executor> read) {
    SimSocketLoop loop = sockets.get(requests++ % sockets.size());
    loop.execute(() -> read.accept(loop));
  }

  /** Has all code compiled, and then runs the task. The stand-in itself takes only idle cores. */
  public void warmUp(Runnable then) {
    compiler.compileAll(then);
  }

  /** Charges the running task. Code that the simulation calls from no thread is free. */
  public void spend(Cost cost, long units) {
    if (running != null && units > 0) {
      long nanos = compiler.run(cost.code, warmNanos(cost) * (double) units);
      hardware.record(cost, nanos);
      // The state machines' clock stands still within a task, so it never goes back.
      running.spend(nanos, cost.code != Cost.Code.PROTOCOLS && cost.code != Cost.Code.KERNEL);
    }
  }

  double warmNanos(Cost cost) {
    return cost.nanos(hardware.spec.rowWeight());
  }

  /** Charges for sending or receiving. */
  void spendOn(Message message) {
    spend(Cost.MESSAGE, 1);
    // A byte is priced as a row's, but the ledger has its real size.
    boolean rows = !(message instanceof LedgerMessage || message instanceof ConsensusMessage);
    spend(Cost.BYTE_SENT, message.bulkBytes() / (rows ? 1 : hardware.spec.rowWeight()));
  }

  Cost costOf(Work work) {
    return Cost.of(work, hardware.spec.small());
  }

  void awaitSync() {
    spend(Cost.SYNC, 1);
    if (running != null) {
      running.await(Math.max(Cost.SYNC_WAIT_NANOS, process.host.syncNanos));
    }
  }

  /**
   * Any page of a node's files is as likely to be cached as any other. A search fetches a part's
   * together.
   */
  long pageWaitNanos(Work work, long units) {
    long turns =
        switch (work) {
          case ROW_PROBED -> units * Cost.PAGES_A_PROBE * hardware.spec.rowWeight();
          case STORED_PART_SEARCHED -> units;
          default -> 0;
        };
    if (turns > 0 && process.world.nowNanos() - cacheSizedAtNanos > SECONDS) {
      cacheSizedAtNanos = process.world.nowNanos();
      missedPages =
          Math.max(
              0, 1 - (double) hardware.pageCacheBytes / (double) process.host.disk().usedBytes());
    }
    return (long) (missedPages * (double) (turns * Cost.PAGE_WAIT_NANOS));
  }

  /** Lets something happen once the running task has paid for what it has done so far. */
  void emit(Runnable effect) {
    if (running != null) {
      running.defer(effect);
    } else {
      effect.run();
    }
  }

  void wake(SimThread thread, Runnable then) {
    if (isLaunching()) {
      afterLaunch.add(() -> wake(thread, then));
      return;
    }
    long nanos = (long) warmNanos(Cost.WAKE_UP);
    hardware.record(Cost.WAKE_UP, nanos);
    compute(thread.nice, nanos, then);
  }

  void compute(int nice, long nanos, Runnable then) {
    cores.compute(nice, nanos, () -> process.proceed(then));
  }

  Coroutine newCoroutine() {
    hardware.coroutines.add(new Coroutine());
    return hardware.coroutines.getLast();
  }

  private void onLaunchPart() {
    if (--launching == 0) {
      afterLaunch.forEach(Runnable::run);
      afterLaunch.clear();
    }
  }

  private final class Pools implements SharePolicy.Pools<SimPool> {
    @Override
    public SimPool start(String name, int threads, int nice, @Nullable CoreShare share) {
      return new SimPool(NodeThreads.this, threads, nice, share);
    }
  }

  private final class OneLoop implements Loop {
    private final SimPool thread = new SimPool(NodeThreads.this, 1, 0, null);

    @Override
    public long nanoTime() {
      return process.nanoTime();
    }

    @Override
    public long cpuNanos() {
      return running == null ? 0 : running.cpuNanos();
    }

    @Override
    public void execute(Runnable task) {
      thread.execute(task);
    }

    @Override
    public void schedule(long delayNanos, Runnable task) {
      emit(() -> process.submit(process.trueNanos(delayNanos), () -> execute(task)));
    }
  }
}
