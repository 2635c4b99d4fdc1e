package io.gridfold.identity;

import io.gridfold.consensus.Consensus;
import io.gridfold.env.NodeId;
import io.gridfold.env.Tuning;
import io.gridfold.identity.IdentityMessage.AskCluster;
import io.gridfold.identity.IdentityMessage.TellCluster;
import io.gridfold.ledger.Context;
import io.gridfold.ledger.map.NodeInfo;
import io.gridfold.peer.Peers;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Finds out which nodes a lone founder's seeds lead to, and says what its growth waits for. The
 * ledger grows with those nodes and no others, since only the options outlast an old folder: they
 * tell the founder whom to ask before it believes that it is still alone. Owned by the main loop.
 */
final class Growth {
  private static final long ASK_NANOS = 200 * Tuning.MILLIS;

  private final Context context;
  private final List<String> seeds;
  private final boolean staysAlone;
  private final Notices notices;
  private final Consensus consensus;
  private final Map<String, NodeId> names = new HashMap<>();
  private final Set<String> silent;
  private @Nullable List<NodeId> told;

  Growth(
      Context context,
      Contacts contacts,
      boolean staysAlone,
      Notices notices,
      Consensus consensus) {
    this.context = context;
    this.staysAlone = staysAlone;
    this.notices = notices;
    this.consensus = consensus;
    seeds = contacts.seeds();
    silent = new TreeSet<>(seeds);
  }

  void start() {
    if (seeds.isEmpty()) {
      consensus.setSeeds(List.of());
    } else {
      ask();
    }
  }

  private void ask() {
    if (context.view().isRegistered() && !isAlone()) {
      return;
    }
    for (String seed : isAlone() ? seeds : List.<String>of()) {
      context
          .peers()
          .call(
              new NodeId(seed),
              AskCluster::new,
              TellCluster.class,
              Tuning.SECONDS,
              Peers.GiveUp.AT_TIMEOUT,
              answer -> onAnswer(seed, answer));
    }
    context.loop().schedule(ASK_NANOS, this::ask);
  }

  private void onAnswer(String seed, @Nullable TellCluster answer) {
    if (answer == null) {
      silent.add(seed);
      if (isAlone()) {
        notices.raise(
            "The ledger grows once every seed of %s runs, and %s does not answer. Start it, or take it out of --seed."
                .formatted(context.self(), seed));
      }
      return;
    }
    silent.remove(seed);
    names.put(seed, answer.node());
    if (silent.isEmpty()) {
      List<NodeId> others =
          seeds.stream()
              .map(names::get)
              .filter(node -> !context.self().equals(node))
              .distinct()
              .toList();
      if (!others.equals(told)) {
        told = others;
        consensus.setSeeds(others);
      }
    }
  }

  /** Takes news that another node asks to be registered. */
  void onJoin(NodeInfo joiner) {
    if (isAlone() && seeds.isEmpty()) {
      notices.raise(
          "Node %s waits to join: %s."
              .formatted(
                  joiner.id(),
                  staysAlone
                      ? context.self() + " has run with stay-alone, and so takes in no node, ever"
                      : advice(context.self(), joiner.address())));
    }
  }

  /**
   * What an operator must do before this node is registered, or null if growth is not the cause.
   */
  @Nullable String obstacle(String ownAddress) {
    List<NodeId> voters = context.map().header().voters().current();
    if (!isAlone()) {
      return voters.size() == 1 && !voters.contains(context.self())
          ? advice(voters.getFirst(), ownAddress)
          : null;
    }
    if (!seeds.isEmpty()) {
      return ("this node's folder shows it as the ledger's only member, and it waits for its seeds"
              + " %s to confirm that. Start them. If they run, put this node's newer folder back")
          .formatted(silent.isEmpty() ? seeds : silent);
    }
    List<String> others =
        context.map().nodes().stream()
            .filter(node -> !node.id().equals(context.self()))
            .map(node -> node.id() + " at " + node.address())
            .limit(10)
            .toList();
    return others.isEmpty()
        ? null
        : "this node is the ledger's only member, and serves beside others only once the ledger has"
            + " grown. Restart it with --seed and the addresses of one or two of "
            + others;
  }

  private boolean isAlone() {
    return consensus.known().isAlone(context.self());
  }

  private static String advice(NodeId founder, String joiner) {
    return ("%1$s is the ledger's only member, and no node joins until the ledger has grown. Restart"
            + " %1$s with `--seed %2$s`, and add a second new node's address to get three members."
            + " The ledger grows once all of those run, unless %1$s has run with stay-alone, which rules that out")
        .formatted(founder, joiner);
  }
}
