package io.gridfold.sim.world;

import io.gridfold.env.Message;
import io.gridfold.env.Network;
import io.gridfold.env.NodeId;
import io.gridfold.env.Wire;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** Carries messages between hosts, late, twice or not at all. The world owns it. */
public final class SimNetwork {
  /**
   * How messages fare. Each takes a random time, so any may overtake another.
   *
   * @param late the chance that a message takes up to {@code lateNanos} instead
   */
  public record Weather(long delayNanos, double loss, double repeat, double late, long lateNanos) {
    public static final Weather CALM = new Weather(1_000_000, 0, 0, 0, 1);
    public static final Weather ROUGH = new Weather(3_000_000, 0.03, 0.03, 0.02, 800_000_000);
  }

  /** Sees each message as it is sent, and says whether it may go. */
  public interface Filter {
    boolean passes(Host from, Host to, Message message);
  }

  /** Sees each message between two hosts as it is sent, even if it is then lost. */
  public interface Spy {
    void sees(Host from, Host to, Message message);
  }

  /** Holds chosen messages up, on top of the weather. */
  public interface Delay {
    long nanos(Host from, Host to, Message message);
  }

  private final World world;
  private final Map<String, Host> byName = new HashMap<>();
  private final Map<String, Host> byAddress = new HashMap<>();
  private final List<BitSet> blocked = new ArrayList<>();
  private Spy spy = (_, _, _) -> {};
  private Weather weather = Weather.CALM;
  private Filter filter = (_, _, _) -> true;
  private Delay delay = (_, _, _) -> 0;
  private BiFunction<Host, Message, Message> wrapper = (_, message) -> message;
  private long echoNanos;
  private boolean encodes;
  private long openings;

  SimNetwork(World world) {
    this.world = world;
  }

  void attach(Host host) {
    byName.put(host.id().name(), host);
    byAddress.put(host.address(), host);
    blocked.add(new BitSet());
    openings++;
  }

  Port open(SimProcess process) {
    return new Port(process);
  }

  public void setWeather(Weather newWeather) {
    world.trace(newWeather::toString);
    weather = newWeather;
  }

  public void setFilter(Filter newFilter) {
    filter = newFilter;
  }

  /** Each message that is sent from now on comes again this much later, or not if that is 0. */
  public void setEcho(long nanos) {
    world.trace(() -> "ECHO after " + nanos / 1e9 + " s");
    echoNanos = nanos;
  }

  public void setSpy(Spy newSpy) {
    spy = newSpy;
  }

  public void setDelay(Delay newDelay) {
    delay = newDelay;
  }

  /** A host is handed what this makes of each message for it, its own included. */
  public void setWrapper(BiFunction<Host, Message, Message> newWrapper) {
    wrapper = newWrapper;
  }

  /** Passes every message through {@link Wire}, which is slower and finds what does not encode. */
  public void setEncoding(boolean on) {
    encodes = on;
  }

  /** Loses what the first hosts send to the second, on top of other partitions. */
  public void block(Collection<Host> senders, Collection<Host> receivers) {
    world.trace(() -> "BLOCK " + senders + " -> " + receivers);
    for (Host from : senders) {
      receivers.forEach(to -> blocked.get(from.index).set(to.index));
    }
  }

  /** Cuts these hosts off from all the others, both ways. */
  public void isolate(Collection<Host> side) {
    List<Host> others = world.hosts().stream().filter(host -> !side.contains(host)).toList();
    block(side, others);
    block(others, side);
  }

  /** Ends every partition. */
  public void heal() {
    world.trace(() -> "HEAL");
    blocked.forEach(BitSet::clear);
    openings++;
  }

  /** How many times a way has opened: partitions have ended, or a host has been added. */
  public long openings() {
    return openings;
  }

  /** Whether there are other hosts, and none gets what this one sends. */
  public boolean isMuted(Host host) {
    BitSet deaf = blocked.get(host.index);
    int others = blocked.size() - 1;
    return others > 0 && !deaf.get(host.index) && deaf.cardinality() == others;
  }

  private void carry(SimProcess sender, Host to, Message message) {
    Host from = sender.host;
    from.traffic().countSent(to);
    spy.sees(from, to, message);
    if (!filter.passes(from, to, message)
        || blocked.get(from.index).get(to.index)
        || world.chance(weather.loss)) {
      return;
    }
    Message copy = encodes ? Wire.decode(Wire.encode(message), message.getClass()) : message;
    long heldNanos = sender.taskNanos + delay.nanos(from, to, message);
    do {
      long most = world.chance(weather.late) ? weather.lateNanos : weather.delayNanos;
      long delayNanos = most / 10 + world.random().nextLong(most - most / 10);
      // A message in flight can reach a process that starts after it was sent.
      world.after(heldNanos + delayNanos, () -> arrive(from, to, copy));
    } while (world.chance(weather.repeat));
    if (echoNanos > 0) {
      world.after(heldNanos + echoNanos, () -> arrive(from, to, copy));
    }
  }

  private static void arrive(Host from, Host to, Message message) {
    SimProcess process = to.process;
    if (process != null) {
      to.traffic().countReceived(from);
      process.port.known.set(from.index);
      process.loop.execute(() -> process.port.receive(from, message));
    }
  }

  /** One process's end of the network. */
  final class Port implements Network {
    private final SimProcess process;
    private final BitSet known = new BitSet();
    private @Nullable Receiver receiver;

    Port(SimProcess process) {
      this.process = process;
      List<NodeId> configured = process.host.configuredPeers;
      if (configured != null) {
        configured.forEach(peer -> learn(peer, peer + ":7000"));
      }
    }

    @Override
    public void listen(Receiver newReceiver) {
      receiver = newReceiver;
    }

    @Override
    public void send(NodeId to, Message message) {
      process.step(SimProcess.Step.ANY);
      Host self = process.host;
      Host named = byName.get(to.name());
      Host target = named == null ? byAddress.get(to.name()) : named;
      if (self.equals(target)) {
        process.loop.execute(() -> receive(self, message));
      } else if (target != null
          && (named == null || self.configuredPeers == null || known.get(target.index))) {
        carry(process, target, message);
      } else {
        world.trace(() -> "no address for " + to + ", dropped " + message);
      }
    }

    @Override
    public void learn(NodeId node, String address) {
      Host host = byAddress.get(address);
      if (host != null && host.id().equals(node)) {
        known.set(host.index);
      }
    }

    private void receive(Host from, Message message) {
      if (receiver != null) {
        world.trace(() -> "<- " + from + " " + message);
        receiver.receive(from.id(), wrapper.apply(process.host, message));
      }
    }
  }
}
