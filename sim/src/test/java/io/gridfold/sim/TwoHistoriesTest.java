package io.gridfold.sim;

import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.control.ControlMessage.TellHistory;
import io.gridfold.env.Disk;
import io.gridfold.node.Salvage;
import io.gridfold.reading.Box;
import io.gridfold.reading.Buckets;
import io.gridfold.runtime.FileDisk;
import io.gridfold.sim.cluster.Member;
import io.gridfold.sim.world.SimDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A lone founder writes one history with the late node, and a second, from an older folder, with
 * the early one. No node may mix the two.
 */
final class TwoHistoriesTest {
  /** Two batches of five readings and a marker. */
  private static final long DUE = 12;

  private final Scene scene = new Scene(1, Scene.oneTile(), 1);
  private final Member founder = scene.nodes().getFirst();
  private final Member early = join("m1");
  private final Member late = join("m2");
  private SimDisk.Image older;

  @BeforeEach
  void writeAndCopyTheFolder() {
    scene.rig.health().await();
    scene.write(founder, scene.newReadings(5));
    scene.awaitTrim();
    scene.world.runFor(2 * SECONDS);
    older = founder.host().disk().snapshot();
  }

  /** With a restart at the copy, both histories leave the same start at the same cut. */
  @ParameterizedTest
  @CsvSource({"false, 0", "false, 100", "true, 0", "true, 100"})
  void aNodeThatWasPausedStopsTheFounder(boolean restart, int cuts) {
    writeTheFirstHistory(restart);
    late.host().pause();
    writeTheSecondHistory(cuts);
    late.host().resume();
    scene.world.runFor(5 * SECONDS);
    assertTrue(hasStopped(founder), "the founder goes on");
    scene.nodes().forEach(node -> assertEquals(List.of(), counts(node)));
  }

  @ParameterizedTest
  @CsvSource({"false, 0", "false, 100", "true, 0", "true, 100"})
  void aNodeOfTheSecondHistoryStopsOnceTheFirstIsPutBack(boolean restart, int cuts) {
    writeTheFirstHistory(restart);
    stop(late);
    SimDisk.Image newer = founder.host().disk().snapshot();
    writeTheSecondHistory(cuts);

    restartOn(newer);
    scene.rig.cluster().release(late);
    for (int second = 0; second < 10; second++) {
      assertEquals(List.of(), counts(early));
      scene.world.runFor(SECONDS);
    }
    assertTrue(hasStopped(early), "the node of the second history goes on");
    assertEquals(List.of(DUE), counts(founder));
    assertEquals(List.of(DUE), counts(late));

    early.host().disk().wipe();
    assertTrue(scene.world.runUntil(early::isReady, 30 * SECONDS));
    assertEquals(List.of(DUE), counts(early));
  }

  @ParameterizedTest
  @ValueSource(strings = {"ledger/.*", "ledger/.*|history", "tiles/.*", "(?!intake/).*"})
  void aFounderWithOnlyAPartOfTheFirstPutBackStops(String part) {
    writeTheFirstHistory(true);
    restartTheFounder();
    stop(late);
    SimDisk.Image newer = founder.host().disk().snapshot();
    writeTheSecondHistory(0);
    putBack(founder, part, newer);
    if (!part.startsWith("tiles")) {
      // The newer ledger waits to hear from it.
      scene.rig.cluster().release(late);
    }
    assertNeverAnswers(founder);

    restartOn(newer);
    scene.rig.cluster().release(late);
    assertTrue(scene.world.runUntil(late::isReady, 30 * SECONDS));
    List.of(founder, late).forEach(node -> assertEquals(List.of(DUE), counts(node)));
  }

  @Test
  void soDoesOneWithOnlyTheNewerLedgerOfAnEarlierRelease() {
    writeTheFirstHistory(true);
    restartTheFounder();
    stop(late);
    histories(founder).forEach(founder.host().disk()::loseFile);
    SimDisk.Image newer = founder.host().disk().snapshot();
    writeTheSecondHistory(0);
    putBack(founder, "ledger/.*", newer);
    scene.rig.cluster().release(late);
    assertNeverAnswers(founder);
  }

  @Test
  void soDoesAnotherNodeThatKeepsOnlyTheTilesOfTheSecond() {
    writeTheFirstHistory(true);
    restartTheFounder();
    stop(late);
    SimDisk.Image newer = founder.host().disk().snapshot();
    SimDisk.Image earlier = early.host().disk().snapshot();
    writeTheSecondHistory(0);
    stop(early);
    restartOn(newer);
    scene.rig.cluster().release(late);
    assertTrue(scene.world.runUntil(late::isReady, 30 * SECONDS));
    putBack(early, "(?!tiles/).*", earlier);
    scene.rig.cluster().release(early);
    assertNeverAnswers(early);
  }

