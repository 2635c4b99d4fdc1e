package io.gridfold.sim;

import static io.gridfold.env.Tuning.MILLIS;
import static io.gridfold.env.Tuning.SECONDS;
import static io.gridfold.sim.client.Client.naming;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.api.Refusal;
import io.gridfold.api.Service;
import io.gridfold.env.Message;
import io.gridfold.ledger.LeaderMessage.AdminCommand;
import io.gridfold.ledger.LeaderMessage.Join;
import io.gridfold.ledger.LedgerMessage;
import io.gridfold.merge.MergeMessage.Slices;
import io.gridfold.merge.Slice;
import io.gridfold.reading.Box;
import io.gridfold.reading.Buckets;
import io.gridfold.reading.RowsBuilder;
import io.gridfold.sim.check.Reading;
import io.gridfold.sim.client.Client.Scrutiny;
import io.gridfold.sim.cluster.Member;
import io.gridfold.tile.TileMessage.AskBytes;
import io.gridfold.tile.TileMessage.CopyOffer;
import io.gridfold.tile.TileMessage.Read;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A node acts on nothing that is ahead of its map, behind it, or not yet confirmed. */
class OutOfStepTest {
  private static final long FAR_AHEAD = 1_000_000;

  /** The newer map may have narrowed the tile, and the offer would then lack rows. */
  @Test
  void aCopyThatIsOfferedByANewerMapIsNotFetched() {
    var scene = new Scene(1, Scene.oneTile(), 3);
    scene.write(scene.rig.anyNode(), scene.newReadings(50));
    scene.awaitTrim();
    // Until then, the next checkpoint would write a lost head again.
    scene.world.runFor(SECONDS);
    var seen = new ArrayList<Message>();
    scene
        .world
        .network()
        .setWrapper((_, message) -> {
          seen.add(message);
          return message instanceof CopyOffer offer
              ? new CopyOffer(offer.call(), offer.cut(), FAR_AHEAD, offer.manifest(), offer.files())
              : message;
        });
    var disk = scene.replicas().getFirst().host().disk();
    disk.paths().stream()
        .filter(path -> path.matches(".*\\.(segment|slab|head)"))
        .toList()
        .forEach(disk::loseFile);
    scene.world.runFor(10 * SECONDS);

    assertTrue(
        seen.stream().anyMatch(message -> message instanceof CopyOffer offer && offer.cut() > 0));
    assertFalse(seen.stream().anyMatch(AskBytes.class::isInstance));
    scene.finish();
  }

  /** Each pushed slice comes as if a newer map had narrowed its tile to nothing. */
  @Test
  void slicesThatANewerMapCutAreNotUsed() {
    var scene = new Scene(1, Scene.oneTile(), 3);
    scene.write(scene.rig.anyNode(), scene.newReadings(1));
    var changed = new ArrayList<Slices>();
    scene
        .world
        .network()
        .setWrapper((_, message) ->
            message instanceof Slices pushed && pushed.mapCut() > 0 && changed.add(pushed)
                ? new Slices(
                    FAR_AHEAD,
                    pushed.slices().stream()
                        .map(slice -> new Slice(slice.chunk(), slice.tile(), List.of()))
                        .toList())
                : message);
    scene.feed(scene.rig.anyNode(), SECONDS);
    scene.nodes().forEach(scene::ask);

    assertFalse(changed.isEmpty());
    scene.finish();
  }

  /** No cut touches the tile meanwhile, so only its narrower box shows that rows are gone. */
  @Test
  void aReadThatARetentionHasOvertakenIsNotAnsweredAtItsOldCut() {
    var scene = new Scene(1, Scene.oneTile(), 4);
    long dayAgo = scene.world.nowMillis() - 86_400_000;
    scene.write(
        scene.rig.anyNode(),
        IntStream.range(0, 50).mapToObj(i -> new Reading("car", dayAgo, i, i, 1)).toList());
    scene.awaitTrim();
    List<Member> replicas = scene.replicas();
    Member gateway =
        scene.nodes().stream().filter(node -> !replicas.contains(node)).findAny().orElseThrow();
    var held = new ArrayList<Message>();
    scene
        .world
        .network()
        .setDelay((_, _, message) -> message instanceof Read && held.add(message) ? SECONDS : 0);
    var outcomes = new ArrayList<Boolean>();
    scene
        .rig
        .client()
        .aggregate(
            gateway,
            scene.dataset,
            List.of(Buckets.of(Box.ALL)),
            Scrutiny.SCAN,
            _ -> {},
            outcomes::add);
    assertTrue(scene.world.runUntil(() -> !held.isEmpty(), SECONDS));
    scene.rig.client().setRetention(replicas.getFirst(), scene.dataset, 3_600_000);
    scene.world.runFor(4 * SECONDS);
    assertEquals(List.of(true), outcomes);
    assertEquals(1, scene.rig.history().check().exact());
  }

