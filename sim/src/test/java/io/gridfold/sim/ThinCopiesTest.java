package io.gridfold.sim;

import static io.gridfold.env.Tuning.MILLIS;
import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.env.Message;
import io.gridfold.intake.IntakeMessage;
import io.gridfold.ledger.LeaderMessage;
import io.gridfold.merge.MergeMessage;
import io.gridfold.sim.client.Client.Outcome;
import io.gridfold.sim.cluster.Member;
import io.gridfold.sim.cluster.Settings;
import io.gridfold.sim.world.Host;
import io.gridfold.tile.TileMessage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Sequences that tempt the cluster to count on too few copies, and that random faults seldom make.
 * The audit fails each at the step that does.
 */
class ThinCopiesTest {
  private static final long NEVER = 3_600 * SECONDS;

  /** The least credit is more than the buffer, so late replicas cannot keep that from filling. */
  private static final Settings SMALL_BUFFER =
      Scene.oneTile()
          .with("bufferBytes", 1L << 13)
          .with("behindNanos", NEVER)
          .with("pageBytes", 1 << 14)
          .with("giveUpNanos", NEVER);

  @Test
  void aHalfFullBufferIsTrimmedOnlyOnceAllThreeReplicasHaveTheRows() {
    var scene = new Scene(1, SMALL_BUFFER, 3);
    Member fed = scene.rig.health().inLedger("leader").getFirst();
    scene.write(fed, scene.newReadings(10));
    scene.awaitTrim();
    scene.rig.health().inLedger("member").getFirst().host().setSyncNanos(300 * MILLIS);
    for (int rows = 100; rows <= 800; rows += 100) {
      scene.write(fed, scene.newReadings(rows));
      scene.awaitTrim();
      scene.rig.audit().checkHealed();
    }
  }

  @Test
  void aFullBufferIsNotTrimmedWhileOneReplicaHasTheRows() {
    var scene = new Scene(1, SMALL_BUFFER, 3);
    Member fed = scene.rig.anyNode();
    scene.write(fed, scene.newReadings(10));
    scene.awaitTrim();

    scene.swallow(
        (to, message) -> message instanceof MergeMessage.Slices && !to.equals(fed.host()));
    scene.feed(fed, 6 * SECONDS);

    assertTrue(scene.world.meters().count("client write OVERLOADED") > 0);
    assertTrue(scene.status().bufferBytes() >= 1 << 13);
    scene.finish();
  }

  @Test
  void aLayerDoesNotTakeOverWhileOneReplicaHasItsRows() {
    var scene = new Scene(1, Settings.tiny(), 3);
    Member fed = scene.rig.anyNode();
    var starved = new HashSet<Host>();
    scene.swallow((to, message) -> {
      boolean lost = message instanceof TileMessage.ScanPage && !to.equals(fed.host());
      if (lost) {
        starved.add(to);
      }
      return lost;
    });

    scene.feed(fed, 8 * SECONDS);

    assertEquals(2, starved.size());
    assertEquals(0, scene.world.meters().count("gridfold_tile_splits_total"));
    scene.finish();
  }

  /** With the third machine lost, two of each new tile's replicas share one. */
  @Test
  void aLayerDoesNotTakeOverWhileOneMachineHasItsRows() {
    var scene = new Scene(1, Settings.tiny(), 4, 3);
    List<Member> alone =
        scene.nodes().stream()
            .filter(node -> scene.rig.cluster().on(node.machine()).size() == 1)
            .toList();
    Member lost = alone.getFirst();
    Member starved = alone.getLast();
    scene.rig.cluster().remove(lost);
    scene.rig.health().await(() -> scene.rig.health().shows(lost, "given_up"), "it is waited for");

    var withheld = new ArrayList<Message>();
    scene.swallow((to, message) ->
        message instanceof TileMessage.ScanPage
            && to.equals(starved.host())
            && withheld.add(message));
    scene.feed(starved, 8 * SECONDS);
    assertFalse(withheld.isEmpty());
    assertEquals(0, scene.world.meters().count("gridfold_tile_splits_total"));

    scene.swallow((_, _) -> false);
    scene.feed(starved, 8 * SECONDS);
    assertTrue(scene.world.meters().count("gridfold_tile_splits_total") > 0);
    scene.export(starved);
    scene.rig.history().check();
  }

