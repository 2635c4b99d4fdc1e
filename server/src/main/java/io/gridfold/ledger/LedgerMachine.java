package io.gridfold.ledger;

import io.gridfold.consensus.Consensus;
import io.gridfold.env.Env;
import io.gridfold.env.Loop;
import io.gridfold.env.NodeId;
import io.gridfold.env.Stored;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The ledger as a Raft member's state machine. It keeps a copy of its own for snapshots, and passes
 * each entry on to the view. Owned by the consensus loop.
 */
public final class LedgerMachine implements Consensus.Machine {
  /** Takes news of the group, on the main loop, after the entries that came before it. */
  public interface GroupListener {
    void onGroup(@Nullable NodeId leader, List<NodeId> voters);
  }

  private final Loop mainLoop;
  private final LedgerView view;
  private final GroupListener listener;

  private final LongConsumer snapshotsCounter;
  private final LongConsumer snapshotGauge;
  private LedgerState state = new LedgerState();
  private volatile long appliedCut;

  public LedgerMachine(Env env, LedgerView view, GroupListener listener) {
    this.mainLoop = env.loop();
    this.view = view;
    this.listener = listener;
    snapshotsCounter =
        env.meters()
            .counter(
                "gridfold_ledger_snapshots_total",
                "Snapshots of the ledger that this node has taken.");
    snapshotGauge =
        env.meters().gauge("gridfold_ledger_snapshot_bytes", "The size of the last one.");
  }

  /**
   * How far this node's own Raft log has been applied. The view is ahead of it only by what it has
   * from peers. Any thread may ask.
   */
  public long appliedCut() {
    return appliedCut;
  }

  @Override
  public void apply(byte[] command) {
    long cut = state.cut + 1;
    appliedCut = cut;
    mainLoop.execute(() -> view.learn(cut, command));
    state.apply(Stored.decode(command, Entry.class));
  }

  @Override
  public byte[] snapshot() {
    byte[] snapshot = state.image().encode();
    snapshotsCounter.accept(1);
    snapshotGauge.accept(snapshot.length);
    return snapshot;
  }

  @Override
  public void restore(byte[] snapshot) {
    var image = Stored.decode(snapshot, LedgerState.Image.class);
    var viewsCopy = new LedgerState(image);
    appliedCut = viewsCopy.cut;
    mainLoop.execute(() -> view.learn(viewsCopy));
    state = new LedgerState(image);
  }

  @Override
  public void onGroup(@Nullable NodeId leader, List<NodeId> voters) {
    mainLoop.execute(() -> listener.onGroup(leader, voters));
  }
}
