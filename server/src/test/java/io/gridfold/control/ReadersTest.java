package io.gridfold.control;

import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.env.Env;
import io.gridfold.env.Loop;
import io.gridfold.env.NodeId;
import io.gridfold.env.Tuning;
import io.gridfold.ledger.Change;
import io.gridfold.ledger.Context;
import io.gridfold.ledger.Entry;
import io.gridfold.ledger.EntryFeed;
import io.gridfold.ledger.LedgerMessage;
import io.gridfold.ledger.LedgerView;
import io.gridfold.ledger.NodeInfo;
import io.gridfold.ledger.Tile;
import io.gridfold.peer.Peers;
import io.gridfold.reading.Box;
import io.gridfold.runtime.PrometheusMeters;
import io.gridfold.tile.Holdings;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Twelve nodes hold four tiles, and report whatever query time a test gives each tile. */
class ReadersTest implements Loop {
  private final List<NodeId> nodes =
      IntStream.range(0, 12).mapToObj(i -> new NodeId("n" + i)).toList();
  private final Map<List<Object>, Long> queryNanos = new HashMap<>();
  private final Context context;
  private final LastHeartbeats heartbeats;
  private long nowNanos;

  ReadersTest() {
    var random = new SplittableRandom(1);
    var meters = new PrometheusMeters();
    var env = new Env(this, null, null, null, null, null, null, null, random, null, meters);
    Tuning tuning = Tuning.standard(1 << 30);
    var view = new LedgerView(nodes.getFirst(), 1, tuning);
    var peers = new Peers(nodes.getFirst(), env);
    context = new Context(env, tuning, peers, view, new EntryFeed(env, peers, view, null), null);
    heartbeats = new LastHeartbeats(context);
    commit(draft -> {
      for (NodeId id : nodes) {
        draft.nodes.add(new NodeInfo(id, "", "", "" + id, "", 4, 1, 1, NodeInfo.Health.UP, false));
      }
      for (int i = 0; i < 4; i++) {
        List<NodeId> three = nodes.subList(3 * i, 3 * i + 3);
        draft.addLayer(draft.addDataset("d" + i), Tile.Stage.FIRST, List.of(Box.ALL), () -> three);
      }
    });
  }

  @Test
  void aTileThatIsHotForReadsDoublesItsReplicasAtOnceAndLosesThemWhenItCools() {
    List<Integer> sizes = run(20, 6, 0, 0, 0);
    assertEquals(List.of(3, 6), sizes.subList(0, 2));
    assertTrue(sizes.getLast() >= 9, sizes::toString);
    assertEquals(3, run(30, 0, 0, 0, 0).getLast());
  }

  @Test
  void noReaderIsAddedWhereEveryNodeIsAsBusy() {
    assertEquals(List.of(3), run(20, 6, 6, 6, 6));
  }

  /** Gives the numbers of replicas that the first tile had in turn. */
  private List<Integer> run(int seconds, double... coresByTile) {
    var sizes = new ArrayList<Integer>();
    for (int second = 0; second < seconds; second++) {
      nowNanos += SECONDS;
      nodes.forEach(node -> beat(node, coresByTile));
      commit(new Replicas(context, heartbeats)::plan);
      sizes.add(context.map().tile(1).replicas().size());
    }
    return sizes.stream().distinct().toList();
  }

  private void beat(NodeId node, double[] coresByTile) {
    var loads = new ArrayList<Holdings.Load>();
    for (Tile tile : context.map().tiles()) {
      if (tile.replicas().contains(node)) {
        long nanos = (long) (coresByTile[tile.id() - 1] * 1e9 / tile.replicas().size());
        long sum = queryNanos.merge(List.of(node, tile.id()), nanos, Long::sum);
        loads.add(new Holdings.Load(tile.id(), 1_000, 0, 0, sum));
      }
    }
    long cut = context.view().cut();
    var holdings = new Holdings(cut, List.of(), List.of(), true, false, 0);
    heartbeats.take(
        new Heartbeat(
            node, 1, nowNanos, cut, true, holdings, Long.MAX_VALUE, 0, loads, List.of(), 0));
  }

  private void commit(Consumer<Draft> policy) {
    long cut = context.view().cut() + 1;
    var draft = new Draft(context.map(), cut);
    policy.accept(draft);
    Change change = draft.build();
    byte[] entry = new Entry(nodes.getFirst(), List.of(), change).encode();
    context.feed().onEntries(nodes.getFirst(), new LedgerMessage.Entries(0, cut, List.of(entry)));
  }

  @Override
  public long nanoTime() {
    return nowNanos;
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void execute(Runnable task) {
    throw new UnsupportedOperationException();
  }
}
