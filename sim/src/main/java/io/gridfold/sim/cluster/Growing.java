package io.gridfold.sim.cluster;

import static io.gridfold.env.Tuning.MILLIS;

import io.gridfold.api.ClusterStatus;
import io.gridfold.ledger.cut.LedgerView;
import io.gridfold.ledger.map.Voters;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An operator who grows a lone founder's cluster to three machines. The world owns it. */
public final class Growing implements Member.Watcher {
  private final Cluster cluster;
  private final Health health;
  private final List<Member> joiners;
  private @Nullable LedgerView newest;

  /** Starts the two joiners. The founder names them from its next start on. */
  public Growing(Cluster cluster, Health health) {
    this.cluster = cluster;
    this.health = health;
    Member founder = cluster.members().getFirst();
    var seeds = List.of(founder.host().id());
    joiners = List.of(cluster.join("m1", seeds), cluster.join("m2", seeds));
    founder.setSeeds(joiners);
    cluster.watch(this);
    review();
  }

  public List<Member> joiners() {
    return joiners;
  }

  /** Whether the status shows three members, and every tile with three healthy replicas. */
  public boolean looksDone() {
    return health.inLedger("leader", "member").size() == 3
        && !health.warns("members are changing")
        && health.latest().stream()
            .map(ClusterStatus::tiles)
            .flatMap(List::stream)
            .allMatch(tile -> tile.healthy().size() >= 3);
  }

  @Override
  public void onLedger(LedgerView view) {
    newest = newest == null || view.cut() > newest.cut() ? view : newest;
  }

  private void review() {
    if (newest != null && isCopied(newest)) {
      cluster.onGrown();
    } else {
      cluster.world().after(100 * MILLIS, this::review);
    }
  }

  /** Whether all that the founder stored by itself has left the buffer, and is on three nodes. */
  private boolean isCopied(LedgerView view) {
    Voters voters = view.map().header().voters();
    return voters.current().size() == 3
        && view.cuts().after(view.trim()).stream()
            .allMatch(cut -> cut.number() > voters.changedAt())
        && view.map().tiles().stream().allMatch(tile -> tile.replicas().size() >= 3)
        && looksDone();
  }
}
