package io.gridfold.runtime.transport;

import io.gridfold.env.NodeId;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** Where peers may be. Any thread may use it. */
final class AddressBook {
  private final PeerSettings settings;
  private final Map<NodeId, String> told = new ConcurrentHashMap<>();
  private final Map<NodeId, String> learned = new ConcurrentHashMap<>();

  AddressBook(PeerSettings settings) {
    this.settings = settings;
  }

  /** Whether this stands for whichever node answers at an address. No node's name has a colon. */
  static boolean isSeed(NodeId node) {
    return node.name().contains(":");
  }

  /** Notes the address that a peer gave when it connected. An empty one withdraws the last. */
  void told(NodeId node, String address) {
    told.put(node, address);
  }

  /** Notes an address heard from a third party. */
  void learned(NodeId node, String address) {
    learned.put(node, address);
  }

  /** The addresses to try in turn, the likeliest first. A peer that moved is found by any. */
  List<String> candidates(NodeId node) {
    String only = isSeed(node) ? node.name() : settings.pinned().get(node);
    if (only != null) {
      return List.of(only);
    }
    return Stream.of(told, settings.configured(), learned)
        .map(source -> source.get(node))
        .filter(address -> address != null && !address.isEmpty())
        .distinct()
        .toList();
  }
}
