package io.gridfold.identity;

import io.gridfold.env.NodeId;
import io.gridfold.ledger.Context;
import io.gridfold.ledger.map.ClusterMap;
import io.gridfold.ledger.map.NodeInfo;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Tells the network the addresses in the map, unless this node is displaced: it was given none of
 * those that its folder remembers. The folder may then be a copy, whose peers still run. So it
 * dials only what it was given, until one of those sends it the ledger or registers it. {@link
 * Sightings} are newer than the map, and are never withheld. Owned by the main loop.
 */
final class Addresses {
  private final Context context;
  private final Contacts contacts;
  private final String own;
  private long loggedCut;

  /** The map at the end of the folder's log, until the view has come that far. */
  private @Nullable ClusterMap logged;

  private Map<NodeId, String> sighted = Map.of();
  private long offeredAt = -1;
  private boolean vouchedFor;
  private boolean displaced;

  Addresses(Context context, Contacts contacts, String own, PeerGate.Remembered folder) {
    logged = folder.map();
    loggedCut = folder.cut();
    this.context = context;
    this.contacts = contacts;
    this.own = own;
  }

  /** Takes a log that could not be read at first. */
  void recall(PeerGate.Remembered folder) {
    logged = folder.map();
    loggedCut = folder.cut();
    offer();
  }

  String own() {
    return own;
  }

  /** Replaces the addresses that stand in for the map's. */
  void setSighted(Map<NodeId, String> addresses) {
    if (!addresses.equals(sighted)) {
      var changed = new LinkedHashSet<>(sighted.keySet());
      changed.addAll(addresses.keySet());
      sighted = addresses;
      changed.forEach(this::offer);
    }
  }

  boolean isDisplaced() {
    return displaced;
  }

  /** Takes news that the map is as new as one that a registered peer of this cluster has sent. */
  void onEntries() {
    vouchedFor = true;
    if (displaced) {
      offer();
    }
  }

  void onAdvance() {
    if (offeredAt != context.map().nodesChangedAt()) {
      offeredAt = context.map().nodesChangedAt();
      offer();
    }
  }

  private void offer() {
    // The registration itself decides: the folder's check ends later, and changes no map.
    displaced = !vouchedFor && context.view().registeredAt() == 0 && !recognisesAny();
    newest().nodes().forEach(node -> offer(node.id()));
  }

  private void offer(NodeId node) {
    String mapped =
        !displaced && newest().node(node) instanceof NodeInfo info ? info.address() : "";
    context.env().network().learn(node, sighted.getOrDefault(node, mapped));
  }

  /** With no leader, a voter's view stays at its snapshot, whose nodes may have left or moved. */
  ClusterMap newest() {
    if (context.view().cut() >= loggedCut) {
      logged = null;
    }
    return logged == null ? context.map() : logged;
  }

  private boolean recognisesAny() {
    List<NodeInfo> remembered =
        newest().nodes().stream().filter(node -> !node.address().isEmpty()).toList();
    if (remembered.isEmpty()
        || remembered.stream().anyMatch(node -> contacts.has(node.address()))) {
      return true;
    }
    // A node's seeds may all have left long ago. Its own address then shows that it has not moved.
    return remembered.stream().noneMatch(node -> contacts.founders().containsKey(node.id()))
        && remembered.stream()
            .anyMatch(node -> node.id().equals(context.self()) && node.address().equals(own));
  }
}
