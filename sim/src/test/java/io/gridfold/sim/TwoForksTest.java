package io.gridfold.sim;

import static io.gridfold.env.Tuning.SECONDS;
import static io.gridfold.sim.ForkScene.LIVE;
import static io.gridfold.sim.ForkScene.OTHER;
import static io.gridfold.sim.ForkScene.paths;
import static io.gridfold.sim.ForkScene.putBack;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.api.RestoreStep;
import io.gridfold.control.health.ControlMessage.Heartbeats;
import io.gridfold.ledger.LedgerMessage.TellCut;
import io.gridfold.ledger.LedgerMessage.TimedCut;
import io.gridfold.node.salvage.Salvage;
import io.gridfold.reading.Periods;
import io.gridfold.reading.Tags;
import io.gridfold.runtime.FileDisk;
import io.gridfold.sim.client.Client;
import io.gridfold.sim.cluster.Member;
import io.gridfold.sim.cluster.Settings;
import io.gridfold.sim.world.Host;
import io.gridfold.sim.world.SimDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A ledger forks when all its voters go back to older folders, or in a trial on copies. No node may
 * mix the forks. In a cluster of five or more, the late node sees only the live fork, and the early
 * node only the second.
 */
@Execution(ExecutionMode.CONCURRENT)
@ParameterizedClass
@ValueSource(ints = {4, 10})
final class TwoForksTest {
  /**
   * On four, only the first three nodes vote. On five, the early and the late one have logs too.
   */
  @Parameter private int mostMachines;

  private ForkScene scene;
  private Member founder;
  private Member early;
  private Member late;
  private List<SimDisk.Image> older;

  /** With a restart at the copy, both forks begin with a new leader. 2,100 cuts take a snapshot. */
  @ParameterizedTest
  @CsvSource({"false, 0", "false, 100", "true, 0", "true, 100", "false, 2100"})
  void aPausedNodeOfTheLostForkStops(boolean restart, int cuts) {
    begin(5);
    writeTheLiveFork(restart);
    late.host().pause();
    writeTheSecondFork(cuts);
    late.host().resume();
    assertStopsWithItsFolderWhole(late);
  }

  /** It needs no entry, so only the round can tell. With a fan-out of three it asks a relay. */
  @ParameterizedTest
  @ValueSource(ints = {36, 3})
  void evenIfBothForksAreAtTheSameCut(int fanOut) {
    begin(10, Scene.oneTile().with("fanOut", fanOut));
    var others = scene.nodes.stream().filter(node -> !node.equals(late)).toList();
    var folders = scene.copy(others);
    writeTheLiveFork(false);
    scene.passCuts(founder, 100);
    long cut = scene.cut(late);
    late.host().pause();
    others.forEach(node -> putBack(node, ".*", folders.get(others.indexOf(node)), true));
    writeTheSecondFork(0);
    scene.world.runFor(10 * SECONDS);
    scene.passCuts(founder, (int) (cut - scene.cut(founder)));
    assertEquals(cut, scene.cut(founder));
    scene
        .world
        .network()
        .setFilter(
            (from, _, message) -> !(from.equals(late.host()) && message instanceof Heartbeats));
    late.host().resume();
    scene.assertNeverAnswers(late);
  }

  /** Here nothing but the replies shows the fork, so no other defence can step in. */
  @ParameterizedTest
  @ValueSource(ints = {36, 3})
  void noRoundCountsACutThatAnotherProcessWrote(int fanOut) {
    var live = new Scene(1, Scene.oneTile().with("fanOut", fanOut), 7, 3);
    live.write(live.rig.anyNode(), live.newReadings(5));
    live.world
        .network()
        .setWrapper((_, message) ->
            (message instanceof TimedCut timed ? timed.tell() : message) instanceof TellCut tell
                ? new TellCut(
                    tell.round(),
                    tell.cut(),
                    tell.relay(),
                    tell.early(),
                    tell.leaderless(),
                    tell.writer() + 1)
                : message);
    var answered = new ArrayList<Boolean>();
    live.nodes().forEach(node -> live.rig.client().exportAll(node, answered::add));
    live.world.runFor(6 * SECONDS);
    assertEquals(Collections.nCopies(7, false), answered);
  }