  @Test
  void aDrainedReplicaStaysWhileAnotherIsBehindTheBuffer() {
    var scene = new Scene(1, SMALL_BUFFER, 4);
    scene.write(scene.rig.anyNode(), scene.newReadings(10));
    List<Member> replicas = scene.replicas();
    Member sound = replicas.get(0);
    Member behind = replicas.get(1);
    Member leaving = replicas.get(2);
    scene.swallow((to, message) ->
        to.equals(behind.host())
            && (message instanceof MergeMessage.Slices
                || message instanceof TileMessage.CopyOffer));
    scene.feed(sound, 3 * SECONDS);

    scene.rig.insist("a drain", outcome -> scene.rig.client().drain(sound, leaving, outcome));
    scene.feed(sound, 8 * SECONDS);

    assertTrue(scene.world.meters().count("gridfold_tile_moves_total") > 0);
    assertTrue(scene.replicas().contains(leaving));
    scene.swallow((_, _) -> false);
    scene
        .rig
        .health()
        .await(() -> scene.rig.health().shows(leaving, "drained"), "the drain goes on");
    scene.rig.cluster().remove(leaving);
    scene.finish();
  }

  /** It hears of none of the cuts that it lacks, since the ledger's snapshot has none of them. */
  @Test
  void aReplicaThatWasCutOffWhileTheBufferWasTrimmedCopiesItsTile() {
    var scene = new Scene(1, Scene.oneTile(), 3);
    Member leader = scene.rig.health().inLedger("leader").getFirst();
    Member away = scene.rig.health().inLedger("member").getFirst();
    scene.write(leader, scene.newReadings(10));
    scene.awaitTrim();

    scene.world.network().isolate(List.of(away.host()));
    scene.feed(leader, SECONDS);
    scene.awaitTrim();
    scene.passCuts(leader, 60);
    scene.world.network().heal();

    scene.finish();
  }

  /** No checkpoint falls due, so the buffer holds the only copies. */
  @Test
  void emptiedNodesGetTheirChunksBackOneAfterAnother() {
    var scene = new Scene(1, Scene.oneTile().with("checkpointNanos", NEVER), 3);
    scene.feed(scene.rig.anyNode(), SECONDS / 2);

    for (Member node : scene.nodes()) {
      node.host().crash();
      node.host().disk().wipe();
      scene.world.runFor(2 * SECONDS);
      scene.rig.health().await();
      scene.rig.audit().checkHealed();
    }

    assertTrue(scene.status().bufferBytes() > 0);
    scene.export(scene.rig.anyNode());
    assertEquals(1, scene.rig.history().check().exact());
  }

  @Test
  void aNodeThatMissedChunksIsNotReadyWithoutThem() {
    var scene = new Scene(1, Scene.oneTile().with("checkpointNanos", NEVER), 3);
    scene.feed(scene.rig.anyNode(), SECONDS / 2);
    Member emptied = scene.rig.anyNode();

    scene.swallow((_, message) -> message instanceof IntakeMessage.FetchedChunks);
    emptied.host().crash();
    emptied.host().disk().wipe();
    scene.world.runFor(5 * SECONDS);

    assertFalse(emptied.isReady());
    assertTrue(scene.rig.health().shows(emptied, "catching_up"));
  }

  @Test
  void whatAReplicaSyncedBeforeItWasEmptiedIsNeverCommitted() {
    var scene = new Scene(1, Scene.oneTile(), 3);
    scene.write(scene.rig.anyNode(), scene.newReadings(10));
    scene.awaitTrim();
    var second = new ArrayList<Host>();
    scene
        .world
        .network()
        .setFilter((_, to, message) ->
            !(message instanceof IntakeMessage.StoreChunk) || (second.isEmpty() && second.add(to)));
    scene.swallow((_, message) -> message instanceof LeaderMessage.Report);
    scene
        .rig
        .client()
        .write(scene.rig.anyNode(), scene.dataset.newBatch(scene.newReadings(5)), Outcome.IGNORE);
    scene.world.runFor(100 * MILLIS);

    second.getFirst().crash();
    second.getFirst().disk().wipe();
    scene.world.runFor(6 * SECONDS);
    scene.rig.health().await();
    scene.swallow((_, _) -> false);
    scene.world.runFor(SECONDS);

    scene.world.network().setFilter((_, _, _) -> true);
    scene.finish();
  }

