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
import java.util.function.Consumer;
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
  private final Map<NodeId, List<Host>> byName = new HashMap<>();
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
    byName.computeIfAbsent(host.id(), _ -> new ArrayList<>()).add(host);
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

  private void carry(SimProcess sender, Host to, long toProcess, Message message) {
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
      // A message in flight can reach a process that starts after it was sent.
      world.after(heldNanos + hopNanos(), () -> arrive(sender, to, toProcess, copy));
    } while (world.chance(weather.repeat));
    if (echoNanos > 0) {
      world.after(heldNanos + echoNanos, () -> arrive(sender, to, toProcess, copy));
    }
  }

  /** The peers that have spoken to a process see its connections close, and dial it again. */
  void close(Port ended) {
    Host host = ended.process.host;
    for (Host peer : world.hosts()) {
      if (ended.heard.get(peer.index) && peer.process instanceof SimProcess dialler) {
        world.after(hopNanos() + hopNanos(), () -> refuse(dialler, host));
      }
    }
  }

  /** Takes an attempt to connect that has come as far as a host. */
  private void refuse(SimProcess dialler, Host host) {
    int from = dialler.host.index;
    if (host.refuses && !blocked.get(from).get(host.index) && !blocked.get(host.index).get(from)) {
      world.after(hopNanos(), () -> dialler.port.onRefused(host.id()));
    }
  }

  private long hopNanos() {
    long most = world.chance(weather.late) ? weather.lateNanos : weather.delayNanos;
    return most / 10 + world.random().nextLong(most - most / 10);
  }

  /** Tells a host that a peer cannot be dialled, whether or not that is so. */
  public void reportDisconnected(Host to, Host peer) {
    if (to.process instanceof SimProcess process) {
      process.port.report(peer.id());
    }
  }

  private void arrive(SimProcess sender, Host to, long toProcess, Message message) {
    refuse(sender, to);
    Host from = sender.host;
    SimProcess process = to.process;
    if (process != null && (toProcess == Network.ANY_PROCESS || toProcess == process.port.id)) {
      to.traffic().countReceived(from);
      process.port.heard.set(from.index);
      process
          .executors
          .loop()
          .execute(() -> {
            if (process.threads != null) {
              process.threads.spendOn(message);
            }
            process.port.receive(sender, message);
          });
    }
  }

  /** One process's end of the network. */
  final class Port implements Network {
    private final SimProcess process;
    private final long id;

    /** The hosts that have spoken to it. */
    private final BitSet heard = new BitSet();

    private final Map<NodeId, String> learned = new HashMap<>();
    private final Map<NodeId, Long> preferred = new HashMap<>();
    private @Nullable Receiver receiver;
    private Consumer<NodeId> onDisconnected = _ -> {};

    Port(SimProcess process) {
      this.process = process;
      id = (((long) process.host.index << 32) + process.host.starts()) * 0x9E3779B97F4A7C15L;
    }

    @Override
    public long process() {
      return id;
    }

    @Override
    public void listen(Receiver newReceiver) {
      receiver = newReceiver;
    }

    @Override
    public void onDisconnected(Consumer<NodeId> listener) {
      onDisconnected = listener;
    }

    /** Another process of that name may take the connection. */
    private void onRefused(NodeId peer) {
      if (!(find(peer, ANY_PROCESS) instanceof Host host && host.isUp())) {
        report(peer);
      }
    }

    private void report(NodeId peer) {
      if (process.isAlive() && !peer.equals(process.host.id())) {
        process
            .executors
            .loop()
            .execute(() -> {
              world.trace(() -> "DISCONNECTED from " + peer);
              onDisconnected.accept(peer);
            });
      }
    }

    @Override
    public void send(NodeId to, Message message) {
      send(to, ANY_PROCESS, message);
    }

    @Override
    public void send(NodeId to, long toProcess, Message message) {
      process.step(SimProcess.Step.ANY);
      if (to.equals(process.host.id())) {
        process.executors.loop().execute(() -> receive(process, message));
      } else if (find(to, toProcess) instanceof Host target) {
        send(target, toProcess, message);
      } else {
        world.trace(() -> "no address for " + to + ", dropped " + message);
      }
    }

    private void send(Host to, long toProcess, Message message) {
      if (process.threads instanceof NodeThreads threads) {
        threads.spendOn(message);
        threads.emit(() -> carry(process, to, toProcess, message));
      } else {
        carry(process, to, toProcess, message);
      }
    }

    /** Of the hosts with the name that it can dial: the wanted process's, or else one that runs. */
    private @Nullable Host find(NodeId to, long toProcess) {
      long wanted = toProcess == ANY_PROCESS ? preferred.getOrDefault(to, 0L) : toProcess;
      Host found = byAddress.get(to.name());
      for (Host host : byName.getOrDefault(to, List.of())) {
        if (canDial(host)) {
          if (host.process != null && host.process.port.id == wanted) {
            return host;
          }
          found = found == null || !found.isUp() ? host : found;
        }
      }
      return found;
    }

    private boolean canDial(Host host) {
      List<String> configured = process.host.configuredPeers;
      return configured == null
          || heard.get(host.index)
          || configured.contains(host.address())
          || host.address().equals(learned.get(host.id()));
    }

    @Override
    public void prefer(NodeId node, long itsProcess) {
      preferred.put(node, itsProcess);
    }

    @Override
    public void learn(NodeId node, String address) {
      learned.put(node, address);
    }

    private void receive(SimProcess sender, Message message) {
      if (receiver != null) {
        world.trace(() -> "<- " + sender.host + " " + message);
        receiver.receive(sender.host.id(), sender.port.id, wrapper.apply(process.host, message));
      }
    }
  }
}
