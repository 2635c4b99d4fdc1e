package io.gridfold.sim.world;

import io.gridfold.env.NodeId;
import io.gridfold.reading.Buckets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.ToLongBiFunction;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Fake time, and the hosts that live in it. The thread that runs it owns it and all that it holds,
 * and the seed decides everything that happens.
 *
 * <pre>{@code
 * var world = new World(seed);
 * Host a = world.addHost("a");
 * a.start(env -> new Program(env));
 * world.after(SECONDS, a::losePower);
 * world.runFor(5 * SECONDS);
 * }</pre>
 */
public final class World {
  /** The true wall-clock time at which every world begins: 2027-01-01T00:00:00Z. */
  public static final long EPOCH_MILLIS = 1_798_761_600_000L;

  private static final ThreadLocal<@Nullable World> RUNNING = new InheritableThreadLocal<>();

  private record Event(long atNanos, long order, Runnable action) implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      return atNanos == other.atNanos
          ? Long.compare(order, other.order)
          : Long.compare(atNanos, other.atNanos);
    }
  }

  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private final List<Host> hosts = new ArrayList<>();
  private final long seed;
  private final SplittableRandom random;
  private final SimNetwork network;
  private final SimMeters meters = new SimMeters();
  private long nowNanos;
  private long scheduled;
  private long fingerprint;
  private @Nullable Consumer<String> trace;
  private @Nullable AssertionError failure;

  /** The host whose task is running. */
  @Nullable Host active;

  @Nullable Hardware hardware;

  private ToLongBiFunction<Host, Buckets> searchCost = (_, _) -> 0;

  /** A read that throws fails the run, as any task does, unless a test expects it. */
  Consumer<RuntimeException> onReadFailed =
      thrown -> {
        throw thrown;
      };

  long largestSkewMillis;
  boolean hadWrongClocks;
  final Map<Host, Long> clockSetAtNanos = new HashMap<>();

  public World(long seed) {
    this.seed = seed;
    random = new SplittableRandom(seed);
    network = new SimNetwork(this);
  }

  /** From now on nodes outlive such failures, as real ones do. */
  public void expectFailedReads(Consumer<RuntimeException> listener) {
    onReadFailed = listener;
  }

  /** The world that this thread is running, if any. */
  public static @Nullable World running() {
    return RUNNING.get();
  }

  /** Adds a host with an empty disk and no process. */
  public Host addHost(String name) {
    return addHost(name, new NodeId(name));
  }

  /** Adds a host, at an address made from its label, whose node may have another's name. */
  public Host addHost(String label, NodeId node) {
    var host = new Host(this, hosts.size(), label, node);
    hosts.add(host);
    network.attach(host);
    return host;
  }

  public long seed() {
    return seed;
  }

  public List<Host> hosts() {
    return Collections.unmodifiableList(hosts);
  }

  public SimNetwork network() {
    return network;
  }

  /** What a host's search of some buckets costs from now on. */
  public void setSearchCost(ToLongBiFunction<Host, Buckets> nanos) {
    searchCost = nanos;
  }

  public ToLongBiFunction<Host, Buckets> searchCost() {
    return searchCost;
  }

  /** Whether its processes run on {@link Hardware}. */
  public boolean hasLimitedCores() {
    return hardware != null;
  }

  public SimMeters meters() {
    return meters;
  }

  public RandomGenerator random() {
    return random;
  }

  public boolean chance(double probability) {
    return probability > 0 && random.nextDouble() < probability;
  }

  public <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  public long nowNanos() {
    return nowNanos;
  }

  /** The true wall-clock time. */
  public long nowMillis() {
    return EPOCH_MILLIS + nowNanos / 1_000_000;
  }

  /** No host's wall clock has shown a later time than this. */
  public long latestClockMillis() {
    return nowMillis() + largestSkewMillis;
  }

  /** How many of these nodes have a wrong wall clock, or had theirs set within so long. */
  public long skewedClocks(Set<NodeId> among, long withinNanos) {
    return clockSetAtNanos.entrySet().stream()
        .filter(set -> set.getKey().wallSkewMillis != 0 || nowNanos - set.getValue() < withinNanos)
        .map(set -> set.getKey().id())
        .distinct()
        .filter(among::contains)
        .count();
  }

  public boolean hadWrongClocks() {
    return hadWrongClocks;
  }

  /** Runs an action outside any host. */
  public void after(long delayNanos, Runnable action) {
    events.add(new Event(nowNanos + delayNanos, scheduled++, action));
  }

  public void runFor(long nanos) {
    runUntil(() -> false, nanos);
  }

  /** Runs until the condition holds, and says whether it did before the time ran out. */
  public boolean runUntil(BooleanSupplier condition, long limitNanos) {
    long endNanos = nowNanos + limitNanos;
    RUNNING.set(this);
    try {
      while (failure == null && !condition.getAsBoolean()) {
        Event next = events.peek();
        if (next == null || next.atNanos > endNanos) {
          nowNanos = endNanos;
          return false;
        }
        events.remove();
        nowNanos = next.atNanos;
        fingerprint = fingerprint * 0x9E3779B97F4A7C15L + (nowNanos ^ next.order);
        next.action.run();
      }
      if (failure != null) {
        throw failure;
      }
      return true;
    } finally {
      RUNNING.remove();
    }
  }

  /** Ends the run after this event. Unlike a throw, it cannot be swallowed by a future. */
  public void fail(AssertionError error) {
    if (failure == null) {
      failure = error;
    }
  }

  /** A hash of when each event ran, which is equal for equal runs. */
  public long fingerprint() {
    return fingerprint;
  }

  public long eventCount() {
    return scheduled;
  }

  /** Sends faults, messages and logs here, a line each. Tracing does not change a run. */
  public void traceTo(Consumer<String> lines) {
    trace = lines;
  }

  public boolean isTracing() {
    return trace != null;
  }

  /** Adds a line to the trace, stamped with the fake time and the running host. */
  public void trace(Supplier<String> line) {
    if (trace != null) {
      Object who = active == null ? "-" : active;
      trace.accept(String.format(Locale.ROOT, "%10.6f %-4s %s", nowNanos / 1e9, who, line.get()));
    }
  }
}
