package io.gridfold.sim.fault;

import static io.gridfold.env.Tuning.MILLIS;

import io.gridfold.env.Message;
import io.gridfold.node.Node;
import io.gridfold.sim.world.Host;
import io.gridfold.sim.world.World;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * Faults that wait for one kind of message. Every kind is as likely, so the short steps of a
 * hand-over or an election are hit far more often than by the clock. The world owns it.
 */
final class Ambush {
  private static final List<Class<? extends Message>> KINDS =
      Node.messageTypes().stream().sorted(Comparator.comparing(Class::getName)).toList();

  private record Trap(Class<?> kind, BiConsumer<Host, Host> spring) {}

  private record Slow(List<Host> hosts, List<Class<? extends Message>> kinds, long mostNanos) {}

  private final World world;
  private final List<Slow> slowed = new ArrayList<>();
  private final List<Trap> traps = new ArrayList<>();
  private final List<Class<?>> lost = new ArrayList<>();

  Ambush(World world) {
    this.world = world;
    world.network().setFilter(this::passes);
    world.network().setDelay(this::delayNanos);
  }

  /** Gives the sender and the receiver of the next message of some kind, just after it is sent. */
  void await(BiConsumer<Host, Host> spring) {
    traps.add(new Trap(world.pick(KINDS), spring));
  }

  /** Loses every message of some kind for a while. */
  void lose(long nanos) {
    Class<?> kind = world.pick(KINDS);
    world.trace(() -> "LOSE every " + kind.getSimpleName() + " for " + nanos / 1e9 + " s");
    lost.add(kind);
    world.after(nanos, () -> lost.remove(kind));
  }

  /** For a while, a quarter of the kinds reach these hosts late, so that the rest overtake them. */
  void delay(List<Host> hosts, long nanos) {
    var slow =
        new Slow(
            hosts,
            KINDS.stream().filter(_ -> world.chance(0.25)).toList(),
            world.pick(List.of(20L, 200L, 1_000L)) * MILLIS);
    world.trace(() -> "DELAY " + slow + " for " + nanos / 1e9 + " s");
    slowed.add(slow);
    world.after(nanos, () -> slowed.remove(slow));
  }

  private long delayNanos(Host from, Host to, Message message) {
    return slowed.stream()
        .filter(slow -> slow.hosts.contains(to) && slow.kinds.contains(message.getClass()))
        .mapToLong(slow -> world.random().nextLong(slow.mostNanos))
        .sum();
  }

  void stop() {
    slowed.clear();
    traps.clear();
    lost.clear();
  }

  private boolean passes(Host from, Host to, Message message) {
    for (int i = 0; i < traps.size(); i++) {
      if (traps.get(i).kind.equals(message.getClass())) {
        Trap trap = traps.remove(i);
        world.trace(() -> "AMBUSH at " + message);
        world.after(0, () -> trap.spring.accept(from, to));
        break;
      }
    }
    return !lost.contains(message.getClass());
  }
}
