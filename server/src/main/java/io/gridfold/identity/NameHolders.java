package io.gridfold.identity;

import io.gridfold.env.Message;
import io.gridfold.env.Network;
import io.gridfold.env.NodeId;
import io.gridfold.env.Pacer;
import io.gridfold.env.Tuning;
import io.gridfold.identity.Contest.Running;
import io.gridfold.identity.IdentityMessage.NameInUse;
import io.gridfold.identity.IdentityMessage.ThisIs;
import io.gridfold.identity.IdentityMessage.WhoAreYou;
import io.gridfold.ledger.Context;
import io.gridfold.ledger.map.NodeInfo;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Which process this node listens to, and talks to, under each name. When another appears, both are
 * asked for a sign of life, and the newcomer waits while the holder answers. That only keeps a
 * running node in its place: no promise rests on it. Owned by the main loop.
 */
final class NameHolders {
  private static final long ROUND_NANOS = 100 * Tuning.MILLIS;

  /** A process, and the name's newest registration when it was last weighed against the map. */
  private record Holder(long process, long incarnation) {}

  private final Context context;
  private final OwnCluster cluster;
  private final Network network;
  private final Network.Receiver receiver;
  private final Consumer<NodeId> onChange;
  private final Map<NodeId, Holder> holders = new LinkedHashMap<>();
  private final Map<NodeId, Contest> contests = new LinkedHashMap<>();
  private final Pacer asker;

  /** The receiver gets what the holders send, and {@code onChange} hears of each new holder. */
  NameHolders(
      Context context, OwnCluster cluster, Network.Receiver receiver, Consumer<NodeId> onChange) {
    this.context = context;
    this.cluster = cluster;
    this.receiver = receiver;
    this.onChange = onChange;
    network = context.env().network();
    asker = new Pacer(context.loop(), () -> ROUND_NANOS, this::ask);
  }

  /** The names that have been heard from. */
  Set<NodeId> heard() {
    return holders.keySet();
  }

  void receive(NodeId from, long process, Message message) {
    Holder holder = holders.get(from);
    if ((holder != null && holder.process == process) || admits(from, process)) {
      receiver.receive(from, process, message);
    } else {
      contests.computeIfAbsent(from, this::open).hold(process, message);
      asker.later();
    }
  }

  /** Whether a process that does not hold the name gets it with no contest. */
  private boolean admits(NodeId name, long process) {
    Holder holder = holders.get(name);
    if (context.map().node(name) instanceof NodeInfo registered
        && registered.incarnation() > (holder == null ? 0 : holder.incarnation)) {
      holder = grant(name, registered.bootNonce());
    }
    if (holder == null || holder.process == process) {
      grant(name, process);
      return true;
    }
    return false;
  }

  private Holder grant(NodeId name, long process) {
    NodeInfo registered = context.map().node(name);
    var holder = new Holder(process, registered == null ? 0 : registered.incarnation());
    Holder before = holders.put(name, holder);
    if (before == null || before.process != process) {
      network.prefer(name, process);
      onChange.accept(name);
    }
    return holder;
  }

  private Contest open(NodeId name) {
    return new Contest(context.env().random().nextLong() >>> 2);
  }

  void onAnswer(NodeId from, long process, ThisIs answer) {
    if (contests.get(from) instanceof Contest contest) {
      contest.onAnswer(process, answer);
    }
  }

  private void ask() {
    for (NodeId name : List.copyOf(contests.keySet())) {
      if (contests.get(name) instanceof Contest contest
          && holders.get(name) instanceof Holder holder) {
        List<Long> processes = contest.nextRound(holder.process);
        if (processes.size() == 1) {
          contests.remove(name);
        } else {
          var question = new WhoAreYou(contest.round(), cluster.id());
          processes.forEach(process -> network.send(name, process, question));
          decide(name, contest, holder.process);
          asker.later();
        }
      }
    }
  }

  private void decide(NodeId name, Contest contest, long holder) {
    List<Running> running =
        contest.running().stream()
            .filter(one -> cluster.accepts(name, one.answer().clusterId()))
            .toList();
    if (running.isEmpty()) {
      return;
    }
    Running best = running.getFirst();
    long winner = best.entrant().process;
    if (winner == holder) {
      running.stream()
          .filter(other -> other.entrant().process != holder && Contest.overlap(best, other))
          .forEach(other -> tell(name, best, other));
    } else if (!best.answer().waiting()
        && (contest.isSilent(holder)
            || contest.running().stream().anyMatch(one -> one.entrant().process == holder))) {
      contests.remove(name);
      grant(name, winner);
      best.entrant().held.forEach(message -> receiver.receive(name, winner, message));
    }
  }

  private void tell(NodeId name, Running holder, Running other) {
    var news = new NameInUse(name, holder.entrant().process, holder.answer(), other.answer());
    network.send(name, other.entrant().process, news);
    network.send(name, holder.entrant().process, news);
    network.send(context.self(), news);
  }
}