  @ParameterizedTest
  @CsvSource({"0, false", "100, false", "100, true"})
  void soDoesOneThatWasStopped(int cuts, boolean votersRestart) {
    begin(5);
    writeTheLiveFork(false);
    scene.stop(late);
    writeTheSecondFork(cuts);
    if (votersRestart) {
      restartTheVoters();
    }
    scene.cluster.release(late);
    assertStopsWithItsFolderWhole(late);
  }

  /**
   * The other parts' notes are renewed only by a start or a new stream, so they may be this old.
   */
  @Test
  void evenIfOnlyTheNoteOfItsTilesShowsTheLostFork() {
    begin(5);
    var before = scene.copy(List.of(late)).getFirst();
    writeTheLiveFork(false);
    scene.stop(late);
    putBack(late, "(ledger|intake)/chain.*", before, false);
    writeTheSecondFork(100);
    scene.cluster.release(late);
    assertStopsWithItsFolderWhole(late);
  }

  @ParameterizedTest
  @CsvSource({"false, 0", "false, 100", "true, 0", "true, 100"})
  void aNodeOfTheSecondForkIsSetAsideOnceTheLiveOneIsPutBack(boolean restart, int cuts) {
    begin(5);
    writeTheLiveFork(restart);
    scene.stop(late);
    var newer = scene.copy(scene.voters);
    writeTheSecondFork(cuts);
    scene.restartVotersOn(newer);
    scene.cluster.release(late);
    assertIsSetAside(early);
  }

  @ParameterizedTest
  @CsvSource({
    "5, tiles/.*, true",
    "5, tiles/.*, false",
    "5, ledger/.*, true",
    "3, tiles/.*, true",
    "3, tiles/\\d.*, true",
    "3, intake/.*, true",
    "3, ledger/.*, true",
    "3, ledger/.*, false"
  })
  void soIsAPartOfAFolder(int nodes, String part, boolean reboot) {
    begin(nodes);
    var trial = scene.runTrial(0);
    scene.write(founder, LIVE);
    scene.passCuts(founder, 100);
    Member replica = nodes > 3 ? early : founder;
    for (int i = 0; i < 10; i++) {
      // Each opens new streams, so that the trial's ids are all in use here too.
      scene.nodes.forEach(node -> node.host().crash());
      scene.awaitReady(scene.nodes);
    }
    putBack(replica, part, trial.get(scene.nodes.indexOf(replica)), reboot);
    assertIsSetAside(replica);
  }

  @ParameterizedTest
  @ValueSource(strings = {"ledger/chain", "tiles/chain.*", ".*/chain.*", ".*/(chain|stamp-).*"})
  void andThoughItsSmallFilesAreLost(String lacking) {
    begin(5);
    writeTheLiveFork(true);
    scene.passCuts(founder, 100);
    restartTheVoters();
    scene.stop(late);
    var newer = scene.copy(scene.voters);
    writeTheSecondFork(0);
    scene.stop(early);
    scene.restartVotersOn(newer);
    paths(early, lacking).forEach(early.host().disk()::loseFile);
    paths(founder, ".*/chain.*").forEach(founder.host().disk()::flipBit);
    scene.nodes.forEach(scene.cluster::release);
    assertIsSetAside(early);
  }

  @ParameterizedTest
  @CsvSource({
    "ledger/.*, true",
    "ledger/.*, false",
    "tiles/.*, true",
    "intake/.*, true",
    "(?!intake/).*, true"
  })
  void aLoneNodeWithOnlyAPartOfTheLiveForkPutBackStops(String part, boolean reboot) {
    begin(1);
    writeTheLiveFork(true);
    restartTheVoters();
    scene.write(founder, LIVE);
    var newer = scene.copy(scene.voters);
    writeTheSecondFork(0);
    scene.write(founder, OTHER);
    putBack(founder, part, newer.getFirst(), reboot);
    scene.assertNeverAnswers(founder);

    scene.restartVotersOn(newer);
    scene.assertServe(scene.nodes);
  }

