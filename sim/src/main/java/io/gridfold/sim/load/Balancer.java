package io.gridfold.sim.load;

import static io.gridfold.env.Tuning.SECONDS;

import io.gridfold.sim.cluster.Member;
import io.gridfold.sim.world.World;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Sends requests as the load benchmark does: to the nodes in turn, over a limited number of
 * connections, passing over a node that has just been silent or has been taken away. The world owns
 * it.
 */
final class Balancer {
  private static final long SHUN_NANOS = SECONDS;
  private static final long CONNECTION_WAIT_NANOS = 10 * SECONDS;
  private static final int WRITE_CONNECTIONS = 512;
  private static final int QUERY_CONNECTIONS = 8_192;

  /** Hears how an attempt ended, and whether its node was free of faults all the while. */
  interface Listener {
    void ended(Reply reply, boolean onSoundNode);
  }

  private final World world;
  private final List<Target> targets;
  private int turn;

  Balancer(World world, List<Member> nodes, Size size) {
    this.world = world;
    targets = nodes.stream().map(node -> new Target(node, size)).toList();
  }

  void write(
      boolean late,
      long timeoutNanos,
      BiConsumer<Member, Consumer<Reply>> call,
      Listener listener) {
    Target target = pick();
    new Attempt(target, late ? target.lateWrites : target.writes, timeoutNanos, call, listener)
        .start();
  }

  void query(long timeoutNanos, BiConsumer<Member, Consumer<Reply>> call, Listener listener) {
    Target target = pick();
    new Attempt(target, target.queries, timeoutNanos, call, listener).start();
  }

  /** Its open requests fail at once, and it gets no more. */
  void takeAway(Member node) {
    Target target = of(node);
    target.awayUntilNanos = Long.MAX_VALUE;
    for (Connections connections : List.of(target.writes, target.lateWrites, target.queries)) {
      List.copyOf(connections.waiting).forEach(attempt -> attempt.end(Reply.SILENT));
      List.copyOf(connections.open).forEach(attempt -> attempt.end(Reply.SILENT));
    }
  }

  void bringBack(Member node) {
    of(node).awayUntilNanos = world.nowNanos();
  }

  private Target of(Member node) {
    return targets.stream().filter(target -> target.node.equals(node)).findAny().orElseThrow();
  }

  private Target pick() {
    Target fallback = targets.getFirst();
    for (int tries = 0; tries <= targets.size(); tries++) {
      Target target = targets.get(turn++ % targets.size());
      if (target.awayUntilNanos <= world.nowNanos()) {
        if (target.shunnedUntilNanos <= world.nowNanos()) {
          return target;
        }
        fallback = target;
      }
    }
    return fallback;
  }

  private static final class Target {
    final Member node;
    final Connections writes;

    /** Another sender has these, so its writes reach the node whatever the live ones do. */
    final Connections lateWrites;

    final Connections queries = new Connections(QUERY_CONNECTIONS);
    long shunnedUntilNanos;
    long awayUntilNanos;

    Target(Member node, Size size) {
      this.node = node;
      lateWrites = new Connections(WRITE_CONNECTIONS / size.writeWeight());
      writes = new Connections(WRITE_CONNECTIONS / size.writeWeight());
    }
  }

  private static final class Connections {
    final SequencedSet<Attempt> waiting = new LinkedHashSet<>();
    final SequencedSet<Attempt> open = new LinkedHashSet<>();
    private final int most;

    Connections(int most) {
      this.most = most;
    }

    void sendWhatFits() {
      while (open.size() < most && !waiting.isEmpty()) {
        Attempt attempt = waiting.removeFirst();
        open.add(attempt);
        attempt.send();
      }
    }
  }

  private final class Attempt {
    private final Target target;
    private final BiConsumer<Member, Consumer<Reply>> call;
    private final Connections connections;
    private final long timeoutNanos;
    private final Listener listener;
    private final long startedAtNanos = world.nowNanos();

    Attempt(
        Target target,
        Connections connections,
        long timeoutNanos,
        BiConsumer<Member, Consumer<Reply>> call,
        Listener listener) {
      this.target = target;
      this.connections = connections;
      this.timeoutNanos = timeoutNanos;
      this.call = call;
      this.listener = listener;
    }

    void start() {
      connections.waiting.add(this);
      connections.sendWhatFits();
      if (connections.waiting.contains(this)) {
        world.after(
            CONNECTION_WAIT_NANOS,
            () -> {
              if (connections.waiting.contains(this)) {
                end(Reply.SILENT);
              }
            });
      }
    }

    void send() {
      world.after(timeoutNanos, () -> end(Reply.SILENT));
      call.accept(target.node, this::end);
    }

    void end(Reply reply) {
      if (connections.open.remove(this) || connections.waiting.remove(this)) {
        if (reply == Reply.SILENT) {
          target.shunnedUntilNanos = world.nowNanos() + SHUN_NANOS;
        }
        connections.sendWhatFits();
        listener.ended(reply, target.awayUntilNanos <= startedAtNanos);
      }
    }
  }
}
