package io.gridfold.chaos.check;

import io.gridfold.chaos.history.Event.ClusterNamed;
import io.gridfold.chaos.history.Promise;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Every node that the clients use names the same cluster. One that has not named it yet may answer
 * without doing so, as a release before 0.4.0 does during an upgrade.
 */
final class ClusterCheck {
  private ClusterCheck() {}

  /** Only {@code nodes} are judged, since a backup is restored into a cluster of its own. */
  static void check(List<ClusterNamed> namings, Set<String> nodes, Verdict verdict) {
    List<ClusterNamed> judged = namings.stream().filter(one -> nodes.contains(one.node())).toList();
    Set<String> naming = new HashSet<>();
    ClusterNamed first = null;
    for (ClusterNamed named : judged) {
      if (!named.id().isEmpty()) {
        naming.add(named.node());
        first = first == null ? named : first;
      }
      if (first instanceof ClusterNamed earlier && naming.contains(named.node())) {
        verdict.check(
            Promise.ONE_CLUSTER_ANSWERS,
            named.id().equals(earlier.id()),
            () -> named + " after " + earlier);
      }
    }
  }
}
