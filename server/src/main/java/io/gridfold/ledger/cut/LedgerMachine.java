package io.gridfold.ledger.cut;

import io.gridfold.consensus.Consensus;
import io.gridfold.env.DataLossException;
import io.gridfold.env.Env;
import io.gridfold.env.Loop;
import io.gridfold.env.NodeId;
import io.gridfold.env.Stored;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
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
    if (state.apply(command) == null) {
      throw forked(state.cut + 1);
    }
    Chain chain = state.chain;
    appliedCut = chain.cut();
    mainLoop.execute(() -> {
      view.learn(chain.cut(), command);
      checkView(chain);
    });
  }

  @Override
  public Supplier<byte[]> snapshot() {
    LedgerState.Image image = state.image();
    snapshotsCounter.accept(1);
    return () -> {
      byte[] snapshot = image.encode();
      snapshotGauge.accept(snapshot.length);
      return snapshot;
    };
  }

  @Override
  public void restore(byte[] snapshot) {
    var image = Stored.decode(snapshot, LedgerState.Image.class);
    var viewsCopy = new LedgerState(image);
    appliedCut = viewsCopy.cut;
    Chain chain = viewsCopy.chain;
    mainLoop.execute(() -> {
      view.learn(viewsCopy);
      checkView(chain);
    });
    state = new LedgerState(image);
  }

  /** The view may have had these cuts from a peer already. */
  private void checkView(Chain logged) {
    if (view.chain().contradicts(logged.end()) || view.cut() < logged.cut()) {
      throw forked(logged.cut());
    }
  }

  private static DataLossException forked(long cut) {
    return new DataLossException(
        "ledger/log and the other nodes have different forks of the ledger by cut "
            + cut
            + ". If this folder has been in a trial, start the node on an empty one");
  }

  @Override
  public void onGroup(@Nullable NodeId leader, List<NodeId> voters) {
    mainLoop.execute(() -> listener.onGroup(leader, voters));
  }
}