  /** The tiles' note may be from before the copy, and then only their stamp tells. */
  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true", "false, false"})
  void aFounderStopsOnTilesThatItWroteJustAfterItsFolderWasCopied(boolean reboot, boolean noted) {
    begin(1);
    writeTheLiveFork(false);
    if (!noted) {
      putBack(founder, "tiles/chain.*", older.getFirst(), false);
    }
    var newer = scene.copy(scene.voters);
    scene.restartVotersOn(older);
    scene.passCuts(founder, 100);
    putBack(founder, "tiles/.*", newer.getFirst(), reboot);
    scene.assertNeverAnswers(founder);
    assertTrue(
        scene.stops.getFirst().contains("'tiles/1-1' lacks the stamp"), scene.stops::toString);
  }

  /** Node 0 is a voter, and node 4 is not. The trial is the longer fork, or the shorter. */
  @ParameterizedTest
  @CsvSource({
    "0, 200, false, false", "0, 200, true, false", "0, 200, false, true", "0, 200, true, true",
    "4, 200, false, false", "4, 200, true, false", "4, 200, false, true", "4, 200, true, true",
    "0, 0, false, false", "0, 0, true, true", "4, 0, false, false", "4, 0, true, true"
  })
  void aTrialThatBeganBeforeTheLiveFounderRestartedDoesNotStopIt(
      int stricken, int cuts, boolean reboot, boolean allRestart) {
    begin(5);
    scene.nodes.forEach(scene::stop);
    var trial = scene.runTrial(cuts);
    scene.nodes.forEach(scene.cluster::release);
    scene.awaitReady(scene.nodes);
    scene.write(founder, LIVE);
    scene.passCuts(founder, 100);
    if (allRestart) {
      scene.nodes.stream().map(Member::host).forEach(reboot ? Host::reboot : Host::crash);
    }
    putBack(scene.nodes.get(stricken), ".*", trial.get(stricken), reboot);
    assertIsSetAside(scene.nodes.get(stricken));
  }

  /** Its seed gives the new node the second fork's map. */
  @Test
  void aNodeThatCannotHearTheVotersMisleadsNoOther() {
    begin(5);
    writeTheLiveFork(true);
    scene.stop(late);
    var newer = scene.copy(scene.voters);
    writeTheSecondFork(100);
    scene
        .world
        .network()
        .block(scene.voters.stream().map(Member::host).toList(), List.of(early.host()));
    scene.restartVotersOn(newer);
    scene.cluster.release(late);
    scene.world.runFor(5 * SECONDS);
    Member added = scene.cluster.join("m5", List.of(early.host().id(), founder.host().id()));
    added.host().disk().allowStops(_ -> {});
    scene.awaitReady(List.of(added));
    scene.assertServe(List.of(added, founder, late));
  }

