package io.gridfold.control;

import static java.util.stream.Collectors.joining;

import io.gridfold.control.health.Heartbeat;
import io.gridfold.control.health.LastHeartbeats;
import io.gridfold.ledger.map.ClusterMap;
import io.gridfold.ledger.map.NodeInfo;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;

/** Finds nodes that accept other tokens than the rest, as one does that missed a revocation. */
final class TokenLists {
  private static final int MAX_NAMED = 10;

  private TokenLists() {}

  /** Names the nodes of each list, fewest first, since nobody can tell which list is meant. */
  static List<String> warnings(ClusterMap map, LastHeartbeats heartbeats) {
    var namesByDigest = new LinkedHashMap<Long, List<String>>();
    for (NodeInfo node : map.nodes()) {
      if (heartbeats.last(node.id()) instanceof Heartbeat beat && beat.tokensDigest() != 0) {
        namesByDigest
            .computeIfAbsent(beat.tokensDigest(), _ -> new ArrayList<>())
            .add(node.id().name());
      }
    }
    if (namesByDigest.size() < 2) {
      return List.of();
    }
    return List.of(
        namesByDigest.values().stream()
            .sorted(Comparator.comparingInt(List::size))
            .limit(MAX_NAMED)
            .map(TokenLists::describe)
            .collect(
                joining(
                    "; another is on ",
                    "The nodes' tokens differ, so a revoked one may still work. One list is on ",
                    ". Install the same on all.")));
  }

  private static String describe(List<String> names) {
    return names.stream().sorted().limit(MAX_NAMED).collect(joining(", "))
        + (names.size() > MAX_NAMED ? " and " + (names.size() - MAX_NAMED) + " more" : "");
  }
}