  /** A folder of 0.4.0 has no such file, so its list begins after the second history's last cut. */
  @ParameterizedTest
  @ValueSource(strings = {"history", "ledger/history", ".*history"})
  void theNodeOfTheSecondStopsThoughTheFounderLacksTheFile(String lacking) {
    writeTheFirstHistory(true);
    scene.passCuts(founder, 100);
    restartTheFounder();
    stop(late);
    histories(founder).stream()
        .filter(path -> path.matches(lacking))
        .forEach(founder.host().disk()::loseFile);
    SimDisk.Image newer = founder.host().disk().snapshot();
    writeTheSecondHistory(0);

    restartOn(newer);
    scene.rig.cluster().release(late);
    assertNeverAnswers(early);
    List.of(founder, late).forEach(node -> assertEquals(List.of(DUE), counts(node)));
  }

  @Test
  void andThoughItsOwnIsDamaged() {
    writeTheFirstHistory(true);
    scene.passCuts(founder, 100);
    stop(late);
    SimDisk.Image newer = founder.host().disk().snapshot();
    writeTheSecondHistory(0);
    stop(early);
    early.host().disk().flipBit("history");

    restartOn(newer);
    scene.nodes().forEach(scene.rig.cluster()::release);
    assertNeverAnswers(early);
  }

  /** A part's copy of the history is written once after each start, and so shows no later cut. */
  @Test
  @ExpectedToFail("it answers")
  void aFounderStopsOnTilesThatItWroteJustAfterItsFolderWasCopied() {
    writeTheFirstHistory(false);
    scene.awaitTrim();
    stop(late);
    SimDisk.Image newer = founder.host().disk().snapshot();
    writeTheSecondHistory(100);
    putBack(founder, "tiles/.*", newer);
    assertNeverAnswers(founder);
  }

  /** Neither history has a record of its starts, as if 0.4.0 had made them all. */
  @Test
  @ExpectedToFail("it answers")
  void aNodeOfASecondHistoryThatAnEarlierReleaseBeganStops() {
    writeTheFirstHistory(true);
    scene.passCuts(founder, 100);
    restartTheFounder();
    stop(late);
    histories(founder).forEach(founder.host().disk()::loseFile);
    SimDisk.Image newer = founder.host().disk().snapshot();
    scene.swallow((_, message) -> message instanceof TellHistory);
    writeTheSecondHistory(0);

    stop(early);
    restartOn(newer);
    scene.swallow((_, _) -> false);
    scene.nodes().forEach(scene.rig.cluster()::release);
    assertNeverAnswers(early);
  }

  /** Its seed gives the new node the second history's map. */
  @Test
  void norDoesOneThatCannotHearTheFounderMisleadOthers() {
    writeTheFirstHistory(true);
    stop(late);
    SimDisk.Image newer = founder.host().disk().snapshot();
    writeTheSecondHistory(100);

    scene.world.network().block(List.of(founder.host()), List.of(early.host()));
    restartOn(newer);
    scene.rig.cluster().release(late);
    scene.world.runFor(5 * SECONDS);
    Member added = scene.rig.cluster().join("m3", List.of(early.host().id(), founder.host().id()));
    scene.rig.cluster().unwatch(added);
    assertTrue(scene.world.runUntil(added::isReady, 60 * SECONDS));
    List.of(founder, late, added).forEach(node -> assertEquals(List.of(DUE), counts(node)));
  }

  /** By the founder's clock, all is as when the first history has been put back. */
  @ParameterizedTest
  @CsvSource({"0, -3600000", "3600000, 0"})
  void aFounderWhoseClockWentBackWithItsFolderIsStoppedToo(long firstMillis, long secondMillis) {
    founder.host().skewWallClock(firstMillis);
    writeTheFirstHistory(true);
    stop(late);
    founder.host().skewWallClock(secondMillis);
    writeTheSecondHistory(100);
    scene.rig.cluster().release(late);
    scene.world.runFor(5 * SECONDS);
    assertTrue(hasStopped(founder), "the founder goes on");
  }

  /** Here the first history is a trial's, which nothing in the folders shows. */
  @Test
  @ExpectedToFail("the live founder stops")
  void aTrialThatBeganBeforeTheLiveFounderRestartedDoesNotStopIt() {
    writeTheFirstHistory(true);
    stop(late);
    writeTheSecondHistory(100);
    scene.rig.cluster().release(late);
    scene.world.runFor(5 * SECONDS);
    assertFalse(hasStopped(founder), "the live founder stops");
  }

  /** As with a founder of 0.4.0. */
  @Test
  void nodesFollowAFounderThatTellsNoHistory() {
    scene.swallow((_, message) -> message instanceof TellHistory);
    founder.host().crash();
    late.host().crash();
    scene.nodes().forEach(node -> scene.write(node, scene.newReadings(5)));
    scene.finish();
  }

  @Test
  void aFounderThatHasLostTheFileStopsNobody() {
    stop(late);
    for (int start = 0; start < 3; start++) {
      founder.host().crash();
      if (start == 1) {
        founder.host().disk().loseFile("history");
      }
      scene.write(founder, scene.newReadings(5));
      scene.world.runFor(2 * SECONDS);
    }
    scene.finish();
  }

