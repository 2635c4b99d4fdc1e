package io.gridfold.sim;

import static io.gridfold.env.Tuning.MILLIS;
import static io.gridfold.env.Tuning.SECONDS;
import static io.gridfold.sim.client.Client.naming;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.api.Service;
import io.gridfold.api.Service.Written;
import io.gridfold.intake.IntakeMessage.Append;
import io.gridfold.intake.IntakeMessage.Appended;
import io.gridfold.ledger.cut.LedgerView;
import io.gridfold.reading.Box;
import io.gridfold.reading.Buckets;
import io.gridfold.reading.RowsBuilder;
import io.gridfold.sim.client.Rig;
import io.gridfold.sim.cluster.Member;
import io.gridfold.sim.cluster.Settings;
import io.gridfold.sim.world.World;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A reply names an earlier cut when its node stored the write twice, and not otherwise. */
class EarliestCutTest {
  private final World world = new World(1);
  private final Rig rig = Rig.start(world, Settings.standard(256 << 20), 5, 5);
  private final List<Long> storedAt = new ArrayList<>();

  /** It writes no stream, so every batch crosses the network. */
  private Member gateway;

  @BeforeEach
  void createADataset() {
    var writers = new HashSet<String>();
    rig.cluster()
        .watch(
            new Member.Watcher() {
              @Override
              public void onLedger(LedgerView view) {
                writers.clear();
                view.map().openStreams().forEach(stream -> writers.add(stream.writer().name()));
              }
            });
    rig.health().await();
    gateway =
        rig.cluster().members().stream()
            .filter(node -> !writers.contains(node.name()))
            .findFirst()
            .orElseThrow();
    await(write());
  }

  @Test
  void aHealthyClusterNeedsNoneWhileItsDatasetsAndStreamsChange() {
    var writes = new ArrayList<CompletableFuture<Written>>();
    for (int i = 0; i < 800; i++) {
      writes.add(write());
      if (i % 50 == 0) {
        var _ =
            i % 250 == 0
                ? naming(anyNode()).delete("noise")
                : naming(anyNode()).setRetention("noise", i % 100 * 1_000L);
      }
      world.runFor(MILLIS);
    }
    for (var write : writes) {
      Written written = await(write);
      assertEquals(written.cut(), written.earliestCut());
    }
  }

  @Test
  void aWriteWhoseReplyWasLostIsNotStoredAgain() {
    loseReplies(1);
    Written written = await(write());
    assertEquals(List.of(written.cut(), written.cut()), storedAt);
    assertEquals(written.cut(), written.earliestCut());
  }

  @Test
  void aWriteThatWentToASecondStreamSaysHowEarlyItMayCount() {
    world
        .network()
        .setFilter((from, _, message) -> {
          if (message instanceof Appended reply && reply.cut() > 0 && storedAt.isEmpty()) {
            storedAt.add(reply.cut());
            world.after(0, from::crash);
            return false;
          }
          return true;
        });
    Written written = await(write());
    assertTrue(written.cut() > storedAt.getFirst());
    assertTrue(written.earliestCut() <= storedAt.getFirst());
  }

  /** The first copy expired, but the second, which is slower than that news, will be stored. */
  @Test
  void aWriteThatWasSentAgainAfterItsRetentionWasLiftedIsNotCalledExpired() {
    Service node = gateway.service().orElseThrow();
    await(naming(node).setRetention("noise", 60_000));
    world.network().setDelay((_, _, message) -> message instanceof Appended ? 400 * MILLIS : 0);
    var rows = new RowsBuilder(1);
    rows.add("mic", world.nowMillis() - 120_000, 1, 2, 3);
    var written = node.write("noise", rows.build());
    world.runFor(30 * MILLIS);
    world.network().setDelay((_, _, message) -> message instanceof Append ? 500 * MILLIS : 0);
    long lifted = await(node.setRetention("noise", 0));
    assertEquals(0, await(written).expired());
    assertTrue(written.join().cut() > lifted);
  }

  @Test
  void aStrayCopyOfABatchDoesNotBringDroppedRowsBack() {
    Service node = gateway.service().orElseThrow();
    var rows = new RowsBuilder(1);
    rows.add("mic", world.nowMillis() - 120_000, 1, 2, 3);
    world.network().setDelay((_, _, message) -> message instanceof Append ? 10 * SECONDS : 0);
    var written = node.write("noise", rows.build());
    world.runFor(20 * MILLIS);
    world.network().setDelay((_, _, _) -> 0);
    assertEquals(0, await(written).expired());
    await(naming(node).setRetention("noise", 60_000));
    await(node.setRetention("noise", 0));
    // Later writes make the writers forget that they have seen the batch.
    for (int i = 0; i < 110; i++) {
      await(write());
      world.runFor(100 * MILLIS);
    }
    var old = Buckets.of(Box.ALL.during(0, world.nowMillis() - 60_000));
    assertEquals(0, await(node.aggregate("noise", List.of(old))).totals().getFirst().count(0));
  }

  private void loseReplies(int count) {
    world
        .network()
        .setFilter((_, _, message) ->
            !(message instanceof Appended reply)
                || (storedAt.add(reply.cut()) && storedAt.size() > count));
  }

  private CompletableFuture<Written> write() {
    var rows = new RowsBuilder(1);
    rows.add("mic", world.nowMillis(), 1, 2, 3);
    return gateway.service().orElseThrow().write("noise", rows.build());
  }

  private Service anyNode() {
    return rig.anyNode().service().orElseThrow();
  }

  private <T> T await(CompletableFuture<T> done) {
    world.runUntil(done::isDone, 6 * SECONDS);
    assertTrue(done.isDone());
    return done.join();
  }
}