  /** The second fork deletes a dataset to which the live one adds, or gives its id to another. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSalvageKeepsTheForksApart(boolean lacksNotes, @TempDir Path dir) throws IOException {
    begin(3);
    writeTheLiveFork(true);
    if (lacksNotes) {
      scene.write(founder, "first", LIVE);
    }
    Member kept = scene.voters.getLast();
    scene.stop(kept);
    var folders = new ArrayList<>(List.of(ForkScene.save(kept, dir)));
    scene.cluster.release(kept);
    scene.restartVotersOn(older);
    scene.passCuts(founder, 100);
    if (lacksNotes) {
      scene.write(founder, "second", OTHER);
    } else {
      scene.insist(founder, service -> Client.naming(service).delete("d"));
    }
    scene.world.runFor(2 * SECONDS);
    scene.stop(founder);
    folders.add(ForkScene.save(founder, dir));
    for (String part : lacksNotes ? List.of("ledger", "tiles", "intake") : List.<String>of()) {
      for (Path folder : folders) {
        Files.delete(folder.resolve(part).resolve("chain"));
        Files.deleteIfExists(folder.resolve(part).resolve("chain-recent"));
      }
    }
    var losses = new ArrayList<String>();
    assertEquals(
        lacksNotes
            ? Map.of("d", scene.due, "first", 5 * LIVE, "second", 5 * OTHER)
            : Map.of("d", scene.due),
        ForkScene.salvage(folders, losses));
    assertTrue(losses.getLast().contains("different forks"), losses::toString);
  }

  /** Each fork has half of another restore, so the joined dataset lacks readings of both. */
  @Test
  void aSalvageKeepsTheUnfinishedRestoresOfBothForks(@TempDir Path dir) throws IOException {
    begin(3);
    writeTheLiveFork(true);
    beginRestore("a", Periods.of(100, 200));
    Member kept = scene.voters.getLast();
    scene.stop(kept);
    var live = new FileDisk(ForkScene.save(kept, dir));
    scene.cluster.release(kept);
    writeTheSecondFork(100);
    beginRestore("b", Periods.of(300, 400));
    scene.stop(founder);
    var second = new FileDisk(ForkScene.save(founder, dir));
    assertEquals(
        List.of("a=100-200;b=300-400"),
        new Salvage(Map.of("live", live, "second", second), Map.of())
            .catalog().datasets().stream()
                .filter(dataset -> dataset.name().equals("d"))
                .map(dataset -> dataset.unrestored().text())
                .toList());
  }

  private void beginRestore(String source, Periods times) {
    var step = RestoreStep.beginning(Tags.NONE, "", source, times, 0);
    scene.insist(founder, service -> service.restore("d", step, 0));
    scene.world.runFor(2 * SECONDS);
  }

  private void begin(int nodes) {
    begin(nodes, Scene.oneTile());
  }

  private void begin(int nodes, Settings settings) {
    scene = new ForkScene(1, nodes, Math.min(nodes, mostMachines), settings);
    founder = scene.voters.getFirst();
    if (scene.nodes.size() > 3) {
      var others = new ArrayList<>(scene.nodes.subList(3, scene.nodes.size()));
      early =
          others.stream()
              .filter(node -> !paths(node, ".*manifest").isEmpty())
              .findFirst()
              .orElseThrow();
      others.remove(early);
      late = others.getLast();
    }
    older = scene.copy(scene.voters);
  }

  private void writeTheLiveFork(boolean restart) {
    if (early != null) {
      scene.stop(early);
    }
    if (restart) {
      scene.voters.forEach(voter -> voter.host().crash());
      older = scene.copy(scene.voters);
    }
    scene.write(founder, LIVE);
    scene.passCuts(founder, 30);
    scene.world.runFor(8 * SECONDS);
  }

  private void writeTheSecondFork(int cuts) {
    scene.restartVotersOn(older);
    if (early != null) {
      scene.cluster.release(early);
      scene.awaitReady(List.of(early));
    }
    scene.write(founder, OTHER);
    scene.passCuts(founder, cuts);
    scene.world.runFor(2 * SECONDS);
    assertEquals(List.of(), scene.stops);
  }

  private void restartTheVoters() {
    scene.voters.forEach(voter -> voter.host().crash());
    scene.passCuts(founder, 10);
    scene.world.runFor(2 * SECONDS);
  }

  private void assertStopsWithItsFolderWhole(Member node) {
    String data = "tiles/\\d.*|intake/.*log";
    List<String> before = paths(node, data);
    scene.assertNeverAnswers(node);
    assertTrue(scene.stops.getFirst().contains("lost its newest entries"), scene.stops::toString);
    assertEquals(before, paths(node, data));
    scene.assertOnlyStopped(node);
  }

  private void assertIsSetAside(Member node) {
    scene.assertServe(List.of(node));
    scene.assertServe(scene.nodes);
    scene.health.await();
    scene.health.await(() -> scene.health.warns(node.name() + " has set aside"), "no warning");
    scene.write(node, LIVE);
    scene.assertServe(scene.nodes);
    scene.assertOnlyStopped(node);
  }
}
