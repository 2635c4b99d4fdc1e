package io.gridfold.identity;

import io.gridfold.api.Refusal;
import io.gridfold.api.Service;
import io.gridfold.consensus.Consensus;
import io.gridfold.env.Message;
import io.gridfold.env.NodeId;
import io.gridfold.env.Tuning;
import io.gridfold.identity.IdentityMessage.AskCluster;
import io.gridfold.identity.IdentityMessage.TellCluster;
import io.gridfold.identity.IdentityMessage.TellEmpty;
import io.gridfold.ledger.Context;
import io.gridfold.peer.Peers;
import io.gridfold.peer.Reply;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Founds a cluster when an operator asks for it, if no node in reach knows of one. Owned by the
 * main loop.
 */
final class Founding {
  private static final Logger LOG = LoggerFactory.getLogger(Founding.class);
  private static final long POLL_NANOS = 20 * Tuning.MILLIS;

  private final Context context;
  private final Contacts contacts;
  private final OwnCluster cluster;
  private final Consensus consensus;

  /** This process has begun to found a cluster, and has not yet told anyone that it is done. */
  private boolean underWay;

  /** When this founder last said that it knows of no cluster. */
  private @Nullable Long agreedAtNanos;

  Founding(Context context, Contacts contacts, OwnCluster cluster, Consensus consensus) {
    this.context = context;
    this.contacts = contacts;
    this.cluster = cluster;
    this.consensus = consensus;
    cluster.takeOnlyFrom(peer -> contacts.founders().containsKey(peer) || !mayBeFounding());
  }

  /**
   * A founder that has agreed to a founding joins no other cluster until that has ended or lapsed.
   * It still tells the next asker that one has called, so asking again does not keep it deaf.
   */
  private boolean mayBeFounding() {
    return agreedAtNanos instanceof Long atNanos
        && (underWay || consensus.hasLog() || context.nowNanos() - atNanos < Tuning.REQUEST_NANOS);
  }

  Message answer(AskCluster ask) {
    if (!knowsOfOne() && notAFounder() == null) {
      agreedAtNanos = context.nowNanos();
    }
    if (!knowsOfOne() && (notAFounder() == null || cluster.servedId() != 0)) {
      return new TellEmpty(ask.call(), context.self(), contacts.founderNames(), cluster.servedId());
    }
    return new TellCluster(ask.call(), context.self(), knowsOfOne(), contacts.founderNames());
  }

  boolean knowsOfOne() {
    return cluster.hasHeardOfOne() || consensus.hasLog();
  }

  /** Gives the new cluster's id. The other nodes that have been heard from are asked too. */
  void bootstrap(Set<NodeId> heard, List<String> replaced, CompletableFuture<String> done) {
    long deadlineNanos = context.nowNanos() + Tuning.REQUEST_NANOS;
    if (underWay) {
      await(deadlineNanos, done);
      return;
    }
    Refusal own = knowsOfOne() ? exists(context.self()) : notAFounder();
    if (own != null) {
      done.completeExceptionally(own);
      return;
    }
    var asked = new LinkedHashSet<>(contacts.all());
    asked.addAll(heard);
    var answers = new LinkedHashMap<NodeId, @Nullable Reply>();
    for (NodeId node : asked) {
      context
          .peers()
          .call(
              node,
              AskCluster::new,
              Reply.class,
              Tuning.SECONDS,
              Peers.GiveUp.AT_TIMEOUT,
              answer -> {
                answers.put(node, answer);
                if (answers.size() == asked.size()) {
                  decide(answers, replaced, deadlineNanos, done);
                }
              });
    }
  }

  private void decide(
      Map<NodeId, @Nullable Reply> answers,
      List<String> replaced,
      long deadlineNanos,
      CompletableFuture<String> done) {
    Refusal refusal = underWay ? null : objection(answers, replaced);
    if (refusal != null) {
      done.completeExceptionally(refusal);
      return;
    }
    if (!underWay) {
      LOG.info(
          "{} founds a new cluster of {}, as it was asked to",
          context.self(),
          contacts.founderNames());
      underWay = true;
      consensus.found();
    }
    await(deadlineNanos, done);
  }

  private @Nullable Refusal objection(Map<NodeId, @Nullable Reply> answers, List<String> replaced) {
    List<NodeId> founders = contacts.founderNames();
    for (Reply reply : answers.values()) {
      if (reply instanceof TellCluster answer && answer.knowsOne()) {
        return exists(answer.node());
      }
    }
    if (knowsOfOne()) {
      return exists(context.self());
    }
    for (NodeId founder : founders) {
      if (answers.get(founder) instanceof TellCluster) {
        return new Refusal(
            Refusal.Reason.INVALID,
            "node "
                + founder
                + " does not count itself among the founders; give each of them the same founders");
      }
      if (answers.get(founder) instanceof TellEmpty answer && !answer.founders().equals(founders)) {
        return new Refusal(
            Refusal.Reason.INVALID,
            "%s was given the founders %s, and %s was given %s; give each of them the same"
                .formatted(context.self(), founders, founder, answer.founders()));
      }
    }
    List<NodeId> silent =
        contacts.all().stream().filter(node -> answers.get(node) == null).toList();
    return silent.isEmpty()
        ? remembered(answers, replaced)
        : new Refusal(
            Refusal.Reason.UNAVAILABLE,
            "every founder and seed must say that it knows of no cluster, and these have not"
                + " answered: "
                + silent);
  }

  /** An empty folder may only be a volume that is not mounted. */
  private static @Nullable Refusal remembered(
      Map<NodeId, @Nullable Reply> answers, List<String> replaced) {
    var served = new TreeMap<String, NodeId>();
    for (Reply reply : answers.values()) {
      if (reply instanceof TellEmpty answer && answer.servedId() != 0) {
        served.put(OwnCluster.show(answer.servedId()), answer.node());
      }
    }
    return replaced.contains(Service.ANY_CLUSTER) || replaced.containsAll(served.keySet())
        ? null
        : new Refusal(
            Refusal.Reason.INVALID,
            ("the folder of node %s is empty, but has held cluster %s; check that the disks are mounted. To found"
                    + " an empty cluster in its place, run `gridfold bootstrap --replace %s`")
                .formatted(
                    served.firstEntry().getValue(),
                    served.firstKey(),
                    String.join(",", served.keySet())));
  }

  private @Nullable Refusal notAFounder() {
    return contacts.founderNames().contains(context.self())
        ? null
        : new Refusal(
            Refusal.Reason.INVALID, context.self() + " is not a founder; ask one of the founders");
  }

  private static Refusal exists(NodeId witness) {
    return new Refusal(
        Refusal.Reason.INVALID,
        "node " + witness + " already knows of a cluster, so no other is founded");
  }

  private void await(long deadlineNanos, CompletableFuture<String> done) {
    if (cluster.joined() instanceof String id) {
      underWay = false;
      done.complete(id);
    } else if (context.nowNanos() - deadlineNanos > 0) {
      done.completeExceptionally(
          new Refusal(
              Refusal.Reason.UNAVAILABLE,
              "the founding has begun, and ends once all the founders reach each other"));
    } else {
      context.loop().schedule(POLL_NANOS, () -> await(deadlineNanos, done));
    }
  }
}
