package io.gridfold.client;

import java.net.URI;
import java.net.http.HttpResponse;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** The one cluster that a client belongs to: the first that a reply names. Thread-safe. */
final class ClusterId {
  static final String HEADER = "Gridfold-Cluster";

  /** A node that named its cluster. */
  record Member(URI node, String cluster) {
    static Optional<Member> of(URI node, HttpResponse<?> reply) {
      return reply.headers().firstValue(HEADER).map(cluster -> new Member(node, cluster));
    }

    void requireSameCluster(Member other) {
      if (!cluster.equals(other.cluster)) {
        throw new GridfoldException(
            400,
            "%s answered for cluster %s, but %s is in cluster %s. Give the URLs of one cluster"
                .formatted(node, cluster, other.node, other.cluster),
            null);
      }
    }
  }

  private final AtomicReference<@Nullable Member> first = new AtomicReference<>();

  private final boolean refusesOlderNodes;

  ClusterId(boolean refusesOlderNodes) {
    this.refusesOlderNodes = refusesOlderNodes;
  }

  void checkRelease(Member member, HttpResponse<?> reply) {
    if (refusesOlderNodes && reply.headers().firstValue("Gridfold-Protocol").isEmpty()) {
      throw new GridfoldException(
          400,
          member.node
              + " runs a release before 0.6.0, or a proxy drops its header Gridfold-Protocol."
              + " Use that release's command, or upgrade the cluster",
          null);
    }
  }

  Optional<String> get() {
    return Optional.ofNullable(first.get()).map(Member::cluster);
  }

  /** Learns the id from the first member, and throws for a member of another cluster. */
  void admit(Member member) {
    Member known = first.compareAndExchange(null, member);
    if (known != null) {
      known.requireSameCluster(member);
    }
  }
}