  /** A source that has restarted may have offered other files under the same number. */
  @Test
  void aRequestForBytesOutsideAnOfferOnlyFailsThatCopy() {
    var scene = new Scene(1, Scene.oneTile(), 3);
    scene.write(scene.rig.anyNode(), scene.newReadings(10));
    scene.awaitTrim();
    var wrong = new ArrayDeque<>(List.of(List.of(0, 1 << 20), List.of(99, 0)));
    scene
        .world
        .network()
        .setWrapper((_, message) -> {
          if (message instanceof TileMessage.AskBytes ask
              && wrong.poll() instanceof List<Integer> place) {
            return new TileMessage.AskBytes(
                ask.call(), ask.offer(), place.getFirst(), place.getLast(), ask.length());
          }
          return message;
        });

    Host emptied = scene.rig.anyNode().host();
    emptied.crash();
    emptied.disk().wipe();
    scene.world.runFor(3 * SECONDS);

    assertTrue(wrong.isEmpty());
    scene.finish();
  }

  /** The buffer is not trimmed meanwhile, which would have the part dropped as too old. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSavedPartOfAHandOverDoesNotCountAsAll(boolean slabs) {
    Settings settings =
        Settings.tiny()
            .with("tileMaxRows", 1L << 20)
            .with("memoryBytes", 1L << 17)
            .with("tileRowsPerSecond", 100)
            .with("pageBytes", 256)
            .with("checkpointNanos", 10 * SECONDS);
    var scene = new Scene(1, slabs ? settings : settings.with("hotBytes", 0L), 3);
    Member leader = scene.rig.health().inLedger("leader").getFirst();
    Member victim = scene.rig.health().inLedger("member").getFirst();
    // No hand-over ends there, so any manifest of a new tile names only a part.
    scene.swallow((to, message) ->
        to.equals(victim.host())
            && message instanceof TileMessage.ScanPage page
            && page.rest().isEmpty());
    scene.write(leader, scene.newReadings(600));
    BooleanSupplier saved = () -> !ForkScene.paths(victim, "tiles/(?!1-1/).*/manifest").isEmpty();
    for (int i = 0; !scene.world.runUntil(saved, 50 * MILLIS); i++) {
      assertTrue(i < 100, "no part is saved");
      scene
          .rig
          .client()
          .write(leader, scene.dataset.newBatch(scene.newReadings(10)), Outcome.IGNORE);
    }
    victim.host().crash();
    scene.swallow((_, _) -> false);
    scene.world.runFor(3 * SECONDS);
    assertTrue(scene.world.meters().count("gridfold_tile_splits_total") > 0);
    scene.finish();
  }

  /** The whole first tile moves, and is so large that each new replica saves it in parts. */
  @ParameterizedTest
  @ValueSource(ints = {2, 8, 16, 24, 32, 40, 44, 48})
  void aCrashAmidAHandOverLeavesNoPartThatCountsAsAll(int pages) {
    var scene =
        new Scene(
            pages,
            Settings.tiny()
                .with("tileMaxRows", 1L << 20)
                .with("memoryBytes", 1L << 17)
                .with("tileRowsPerSecond", 100)
                .with("pageBytes", 256),
            3);
    Member victim = scene.rig.health().inLedger("member").getFirst();
    int[] left = {pages};
    scene.swallow((to, message) -> {
      if (message instanceof TileMessage.ScanPage && to.equals(victim.host()) && --left[0] == 0) {
        scene.world.after(0, to::crash);
      }
      return false;
    });

    Member leader = scene.rig.health().inLedger("leader").getFirst();
    scene.write(leader, scene.newReadings(300));
    scene.feed(leader, 4 * SECONDS);

    assertTrue(left[0] <= 0, "the hand-over was too short");
    assertTrue(scene.world.meters().count("gridfold_tile_splits_total") > 0);
    scene.finish();
  }
}
