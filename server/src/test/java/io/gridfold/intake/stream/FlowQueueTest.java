package io.gridfold.intake.stream;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.admission.Flow;
import io.gridfold.admission.WriteMemory;
import io.gridfold.env.Env;
import io.gridfold.env.Loop;
import io.gridfold.env.NodeId;
import io.gridfold.env.Tuning;
import io.gridfold.intake.Chunk;
import io.gridfold.intake.IntakeMessage.Append;
import io.gridfold.intake.stream.WriterReplies.Sender;
import io.gridfold.ledger.Context;
import io.gridfold.ledger.cut.LedgerView;
import io.gridfold.ledger.map.TileSet;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;

class FlowQueueTest implements Loop {
  private static final Flow FLOW = new Flow("speed", Flow.Urgency.LIVE);

  private long nowNanos;

  @Test
  void aLightFlowKeepsFewDebtsAndStillOwesEveryTile() {
    Tuning tuning = Tuning.standard(1 << 30);
    var env =
        new Env(
            this, null, null, null, null, null, null, null, null, null, null, null, null, null,
            null);
    var view = new LedgerView(new NodeId("a"), 1, tuning);
    var context = new Context(env, tuning, null, view, null, null);
    var queue = new FlowQueue(context, FLOW, new WriteMemory(tuning).newShare());
    for (int batch = 0; batch < 2_000; batch++) {
      var chunk = new Chunk(List.of(new Chunk.Part(1, new byte[45])));
      var tiles = new TileSet(new int[] {batch / 100, batch / 100 + 1});
      queue.offer(
          new Sender(new NodeId("a"), batch, 1),
          new Append(batch, 1, FLOW, chunk, tiles, 0, false));
      queue.take().onCommitted(batch + 1);
      nowNanos += Tuning.SECONDS / 2;
    }
    assertTrue(queue.debtCount() <= 4, "it keeps " + queue.debtCount());
    var owed = new BitSet();
    queue.addOwedTiles(owed);
    assertEquals(20, owed.cardinality());
  }

  @Override
  public long nanoTime() {
    return nowNanos;
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {}

  @Override
  public void execute(Runnable task) {}
}
