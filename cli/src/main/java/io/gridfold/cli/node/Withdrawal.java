package io.gridfold.cli.node;

import io.gridfold.api.CertificateWarnings;
import io.gridfold.api.ClusterStatus;
import io.gridfold.api.ClusterStatus.NodeStatus;
import io.gridfold.env.NodeId;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes a node count as down while its certificate is not valid. Its old connections would keep it
 * up, and a sound member that restarts and cannot reach it would be blamed. It stays if the cluster
 * needs it, as when all certificates end together. The thread of {@link Secrets} owns it.
 */
final class Withdrawal {
  private static final Logger LOG = LoggerFactory.getLogger(Withdrawal.class);

  private static final int REVIEWS_A_STATUS = 5;

  /** By then the status has the warnings of nodes that met the same fate at the same time. */
  private static final int AGREEING_STATUSES = 3;

  private final String self;
  private final Supplier<CompletableFuture<ClusterStatus>> ask;
  private final Consumer<Boolean> standAside;
  private CompletableFuture<ClusterStatus> asked = new CompletableFuture<>();
  private int reviews;
  private int agreeing;
  private boolean aside;

  Withdrawal(
      NodeId self, Supplier<CompletableFuture<ClusterStatus>> ask, Consumer<Boolean> standAside) {
    this.self = self.name();
    this.ask = ask;
    this.standAside = standAside;
  }

  /** Call it a few times a second. It never waits. */
  void review(boolean valid) {
    if (valid) {
      agreeing = 0;
      comeBack();
    } else if (reviews++ % REVIEWS_A_STATUS == 0) {
      if (asked.state() == CompletableFuture.State.SUCCESS && asked.resultNow().fresh()) {
        judge(asked.resultNow());
      } else {
        agreeing = 0;
      }
      asked = ask.get();
    }
  }

  private void judge(ClusterStatus status) {
    agreeing = isSpare(status) ? agreeing + 1 : 0;
    if (agreeing >= AGREEING_STATUSES) {
      if (!aside) {
        LOG.warn("{} counts as down, because its certificate is not valid by its clock", self);
      }
      aside = true;
      standAside.accept(true);
    } else if (isNeeded(status)) {
      comeBack();
    }
  }

  private void comeBack() {
    if (aside) {
      LOG.info("{} no longer counts as down for its certificate", self);
      aside = false;
      standAside.accept(false);
    }
  }

  /** Whether this is the cluster's only fault, and one that it can bear. */
  private boolean isSpare(ClusterStatus status) {
    return invalid(status).equals(List.of(self))
        && status.nodes().stream().filter(node -> isMember(node) && isUp(node)).count() >= 3
        && status.nodes().stream().allMatch(node -> isUp(node) || hasLeft(node))
        && status.tiles().stream()
            .allMatch(tile -> tile.healthy().stream().filter(n -> !n.equals(self)).count() >= 2);
  }

  /** It leaves out other nodes that have been replaced for that. */
  private List<String> invalid(ClusterStatus status) {
    List<String> named = CertificateWarnings.nodesIn(status.warnings());
    return status.nodes().stream()
        .filter(node -> node.name().equals(self) || !hasLeft(node))
        .map(NodeStatus::name)
        .filter(named::contains)
        .toList();
  }

  /** Whether another member has failed, or is no better off, while this one still has its vote. */
  private boolean isNeeded(ClusterStatus status) {
    List<NodeStatus> members = status.nodes().stream().filter(Withdrawal::isMember).toList();
    return members.stream().anyMatch(node -> node.name().equals(self))
        && members.stream()
            .filter(node -> !node.name().equals(self))
            .anyMatch(node ->
                node.health().equals("down")
                    || hasLeft(node)
                    || invalid(status).contains(node.name()));
  }

  private static boolean isMember(NodeStatus node) {
    return !node.ledger().equals("none");
  }

  private static boolean isUp(NodeStatus node) {
    return node.health().equals("up");
  }

  private static boolean hasLeft(NodeStatus node) {
    return node.health().equals("given_up") || node.health().equals("drained");
  }
}
