package io.gridfold.sim;

import static io.gridfold.env.Tuning.MILLIS;
import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.api.Refusal;
import io.gridfold.api.Service;
import io.gridfold.consensus.ConsensusMessage;
import io.gridfold.sim.check.Batch;
import io.gridfold.sim.client.Rig;
import io.gridfold.sim.client.Workload;
import io.gridfold.sim.cluster.Member;
import io.gridfold.sim.cluster.Settings;
import io.gridfold.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A ledger whose voters answer but which cannot commit. Nine nodes include relays and leaves. */
final class NoLeaderTest {
  private final World world = new World(1);
  private final Rig rig = Rig.start(world, Settings.tiny().with("memoryBytes", 1L << 17), 9, 9);
  private final List<Member> nodes = rig.cluster().members();
  private final List<CompletableFuture<?>> replies = new ArrayList<>();
  private Workload workload;

  @BeforeEach
  void writeOnce() {
    rig.health().await();
    workload = new Workload(rig.cluster(), rig.client(), rig.history());
    workload.stop();
    insistOnAWrite();
  }

  @Test
  void noNodeIsReadyAndEveryRefusalNamesTheLeader() {
    world.network().setFilter((_, _, message) -> !(message instanceof ConsensusMessage));
    world.runFor(7 * SECONDS);
    assertEquals(List.of(), nodes.stream().filter(Member::isReady).toList());
    for (Member node : nodes) {
      // Far more than a node's window holds.
      for (int i = 0; i < 100; i++) {
        Batch batch = workload.newBatch();
        call(node, service -> service.write(batch.dataset().name(), batch.rows()));
      }
      call(node, service -> service.create("another"));
    }
    world.runFor(SECONDS);
    for (var dataset : rig.history().datasets()) {
      nodes.forEach(
          node -> assertFalse(node.service().orElseThrow().isFullOfWrites(dataset.name())));
    }
    world.runFor(4 * SECONDS);
    assertEquals(
        Set.of(
            "UNAVAILABLE the ledger has no leader, so nothing can be stored; check that its members are running, reach each other and have room on their disks"),
        replies.stream()
            .map(reply -> (Refusal) reply.exceptionNow())
            .map(refusal -> refusal.reason() + " " + refusal.getMessage())
            .collect(Collectors.toSet()));
    rig.insist("an export", outcome -> rig.client().exportAll(rig.anyNode(), outcome));
    world.network().setFilter((_, _, _) -> true);
    rig.health().await();
    insistOnAWrite();
  }

  @Test
  void neitherAnIdleLedgerNorAnElectionMakesANodeUnready() {
    Member leader = rig.health().inLedger("leader").getFirst();
    for (int tenths = 0; tenths < 200; tenths++) {
      if (tenths == 100) {
        rig.cluster().remove(leader);
      }
      world.runFor(100 * MILLIS);
      assertTrue(nodes.stream().allMatch(Member::isReady), "after " + tenths + " tenths");
    }
  }

  private void call(Member node, Function<Service, CompletableFuture<?>> request) {
    node.host().run(() -> replies.add(request.apply(node.service().orElseThrow())));
  }

  private void insistOnAWrite() {
    Batch batch = workload.newBatch();
    rig.insist("a write", outcome -> rig.client().write(rig.anyNode(), batch, outcome));
  }
}