  /** Each history gives the next id to another dataset. Folders of 0.4.0 lack the file. */
  @ParameterizedTest
  @ValueSource(strings = {"", "history"})
  void aSalvageKeepsTheirDatasetsApart(String lacking, @TempDir Path dir) throws IOException {
    writeTheFirstHistory(true);
    stop(late);
    writeTheSecondHistory(100);

    var folders = new TreeMap<String, Disk>();
    for (Member node : scene.nodes()) {
      Disk disk = node.host().disk().durable();
      for (String path : node.host().disk().paths()) {
        if (!path.equals(lacking)) {
          Path file = dir.resolve(node.name()).resolve(path);
          Files.createDirectories(file.getParent());
          Files.write(file, disk.read(path, 0, (int) disk.size(path)));
        }
      }
      folders.put(node.name(), new FileDisk(dir.resolve(node.name())));
    }
    var saved = new HashMap<String, Set<String>>();
    var losses = new ArrayList<String>();
    var salvage = new Salvage(folders, Map.of());
    salvage.read(
        page -> {
          for (int row = 0; row < page.rows().size(); row++) {
            saved
                .computeIfAbsent(page.dataset(), _ -> new HashSet<>())
                .add(
                    page.rows().sensor(row)
                        + " "
                        + page.rows().lonE7()[row]
                        + " "
                        + page.rows().timeMillis()[row]);
          }
        },
        loss -> losses.add(loss.what()));
    var sizes = new HashMap<String, Integer>();
    saved.forEach((name, rows) -> sizes.put(name, rows.size()));
    assertEquals(Map.of("d", (int) DUE, "other", 20), sizes);
    assertEquals(3, salvage.catalog().datasets().size());
    assertTrue(losses.getLast().contains("different histories"), losses::toString);
  }

  private void writeTheFirstHistory(boolean restart) {
    stop(early);
    if (restart) {
      stop(founder);
      older = founder.host().disk().snapshot();
      scene.rig.cluster().release(founder);
    }
    scene.write(founder, scene.newReadings(5));
    scene.passCuts(founder, 10);
    scene.world.runFor(2 * SECONDS);
  }

  /** Not through the client, whose checker would object to the first reply. */
  private void writeTheSecondHistory(int cuts) {
    for (Member node : scene.nodes()) {
      scene.rig.cluster().unwatch(node);
      node.host().disk().allowStops(_ -> {});
    }
    restartOn(older);
    scene.rig.cluster().release(early);
    assertTrue(scene.world.runUntil(early::isReady, 30 * SECONDS));
    for (int i = 0; i < cuts; i++) {
      founder
          .host()
          .run(() -> {
            var _ = founder.service().orElseThrow().create("second");
          });
      scene.world.runFor(SECONDS / 20);
    }
    scene.world.runFor(2 * SECONDS);
    assertFalse(hasStopped(founder));
  }

  private void restartTheFounder() {
    founder.host().crash();
    scene.world.runFor(3 * SECONDS);
    scene.passCuts(founder, 10);
    scene.world.runFor(2 * SECONDS);
  }

  private static List<String> histories(Member node) {
    return node.host().disk().paths().stream().filter(path -> path.endsWith("history")).toList();
  }

  /** Replaces the files whose paths match with those of another folder. */
  private static void putBack(Member node, String paths, SimDisk.Image folder) {
    node.host().crash();
    SimDisk disk = node.host().disk();
    SimDisk.Image own = disk.snapshot();
    var all = new TreeSet<>(disk.paths());
    node.host().reboot();
    disk.rollBack(folder);
    all.addAll(disk.paths());
    all.stream().filter(path -> !path.matches(paths)).forEach(path -> disk.rollBack(path, own));
  }

  private void assertNeverAnswers(Member node) {
    for (int second = 0; second < 10; second++) {
      assertEquals(List.of(), counts(node), "it answers");
      scene.world.runFor(SECONDS);
    }
    assertTrue(hasStopped(node), "it goes on");
  }

  private void restartOn(SimDisk.Image folder) {
    founder.host().reboot();
    founder.host().disk().rollBack(folder);
  }

  /** Empty if the node refuses. */
  private List<Long> counts(Member node) {
    var counts = new ArrayList<Long>();
    node.service()
        .ifPresent(service -> {
          var answer = service.aggregate(scene.dataset.name(), List.of(Buckets.of(Box.ALL)));
          if (scene.world.runUntil(answer::isDone, 5 * SECONDS)
              && !answer.isCompletedExceptionally()) {
            counts.add(answer.join().totals().getFirst().count(0));
          }
        });
    return counts;
  }

  private static boolean hasStopped(Member node) {
    return node.host().disk().paths().contains("stopped");
  }

  private Member join(String machine) {
    return scene.rig.cluster().join(machine, List.of(founder.host().id()));
  }

  private void stop(Member node) {
    scene.rig.cluster().holdDown(node);
    node.host().crash();
  }
}
