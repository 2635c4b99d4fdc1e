package io.gridfold.sim;

import static io.gridfold.env.Tuning.MILLIS;
import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.api.Service;
import io.gridfold.ledger.LeaderMessage.AdminCommand;
import io.gridfold.sim.client.Rig;
import io.gridfold.sim.cluster.Member;
import io.gridfold.sim.cluster.Settings;
import io.gridfold.sim.world.World;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A command that was refused or held up never undoes a later one. */
class AdminCommandsTest {
  private static final List<Service.DatasetInfo> UNTOUCHED =
      List.of(new Service.DatasetInfo("noise", 0, 0));

  private final World world = new World(1);
  private final Rig rig = Rig.start(world, Settings.standard(256 << 20), 3, 3);
  private Member slow;
  private Member quick;

  @BeforeEach
  void createADataset() {
    rig.health().await();
    slow = rig.health().inLedger("member").getFirst();
    quick = rig.health().inLedger("member").getLast();
    await(quick, service -> service.create("noise")).join();
  }

  @Test
  void aRefusedRetentionDoesNotLandAfterOneThatChangesNothing() {
    delayCommands(6 * SECONDS);
    assertTrue(await(slow, node -> node.setRetention("noise", 60_000)).isCompletedExceptionally());
    await(quick, node -> node.setRetention("noise", 0)).join();
    assertEquals(UNTOUCHED, datasetsLater());
  }

  @Test
  void aRefusedDeletionDoesNotLandAfterACreationThatChangesNothing() {
    delayCommands(6 * SECONDS);
    assertTrue(await(slow, node -> node.delete("noise")).isCompletedExceptionally());
    await(quick, node -> node.create("noise")).join();
    assertEquals(UNTOUCHED, datasetsLater());
  }

  @Test
  void aCommandThatWasOvertakenIsNotSentAgain() {
    delayCommands(SECONDS);
    var first = slow.service().orElseThrow().setRetention("noise", 60_000);
    world.runFor(300 * MILLIS);
    await(quick, node -> node.setRetention("noise", 0)).join();
    assertEquals(UNTOUCHED, datasetsLater());
    assertTrue(first.isCompletedExceptionally());
  }

  @Test
  void aCommandOnAnotherDatasetOvertakesNothing() {
    delayCommands(SECONDS);
    var first = slow.service().orElseThrow().setRetention("noise", 60_000);
    world.runFor(300 * MILLIS);
    long other = await(quick, node -> node.create("ozone")).join();
    assertEquals(60_000, datasetsLater().getFirst().retentionMillis());
    assertTrue(first.join() > other);
  }

  private void delayCommands(long nanos) {
    world
        .network()
        .setDelay((from, _, message) ->
            from.equals(slow.host()) && message instanceof AdminCommand ? nanos : 0);
  }

  private List<Service.DatasetInfo> datasetsLater() {
    world.runFor(10 * SECONDS);
    return await(quick, Service::datasets).join().datasets();
  }

  private <T> CompletableFuture<T> await(
      Member node, Function<Service, CompletableFuture<T>> call) {
    CompletableFuture<T> done = call.apply(node.service().orElseThrow());
    world.runUntil(done::isDone, 6 * SECONDS);
    assertTrue(done.isDone());
    return done;
  }
}
