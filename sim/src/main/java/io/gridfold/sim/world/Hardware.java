package io.gridfold.sim.world;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Gives a world's processes limited cores, on which work takes what it {@link Cost}s. Make it
 * before any process starts, and close it after the run. The world owns it.
 */
public final class Hardware implements AutoCloseable {
  /**
   * Host {@code i} runs on machine {@code i} modulo their number.
   *
   * @param nodeCores the cores that each node takes itself to have
   * @param small whether the nodes are {@link io.gridfold.env.Tuning#isSmall small}
   * @param rowWeight how many real rows each row stands for
   */
  public record Spec(int machines, int machineCores, int nodeCores, boolean small, int rowWeight) {}

  final Spec spec;
  final List<Coroutine> coroutines = new ArrayList<>();
  boolean startsCold;
  boolean compilesInstantly;
  long pageCacheBytes = Long.MAX_VALUE;

  private final List<Cores> machines;
  private final Map<Cost, long[]> spentNanos = new EnumMap<>(Cost.class);

  public Hardware(World world, Spec spec) {
    this.spec = spec;
    machines =
        Stream.generate(() -> new Cores(world, spec.machineCores)).limit(spec.machines).toList();
    world.hardware = this;
  }

  /** Whether processes that start from now on must launch, and compile their code. */
  public void setColdStarts(boolean cold) {
    startsCold = cold;
  }

  /**
   * While this is on, code that gets busy is compiled at once and for nothing, in place of a long
   * warm-up.
   */
  public void setInstantCompiling(boolean instant) {
    compilesInstantly = instant;
  }

  /** From now on each node's page cache holds only so much of its files, at their real size. */
  public void limitPageCache(long bytes) {
    pageCacheBytes = bytes / spec.rowWeight;
  }

  /** From now on other programs keep so many threads busy on a host's machine. */
  public void occupy(Host host, int threads) {
    for (int i = 0; i < threads; i++) {
      coresOf(host).compute(0, TimeUnit.DAYS.toNanos(1), () -> {});
    }
  }

  /** The threads of a host's process, if one runs. */
  public Optional<NodeThreads> threadsOf(Host host) {
    return Optional.ofNullable(host.process).map(process -> process.threads);
  }

  /** The CPU time that all machines have used. */
  public long usedNanos() {
    return machines.stream().mapToLong(Cores::usedNanos).sum();
  }

  /** The CPU time that each machine has used. */
  public long[] usedNanosByMachine() {
    return machines.stream().mapToLong(Cores::usedNanos).toArray();
  }

  /** The CPU time that all machines have been charged for one cost. */
  public long spentNanos(Cost cost) {
    return spentNanos.getOrDefault(cost, new long[1])[0];
  }

  void record(Cost cost, long nanos) {
    spentNanos.computeIfAbsent(cost, _ -> new long[1])[0] += nanos;
  }

  Cores coresOf(Host host) {
    return machines.get(host.index % machines.size());
  }

  @Override
  public void close() {
    coroutines.forEach(Coroutine::close);
  }
}
