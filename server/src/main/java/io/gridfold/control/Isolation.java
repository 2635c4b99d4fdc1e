package io.gridfold.control;

import io.gridfold.control.health.HeartbeatPoll;
import io.gridfold.control.placement.NodeLists;
import io.gridfold.control.placement.Placement;
import io.gridfold.env.NodeId;
import io.gridfold.ledger.Context;
import io.gridfold.ledger.map.ClusterMap;
import io.gridfold.ledger.map.NodeInfo;
import io.gridfold.ledger.map.Voters;
import io.gridfold.peer.PeerMessage.Ping;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells when this node is cut off from a majority of the voters, though it may still reach the
 * leader, or when its Raft member or its disk stands still. It can then not vote or store, so it
 * must not pass for a node that is up. Owned by the main loop.
 */
final class Isolation {
  private static final Logger LOG = LoggerFactory.getLogger(Isolation.class);

  /** In times of {@code down}. A member whose links come up late is still only catching up. */
  private static final int PATIENCE_DOWNS = 5;

  private static final int HUNG_DOWNS = 10;

  private final Context context;
  private final BooleanSupplier raftIsBusy;
  private final LongConsumer hungCounter;

  /** Counted in steps, so that this node's own pause adds nothing. */
  private long outOfTouchNanos;

  /** Since the consensus loop was given a task that it has not run, counted likewise. */
  private long stalledNanos;

  /** The disk's oldest call, and for how long it has been that, counted likewise. */
  private long diskCall;

  private long diskCallNanos;

  /** For how long the cluster could have done without this node and its hung disk. */
  private long spareNanos;

  private boolean cutOff;

  Isolation(Context context, BooleanSupplier raftIsBusy) {
    this.raftIsBusy = raftIsBusy;
    this.context = context;
    hungCounter =
        context.counter(
            "gridfold_disk_hung_checks_total", "Checks that found the disk standing still.");
  }

  boolean isCutOff() {
    return cutOff || isStalled();
  }

  boolean isStalled() {
    // A sound disk may take long over a large file, but not over the ledger's log.
    return stalledNanos > context.tuning().downNanos()
        || (isDiskHung() && (!votes() || spareNanos > HUNG_DOWNS * context.tuning().downNanos()));
  }

  private boolean isDiskHung() {
    return diskCallNanos > HUNG_DOWNS * context.tuning().downNanos();
  }

  List<String> warnings() {
    return isDiskHung() ? List.of(hungWarning(context.self())) : List.of();
  }

  static String hungWarning(NodeId node) {
    return "The disk of node " + node + " stands still. Mend it, or add a node.";
  }

  private boolean votes() {
    return context.map().header().voters().current().contains(context.self());
  }

  private List<NodeId> otherVoters() {
    return NodeLists.without(context.map().header().voters().current(), context.self());
  }

  /** Voters whose disks are slow together all stay, since the cluster would otherwise stop. */
  private void watchOtherVoters(long nanos) {
    if (!votes() || !isDiskHung() || !canBeSpared()) {
      spareNanos = 0;
      return;
    }
    spareNanos += nanos;
    for (NodeId voter : otherVoters()) {
      new HeartbeatPoll(context)
          .ask(
              voter,
              answer -> {
                if (answer != null && answer.warnings().contains(hungWarning(voter))) {
                  spareNanos = 0;
                }
              });
    }
  }

  /**
   * Whether the other voters are up, and three other machines can take this node's place. A drain
   * is paused if its node is needed for that.
   */
  private boolean canBeSpared() {
    ClusterMap map = context.map();
    return otherVoters().stream().allMatch(map::isUp)
        && map.nodes().stream()
                .filter(node -> node.isUp() && !node.id().equals(context.self()))
                .map(NodeInfo::machine)
                .distinct()
                .count()
            >= Placement.COPIES;
  }

  private void watchDisk(long nanos) {
    boolean was = isStalled();
    stalledNanos = raftIsBusy.getAsBoolean() ? stalledNanos + nanos : 0;
    long call = context.env().disk().oldestCall();
    diskCallNanos = call != 0 && call == diskCall ? diskCallNanos + nanos : 0;
    diskCall = call;
    hungCounter.accept(isDiskHung() ? 1 : 0);
    watchOtherVoters(nanos);
    if (isStalled() && !was) {
      LOG.warn("{} counts as down, because its disk stands still", context.self());
    }
  }

  /**
   * Lets time pass. Rounds also stall for reasons that are no fault of this node's, so once they
   * have for a while, pings decide.
   */
  void advance(long nanos) {
    watchDisk(nanos);
    boolean fine =
        context.freshness().isInTouch() || context.self().equals(context.view().leader());
    outOfTouchNanos = fine ? 0 : outOfTouchNanos + nanos;
    long downNanos = context.tuning().downNanos();
    if (outOfTouchNanos <= (PATIENCE_DOWNS - 1) * downNanos) {
      cutOff = false;
      return;
    }
    List<List<NodeId>> groups = context.map().header().voters().groups();
    List<NodeId> others =
        groups.stream()
            .flatMap(List::stream)
            .distinct()
            .filter(voter -> !voter.equals(context.self()))
            .toList();
    others.forEach(voter -> context.send(voter, new Ping()));
    boolean before = cutOff;
    cutOff =
        outOfTouchNanos > PATIENCE_DOWNS * downNanos
            && !groups.stream().allMatch(this::hasMajority);
    if (cutOff && !before) {
      LOG.warn(
          "{} cannot reach the ledger's members {}, and counts as down until it has a majority",
          context.self(),
          others.stream().filter(voter -> !isAtHand(voter)).toList());
    }
  }

  private boolean hasMajority(List<NodeId> group) {
    return group.stream().filter(this::isAtHand).count() >= Voters.majority(group.size());
  }

  /** A voter that has restarted does not count itself until all the others have answered. */
  private boolean isAtHand(NodeId voter) {
    return voter.equals(context.self())
        ? context.freshness().counts()
        : context.peers().hasAnsweredWithin(voter, context.tuning().downNanos());
  }
}