  @Test
  void aLateRequestOfAnEarlierStartDoesNotRegisterItAgain() {
    var scene = new Scene(1, Scene.oneTile(), 3);
    Member node = scene.rig.health().inLedger("member").getFirst();
    var joins = new ArrayList<Join>();
    scene
        .world
        .network()
        .setWrapper((_, message) -> {
          if (message instanceof Join join) {
            joins.add(join);
          }
          return message;
        });
    restart(scene, node);
    Join early = joins.getFirst();
    long incarnation = restart(scene, node);

    scene
        .world
        .network()
        .setWrapper((_, message) -> message instanceof AdminCommand ? early : message);
    var _ = service(node).create("carrier");
    scene.world.runFor(8 * SECONDS);

    assertEquals(incarnation, incarnation(scene, node));
    scene.finish();
  }

  /** Until a majority of the voters know of the deletion, a query may still find the dataset. */
  @Test
  void aCommandGets404OnlyOnceTheDeletionIsConfirmed() {
    var scene = new Scene(1, Scene.oneTile(), 3);
    Service node = service(scene.rig.health().inLedger("leader").getFirst());
    await(scene, node.create("noise")).join();
    scene.swallow((_, message) -> message instanceof AdminCommand);
    var retained = naming(node).setRetention("noise", 60_000);
    var deleted = naming(node).delete("noise");
    scene.world.runFor(200 * MILLIS);
    scene.swallow((_, message) ->
        message instanceof LedgerMessage.TellCut
            || message instanceof LedgerMessage.TimedCut
            || (message instanceof AdminCommand command
                && command.kind() == AdminCommand.Kind.RETAIN));
    scene.world.runFor(SECONDS);
    assertFalse(retained.isDone());

    scene.swallow((_, _) -> false);
    await(scene, deleted).join();
    assertEquals(
        Refusal.Reason.NOT_FOUND, ((Refusal) await(scene, retained).exceptionNow()).reason());
  }

  @Test
  void aGatewayDoesNotGuessTheHorizonAtACutThatASnapshotSkipped() {
    var scene = new Scene(1, Scene.oneTile().with("memoryBytes", 1L << 17), 4);
    Member gateway = scene.nodes().getLast();
    Member other = scene.nodes().getFirst();
    await(scene, service(gateway).create("noise")).join();
    scene.swallow((to, message) ->
        to.equals(gateway.host())
            && (message instanceof LedgerMessage.Entries
                || message instanceof LedgerMessage.LedgerImage));

    await(scene, naming(service(other)).setRetention("noise", 3_600_000)).join();
    var old = new RowsBuilder(1).add("mic", scene.world.nowMillis() - 7_200_000, 1, 2, 3);
    var written = service(gateway).write("noise", old.build());
    scene.passCuts(other, 20);
    await(scene, naming(service(other)).setRetention("noise", 1_800_000)).join();
    scene.passCuts(other, 10);
    scene.swallow((_, _) -> false);

    assertEquals(1, await(scene, written).join().expired());
  }

  private static long restart(Scene scene, Member node) {
    node.host().crash();
    scene.world.runFor(5 * SECONDS);
    scene.rig.health().await();
    return incarnation(scene, node);
  }

  private static long incarnation(Scene scene, Member node) {
    return await(scene, service(scene.rig.health().inLedger("leader").getFirst()).status())
        .join()
        .nodes()
        .stream()
        .filter(status -> status.name().equals(node.name()))
        .findAny()
        .orElseThrow()
        .incarnation();
  }

  private static Service service(Member node) {
    return node.service().orElseThrow();
  }

  private static <T> CompletableFuture<T> await(Scene scene, CompletableFuture<T> done) {
    assertTrue(scene.world.runUntil(done::isDone, 6 * SECONDS));
    return done;
  }
}
