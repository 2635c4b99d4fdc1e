package io.gridfold.identity;

import io.gridfold.env.NodeId;
import io.gridfold.env.Tuning;
import io.gridfold.identity.IdentityMessage.Sighting;
import io.gridfold.identity.IdentityMessage.Whereabouts;
import io.gridfold.ledger.Context;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Lets the ledger's members find each other with no leader, and so with no current map. A node that
 * cannot commit gives its address to its contacts and to the members, and each passes on those of
 * members. Every such address comes from a running process, and none from a map, so a copied folder
 * learns nothing of the cluster that it was copied from. Owned by the main loop.
 */
final class Sightings {
  private static final long PERIOD_NANOS = 500 * Tuning.MILLIS;
  private static final long KEEP_NANOS = 10 * Tuning.SECONDS;

  /** After so many periods with no ledger, a node's own contacts seem unable to give it one. */
  private static final int PATIENT_TICKS = 4;

  private record Seen(String address, long atNanos) {}

  private final Context context;
  private final Contacts contacts;
  private final OwnCluster cluster;
  private final OwnName name;
  private final Addresses addresses;
  private final Supplier<List<NodeId>> members;
  private final Map<NodeId, Seen> seen = new LinkedHashMap<>();

  /** Those of the nodes seen that a peer takes for members. */
  private final Set<NodeId> reputed = new LinkedHashSet<>();

  private long ticks;

  Sightings(
      Context context,
      Contacts contacts,
      OwnCluster cluster,
      OwnName name,
      Addresses addresses,
      Supplier<List<NodeId>> members) {
    this.context = context;
    this.contacts = contacts;
    this.cluster = cluster;
    this.name = name;
    this.addresses = addresses;
    this.members = members;
  }

  void start() {
    context.loop().every(PERIOD_NANOS, this::tick);
  }

  void onWhereabouts(NodeId from, Whereabouts news) {
    if (cluster.ignores(from, news.clusterId()) || name.waitsFor() != null) {
      return;
    }
    for (Sighting sighting : news.sightings()) {
      seen.merge(
          sighting.node(),
          new Seen(sighting.address(), context.nowNanos() - sighting.ageNanos()),
          (known, told) -> told.atNanos - known.atNanos > 0 ? told : known);
    }
    seen.remove(context.self());
    news.wanted().stream().filter(seen::containsKey).forEach(reputed::add);
    if (news.wantsReply()) {
      var wanted = new LinkedHashSet<>(news.wanted());
      wanted.addAll(sought());
      context.send(from, whereabouts(List.copyOf(wanted), false));
    }
  }

  private void tick() {
    seen.values().removeIf(one -> context.nowNanos() - one.atNanos > KEEP_NANOS);
    reputed.retainAll(seen.keySet());
    ticks++;
    var found = new LinkedHashMap<NodeId, String>();
    if (!context.freshness().canCommit() && name.waitsFor() == null) {
      List<NodeId> wanted = sought();
      for (NodeId member : wanted) {
        if (seen.get(member) instanceof Seen one) {
          found.put(member, one.address);
        }
      }
      var peers = new LinkedHashSet<>(contacts.all());
      peers.addAll(wanted);
      peers.remove(context.self());
      Whereabouts news = whereabouts(wanted, true);
      peers.forEach(peer -> context.send(peer, news));
    }
    addresses.setSighted(found);
  }

  /** A node with no ledger may not know the members, which may be waiting to hear from it. */
  private List<NodeId> sought() {
    var sought = new LinkedHashSet<>(members.get());
    if (context.view().cut() == 0 && ticks > PATIENT_TICKS) {
      sought.addAll(reputed);
    }
    return List.copyOf(sought);
  }

  /** Each hop adds to an age, or two nodes could keep a dead process's address fresh. */
  private Whereabouts whereabouts(List<NodeId> wanted, boolean wantsReply) {
    var sightings = new ArrayList<>(List.of(new Sighting(context.self(), addresses.own(), 0)));
    for (NodeId node : wanted) {
      if (seen.get(node) instanceof Seen one) {
        sightings.add(
            new Sighting(node, one.address, context.nowNanos() - one.atNanos + PERIOD_NANOS));
      }
    }
    return new Whereabouts(cluster.id(), sightings, wanted, wantsReply);
  }
}
