package io.gridfold.sim;

import static io.gridfold.env.Tuning.MILLIS;
import static io.gridfold.env.Tuning.SECONDS;
import static io.gridfold.sim.ForkScene.LIVE;
import static io.gridfold.sim.ForkScene.paths;
import static io.gridfold.sim.ForkScene.putBack;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.sim.cluster.Member;
import io.gridfold.sim.world.SimDisk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Stamps never cost a sound folder anything, and setting aside never loses a file. */
@Execution(ExecutionMode.CONCURRENT)
final class StampsTest {
  private static final String DATA = "tiles/\\d.*|intake/\\d+\\.log";

  private ForkScene scene;

  static LongStream seeds() {
    return LongStream.rangeClosed(1, Long.getLong("seeds", 21));
  }

  /** All nodes at once, so that whatever they set aside would be the last copy. */
  @ParameterizedTest
  @CsvSource({"1, false", "1, true", "3, false", "3, true"})
  void startsMayEndAtAnyDiskCall(int nodes, boolean losePower) {
    scene = new ForkScene(1, nodes);
    int calls = 0;
    do {
      scene.awaitReady(scene.nodes);
      scene.world.runFor(SECONDS);
      scene.write(scene.nodes.getFirst(), LIVE);
      scene.nodes.forEach(node -> node.host().crash());
    } while (cutStartsShort(scene.nodes, ++calls, losePower));
    assertTrue(calls > 50, "only " + calls + " calls were struck");
    assertNothingWasDoubted();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void orLoseASmallFileOrFindTheirDiskFull(long seed) {
    scene = new ForkScene(seed, 1 + 2 * (int) (seed % 3));
    var random = scene.world.random();
    for (int step = 0; step < 8; step++) {
      Member node = scene.world.pick(scene.nodes);
      SimDisk disk = node.host().disk();
      node.host().crash();
      switch (random.nextInt(4)) {
        case 0 -> disk.loseFile(scene.world.pick(paths(node, ".*/(chain|stamp-).*")));
        case 1 -> disk.flipBit(scene.world.pick(paths(node, ".*/chain")));
        case 2 -> disk.fill(random.nextInt(2) * random.nextLong(20_000));
        default -> {}
      }
      for (int start = 0; start < 3; start++) {
        cutStartsShort(List.of(node), 1 + random.nextInt(150), random.nextBoolean());
        node.host().crash();
      }
      disk.makeRoom();
      scene.awaitReady(scene.nodes);
      scene.write(node, LIVE);
      scene.world.runFor(random.nextLong(SECONDS));
    }
    assertNothingWasDoubted();
  }

  /** After a crash there is also a power loss, which may undo what that start left unsynced. */
  @ParameterizedTest
  @CsvSource({"(tiles|intake)/.*, false", "(tiles|intake)/.*, true", ".*, false", ".*, true"})
  void settingAsideMayEndAtAnyDiskCall(String parts, boolean losePower) {
    scene = new ForkScene(1, 3);
    SimDisk.Image trial = scene.runTrial(0).getLast();
    Member node = scene.nodes.getLast();
    scene.write(node, LIVE);
    for (int i = 0; i < 20; i++) {
      // Until this fork has used all the cuts and streams that the trial did.
      node.host().crash();
      scene.passCuts(node, 3);
    }
    int calls = 0;
    for (boolean struck = true; struck; ) {
      putBack(node, parts, trial, losePower);
      List<String> files = paths(node, DATA);
      assertEquals(
          Set.of("tiles", "intake"),
          Set.copyOf(files.stream().map(path -> path.substring(0, path.indexOf('/'))).toList()));
      if (parts.equals(".*")) {
        assertTrue(
            scene.world.runUntil(
                () -> !paths(node, "other-fork").isEmpty() && !node.host().isUp(), 30 * SECONDS));
      }
      struck = cutStartsShort(List.of(node), ++calls, losePower);
      scene.assertServe(List.of(node));
      node.host().losePower();
      scene.assertServe(List.of(node));
      scene.awaitReady(scene.nodes);
      assertEquals(
          files.stream().map(path -> path.replaceFirst("\\w+", "$0/set-aside/1/$0")).toList(),
          paths(node, ".*/set-aside/.*/(" + DATA + ")"),
          "at call " + calls);
    }
    assertTrue(calls > 80, "only " + calls + " calls were struck");
    scene.assertOnlyStopped(node);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOldFolderKeepsWhatItsNotesProve(boolean reboot) {
    scene = new ForkScene(1, 3);
    Member node = scene.nodes.getLast();
    SimDisk.Image old = node.host().disk().snapshot();
    node.host().crash();
    scene.write(node, LIVE);
    putBack(node, ".*", old, reboot);
    assertNothingWasDoubted();
  }

  /** A node that gets its name back from a twin finds its folder so, if it stopped amid a feed. */
  @Test
  void andACheckpointThatIsNewerThanThoseIfItsOriginIsOfThisFork() {
    scene = new ForkScene(1, 3);
    Member node = scene.nodes.getLast();
    SimDisk.Image older = node.host().disk().snapshot();
    List<String> files = paths(node, "tiles/\\d.*");
    scene.write(node, LIVE);
    scene.world.runFor(2 * SECONDS);
    assertNotEquals(files, paths(node, "tiles/\\d.*"));
    SimDisk.Image old = node.host().disk().snapshot();
    node.host().crash();
    scene.passCuts(node, 1);
    putBack(node, ".*", old, true);
    putBack(node, "tiles/chain.*", older, true);
    assertNothingWasDoubted();
  }

  @ParameterizedTest
  @ValueSource(strings = {"tiles/.*", "intake/.*"})
  void aLoneNodesPartThatWasNotMountedForAStartStillFits(String part) {
    scene = new ForkScene(1, 1);
    Member node = scene.nodes.getFirst();
    node.host().crash();
    scene.write(node, LIVE);
    node.host().crash();
    SimDisk.Image whole = node.host().disk().snapshot();
    paths(node, part).forEach(node.host().disk()::loseFile);
    assertTrue(scene.world.runUntil(() -> !scene.stops.isEmpty(), 30 * SECONDS));
    putBack(node, part, whole, false);
    scene.stops.clear();
    assertNothingWasDoubted();
  }

  /** Three harmed disks are beyond the guarantees. */
  @Test
  void lastCopiesThatAreSetAsideCountAsMissingAndCanBeSaved(@TempDir Path dir) throws IOException {
    scene = new ForkScene(1, 3);
    Member first = scene.nodes.getFirst();
    scene.write(first, LIVE);
    scene.world.runFor(10 * MILLIS);
    scene.nodes.forEach(StampsTest::loseStampsAndNotes);
    scene.world.runFor(60 * SECONDS);
    scene.nodes.forEach(node -> assertEquals(Optional.empty(), scene.sum(node)));

    scene.nodes.forEach(scene::stop);
    Path folder = ForkScene.save(first, dir);
    var losses = new ArrayList<String>();
    assertEquals(Map.of(), ForkScene.salvage(List.of(folder), losses));
    assertTrue(losses.toString().contains("tiles/set-aside/1 holds files"), losses::toString);
    var all =
        List.of(folder, folder.resolve("tiles/set-aside/1"), folder.resolve("intake/set-aside/1"));
    assertEquals(Map.of("d", scene.due), ForkScene.salvage(all, losses));
  }

  @Test
  void theStatusWarnsUntilWhatWasSetAsideIsDeleted() {
    scene = new ForkScene(1, 3);
    Member node = scene.nodes.getLast();
    loseStampsAndNotes(node);
    scene.health.await();
    node.host().losePower();
    scene.world.runFor(30 * SECONDS);
    assertTrue(scene.health.warns("n2 has set aside 1 MiB"));
    paths(node, ".*/set-aside/.*").forEach(node.host().disk()::loseFile);
    node.host().crash();
    node.host().disk().rollBack(node.host().disk().snapshot());
    scene.health.await();
    scene.health.await(() -> !scene.health.warns("set aside"), "it still warns");
    scene.assertServe(scene.nodes);
  }

  @Test
  void aRunningNodeWritesLostStampsAgain() {
    scene = new ForkScene(1, 1);
    Member node = scene.nodes.getFirst();
    paths(node, ".*/(chain|stamp-).*").forEach(node.host().disk()::loseFile);
    scene.world.runFor(2 * SECONDS);
    node.host().losePower();
    assertNothingWasDoubted();
  }

  private static void loseStampsAndNotes(Member node) {
    node.host().crash();
    paths(node, ".*/(chain|stamp-).*").forEach(node.host().disk()::loseFile);
  }

  /**
   * Ends the next start of each at its nth disk call. Says whether any came before its check ended.
   */
  private boolean cutStartsShort(List<Member> some, int calls, boolean losePower) {
    assertTrue(calls < 500, () -> "they never get ready; " + scene.stops);
    var begun = new HashMap<Member, Long>();
    for (Member node : some) {
      node.prepareWith(_ -> {
        if (begun.putIfAbsent(node, node.host().starts()) == null) {
          node.host().crashAtDiskCall(calls, losePower);
        }
      });
    }
    Predicate<Member> ended =
        node ->
            begun.containsKey(node)
                && (!node.host().isUp() || node.host().starts() > begun.get(node));
    scene.world.runUntil(
        () ->
            some.stream()
                .allMatch(
                    ended.or(node -> begun.containsKey(node) && scene.checked.contains(node))),
        10 * SECONDS);
    some.forEach(node -> node.host().disarm());
    return some.stream().anyMatch(ended);
  }

  private void assertNothingWasDoubted() {
    scene.assertServe(scene.nodes);
    scene.health.await();
    assertEquals(List.of(), scene.stops);
    for (Member node : scene.nodes) {
      assertEquals(List.of(), paths(node, ".*set-aside.*"));
      assertEquals(3, paths(node, ".*/stamp-.*").size());
    }
  }
}
