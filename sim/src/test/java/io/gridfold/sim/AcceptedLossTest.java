package io.gridfold.sim;

import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.api.LostReadings;
import io.gridfold.api.Refusal;
import io.gridfold.api.Service;
import io.gridfold.intake.IntakeMessage;
import io.gridfold.merge.MergeMessage;
import io.gridfold.sim.client.Client;
import io.gridfold.sim.cluster.Member;
import io.gridfold.sim.drill.LossDrill;
import java.util.List;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** A write's only two copies are lost together. */
final class AcceptedLossTest {
  private static final int SEEDS = 100;

  private Scene scene;
  private Member left;

  @Test
  void noAnswerLacksAWriteUntilItsLossIsAcceptedAndReplicasNeverDiffer() {
    var sweep =
        new Sweep(LossDrill::run, 1, SEEDS, Runtime.getRuntime().availableProcessors(), 1, _ -> {});
    sweep
        .failures()
        .forEach((seed, failure) -> {
          throw new AssertionError(
              "replay with: gridfold sim --drill loss --trace --seed " + seed, failure);
        });
    assertTrue(sweep.counts().get("readings lost").seeds() > SEEDS / 3);
  }

  @Test
  void theLossIsNamedAndOnlyThatOneIsAccepted() {
    scene = new Scene(1, Scene.oneTile().with("giveUpNanos", 20 * SECONDS), 5);
    scene.write(scene.rig.anyNode(), scene.newReadings(5));
    scene.awaitTrim();
    long fromMillis = scene.world.nowMillis();
    var holders = loseAWrite(6);
    scene
        .rig
        .health()
        .await(() -> scene.rig.health().warns("gridfold accept-loss"), "no loss shows");

    LostReadings loss = call(Service::loss).resultNow();
    LostReadings.Part part = loss.parts().getFirst();
    assertEquals(holders, loss.nodes());
    assertEquals("d", part.dataset());
    assertEquals(7, part.writes().readings());
    assertTrue(Math.abs(part.writes().firstMs() - fromMillis) < 1_000, part::text);
    assertEquals(Refusal.Reason.UNAVAILABLE, refusal(Service::exportAll));
    assertEquals(
        Refusal.Reason.INVALID, refusal(node -> Client.naming(node).acceptLoss(loss.id())));

    scene.world.runFor(25 * SECONDS);
    long id = call(Service::loss).resultNow().id();
    assertEquals(Refusal.Reason.ADMIN_CUT_REQUIRED, refusal(node -> node.acceptLoss(id)));
    assertEquals(Refusal.Reason.NOT_FOUND, refusal(node -> Client.naming(node).acceptLoss(id - 1)));
    assertEquals(
        loss.parts(), call(node -> Client.naming(node).acceptLoss(id)).resultNow().parts());
    assertEquals(List.of(), call(Service::loss).resultNow().parts());
    call(Service::exportAll).resultNow().close();
    assertTrue(call(Service::datasets).resultNow().datasets().getFirst().lostAt() > id);
  }

  /** The first two nodes that get its chunk are the only ones to see its rows. Names them. */
  private List<String> loseAWrite(int readings) {
    var two = new TreeSet<String>();
    scene.swallow((to, message) ->
        switch (message) {
          case IntakeMessage.StoreChunk _ ->
              !(two.contains(to.id().name()) || (two.size() < 2 && two.add(to.id().name())));
          case IntakeMessage.FetchedChunks _, MergeMessage.Slices _ -> true;
          default -> false;
        });
    scene.write(scene.rig.anyNode(), scene.newReadings(readings));
    two.forEach(name -> scene.rig.cluster().remove(scene.node(name)));
    scene.swallow((_, _) -> false);
    left = scene.rig.anyNode();
    return List.copyOf(two);
  }

  private <T> CompletableFuture<T> call(Function<Service, CompletableFuture<T>> request) {
    CompletableFuture<T> reply = request.apply(left.service().orElseThrow());
    assertTrue(scene.world.runUntil(reply::isDone, 5 * SECONDS));
    return reply;
  }

  private <T> Refusal.Reason refusal(Function<Service, CompletableFuture<T>> request) {
    return ((Refusal) call(request).exceptionNow()).reason();
  }
}
