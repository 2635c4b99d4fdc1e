package io.gridfold.sim.world;

import io.gridfold.env.Env;
import io.gridfold.env.NodeId;
import io.gridfold.env.Voucher;
import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One node's name, disk, voucher and wall clock, and its process if one runs. The world owns it.
 */
public final class Host {
  final World world;
  final int index;
  private final String label;
  private final NodeId id;
  private final SimDisk disk;
  private final Traffic traffic = new Traffic();
  private Runnable onStop = () -> {};
  private long starts;
  private long pauses;

  @Nullable SimProcess process;
  @Nullable List<String> configuredPeers;

  /** Whether its process has ended while its machine runs, so that dialling it fails at once. */
  boolean refuses;

  long wallSkewMillis;
  double clockRate = 1;
  boolean hasHungCall;
  boolean syncsTakeTurns;
  double stallChance;
  long stallNanos = 1;
  long syncNanos;

  /** What the threads' CPU clocks show, unless the cores are limited. */
  long cpuNanos;

  Voucher voucher = Voucher.onHeap();

  Host(World world, int index, String label, NodeId id) {
    this.world = world;
    this.index = index;
    this.label = label;
    this.id = id;
    this.disk = new SimDisk(world, label);
  }

  public NodeId id() {
    return id;
  }

  /** The {@code host:port} that reaches this host. */
  public String address() {
    return addressOf(new NodeId(label));
  }

  /** The address of the host that has this name as its label. */
  public static String addressOf(NodeId node) {
    return node + ":7000";
  }

  public SimDisk disk() {
    return disk;
  }

  public Traffic traffic() {
    return traffic;
  }

  /** From the next start, only these peers' addresses are known at first. By default all are. */
  public void configurePeers(Collection<String> addresses) {
    configuredPeers = List.copyOf(addresses);
  }

  /** Starts a process, and runs its {@code main} at once, on none of its executors. */
  public void start(Consumer<Env> main) {
    if (process != null) {
      throw new IllegalStateException(id + " is already running");
    }
    world.trace(() -> "START " + label);
    starts++;
    refuses = false;
    var started = new SimProcess(this);
    process = started;
    started.run(() -> main.accept(started.env()));
  }

  /** Runs a task in the process, if there is one, at once and on none of its executors. */
  public void run(Runnable task) {
    if (process != null) {
      process.run(task);
    }
  }

  /** How many files the process holds open for writing. */
  public int openFiles() {
    return process == null ? 0 : process.openFiles;
  }

  /** How many times a process has been paused. */
  public long pauses() {
    return pauses;
  }

  /** How many processes have been started, so also a name for the newest. */
  public long starts() {
    return starts;
  }

  /** Whether a process exists, paused or not. */
  public boolean isUp() {
    return process != null;
  }

  public boolean isPaused() {
    return process != null && process.isPaused();
  }

  /** Is told, in an event of its own, each time a process ends for any reason. */
  public void onStop(Runnable listener) {
    onStop = listener;
  }

  /**
   * Like kill -9: the process ends, its connections close, and its voucher and unsynced writes stay
   * in memory.
   */
  public void crash() {
    if (process != null) {
      world.trace(() -> "CRASH " + label);
      world.network().close(process.port);
      process = null;
      refuses = true;
      world.after(0, onStop);
    }
  }

  /**
   * Ends the process if there is one, and erases the voucher. The disk loses nothing. No peer sees
   * a connection close.
   */
  public void reboot() {
    crash();
    refuses = false;
    world.trace(() -> "REBOOT " + label);
    voucher = Voucher.onHeap();
  }

  /** Crashes or reboots. */
  public void stop(boolean reboots) {
    if (reboots) {
      reboot();
    } else {
      crash();
    }
  }

  /** Reboots, and loses or tears what was not synced. */
  public void losePower() {
    reboot();
    disk.losePower();
  }

  /**
   * Ends the process in the middle of a task, just before its nth disk call or send from now. The
   * call throws an error. What the task does after that reaches neither disk nor network.
   */
  public void crashAtStep(int steps, boolean losePower) {
    if (process != null) {
      process.arm(steps, SimProcess.Step.ANY, losePower ? this::losePower : this::crash);
    }
  }

  /** Like {@link #crashAtStep}, counting only disk calls. */
  public void crashAtDiskCall(int calls, boolean losePower) {
    if (process != null) {
      process.arm(calls, SimProcess.Step.DISK, losePower ? this::losePower : this::crash);
    }
  }

  /** Like {@link #crashAtStep}, counting only syncs of files and folders, with no power loss. */
  public void crashBeforeSync(int syncs) {
    if (process != null) {
      process.arm(syncs, SimProcess.Step.SYNC, this::crash);
    }
  }

  /** Withdraws a crash that has been set for a later step. */
  public void disarm() {
    crashAtStep(0, false);
  }

  /** Like SIGSTOP: tasks, timers and messages wait, and the clocks go on. */
  public void pause() {
    if (process != null) {
      world.trace(() -> "PAUSE " + label);
      pauses++;
      process.pause();
    }
  }

  public void resume() {
    if (process != null && process.isPaused()) {
      world.trace(() -> "RESUME " + label);
      process.resume();
    }
  }

  /** Turns so much of a pause into a machine's suspension, which the monotonic clock leaves out. */
  public void hideFromMonotonicClock(long pausedNanos) {
    if (process != null && process.isPaused()) {
      process.setClockBack(pausedNanos);
    }
  }

  /** Makes the wall clock jump to this far ahead of the true time. */
  public void skewWallClock(long millis) {
    world.trace(() -> "SKEW " + label + " by " + millis + " ms");
    wallSkewMillis = millis;
    world.clockSetAtNanos.put(this, world.nowNanos());
    world.hadWrongClocks = true;
    world.largestSkewMillis = Math.max(world.largestSkewMillis, millis);
  }

  /** From the next start, the monotonic clock runs at this multiple of the true rate. */
  public void setClockRate(double rate) {
    clockRate = rate;
    world.hadWrongClocks = true;
  }

  /** Holds each task back, with this chance, by up to this long; on loops by a tenth of it. */
  public void setStalls(double chance, long maxNanos) {
    stallChance = chance;
    stallNanos = Math.max(1, maxNanos);
  }

  /** Until this process ends, its pool for large reads runs nothing, as when a disk hangs. */
  public void hangHeavyPool() {
    if (process != null) {
      process.heavyPoolHangs = true;
    }
  }

  /** Other tasks' slow syncs may come between those of one task. That is the milder disk. */
  public void letSyncsTakeTurns() {
    syncsTakeTurns = true;
  }

  /** From now on its disk shows a call that never returns, and serves all others. */
  public void hangOneDiskCall() {
    hasHungCall = true;
  }

  /** Makes each sync take this long, one after another. The thread that asks for it waits. */
  public void setSyncNanos(long nanos) {
    syncNanos = nanos;
  }

  /**
   * Makes the running task take fake time, if it is on one of this host's pools: its clock jumps,
   * and what it sends or hands on from now on leaves once the work is done. All of a host's work
   * shares one core.
   */
  public void charge(long nanos) {
    if (process != null) {
      process.charge(nanos);
    }
  }

  /** Gives that core work that belongs to no task, and says how long it is until that is done. */
  public long queueWork(long nanos) {
    return process == null ? 0 : process.queueWork(nanos);
  }

  @Override
  public String toString() {
    return label;
  }
}
