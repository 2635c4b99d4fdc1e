package io.gridfold.sim;

import static io.gridfold.env.Tuning.MILLIS;
import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.api.Erasure;
import io.gridfold.consensus.ConsensusMessage.RaftAppend;
import io.gridfold.env.Disk;
import io.gridfold.env.NodeId;
import io.gridfold.node.salvage.Salvage;
import io.gridfold.runtime.FileDisk;
import io.gridfold.sim.check.ErasureOracle.Rule;
import io.gridfold.sim.check.ExportSeen;
import io.gridfold.sim.check.Reading;
import io.gridfold.sim.client.Client.Outcome;
import io.gridfold.sim.client.ErasedFeed;
import io.gridfold.sim.client.Rig;
import io.gridfold.sim.cluster.Member;
import io.gridfold.sim.world.SimDisk;
import io.gridfold.sim.world.World;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A salvage follows the erasures that are sure, and names those that are in doubt. */
final class RecoveredErasuresTest {
  private static final Rule CAR = ErasedFeed.wholly("car1");

  @TempDir Path dir;
  private final Map<String, NodeId> owners = new HashMap<>();
  private final Set<Reading> saved = new HashSet<>();
  private final List<String> losses = new ArrayList<>();
  private Rig rig;
  private Scene scene;
  private ErasedFeed feed;
  private Set<Reading> all;
  private Set<Reading> others;

  private void start(int nodes) {
    rig = Rig.start(new World(1), Scene.oneTile(), nodes, nodes);
    feed = new ErasedFeed(rig);
    scene = new Scene(rig);
    all = new HashSet<>(write(80));
    others = new HashSet<>(all);
    assertTrue(others.removeIf(CAR::matches));
    scene.awaitTrim();
    scene.world.runFor(2 * SECONDS);
  }

  private List<Reading> write(int count) {
    List<Reading> readings = feed.newReadings(count);
    rig.insist("a write", outcome -> feed.write(leader(), readings, true, outcome));
    return readings;
  }

  private Member leader() {
    return rig.health().inLedger("leader").getFirst();
  }

  private void erase(String name, Rule rule) {
    rig.insist("an erasure", outcome -> feed.erase(leader(), name, rule, outcome));
    rig.health().await(() -> feed.isDone(name), "it stays pending");
  }

  private void copy(Member node, String name, UnaryOperator<String> rename) throws IOException {
    owners.put(name, node.host().id());
    Disk disk = node.host().disk().durable();
    for (String path : node.host().disk().paths()) {
      if (!path.endsWith("chain-recent") && rename.apply(path) instanceof String target) {
        Path file = dir.resolve(name).resolve(target);
        Files.createDirectories(file.getParent());
        Files.write(file, disk.read(path, 0, (int) disk.size(path)));
      }
    }
  }

  /** Gives the names of the erasures that it saves. */
  private List<String> recover(String... names) {
    var disks = new TreeMap<String, Disk>();
    List.of(names).forEach(name -> disks.put(name, new FileDisk(dir.resolve(name))));
    saved.clear();
    losses.clear();
    var salvage = new Salvage(disks, owners);
    salvage.read(
        page ->
            IntStream.range(0, page.rows().size())
                .forEach(row -> saved.add(ExportSeen.readingOf(page.rows(), row))),
        loss -> losses.add(loss.what()));
    saved.retainAll(all);
    List<Erasure> erasures = salvage.catalog().erasures(ErasedFeed.DATASET);
    assertTrue(erasures.stream().allMatch(one -> one.dropCut() > 0), "no merge loads the matches");
    return erasures.stream().map(Erasure::name).toList();
  }

  private void assertNamed(String words) {
    assertTrue(losses.stream().anyMatch(loss -> loss.contains(words)), losses::toString);
  }

  @ParameterizedTest
  @ValueSource(strings = {"unfinished copy", "lost manifest", "forgotten"})
  void filesThatCannotBeFilteredAreReadOnlyIfTheyMayBeTheLastCopy(String kind) throws IOException {
    start(3);
    List<Member> nodes = scene.nodes();
    copy(
        nodes.get(2),
        "old",
        path ->
            kind.equals("forgotten")
                ? path
                : path.matches("intake/.*|tiles/.*/manifest")
                    ? null
                    : kind.equals("lost manifest")
                        ? path
                        : path.replaceFirst("/(\\d+\\.(segment|slab|head))", "/incoming/$1"));
    erase("rule", CAR);
    rig.insist("a lifting", outcome -> feed.lift(leader(), "rule", outcome));
    if (kind.equals("forgotten")) {
      nodes.forEach(node -> node.host().skewWallClock(Duration.ofDays(31).toMillis()));
    }
    scene.world.runFor(3 * SECONDS);
    for (int node = 0; node < 2; node++) {
      copy(nodes.get(node), "new" + node, path -> path);
      copy(nodes.get(node), "bare" + node, path -> path.startsWith("tiles/") ? null : path);
    }
    recover("new0", "new1", "old");
    assertEquals(others, saved);
    assertTrue(losses.stream().allMatch(loss -> loss.contains("is missing")), losses::toString);
    recover("bare0", "bare1", "old");
    assertEquals(all, saved);
    assertNamed("[old] cannot show which readings");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLastEntryThatMayNeverHaveCountedIsNamedAndNotFollowed(boolean lifts) throws IOException {
    start(3);
    if (lifts) {
      erase("rule", CAR);
      scene.world.runFor(2 * SECONDS);
    }
    Member leader = leader();
    rig.world()
        .network()
        .setFilter((from, _, message) ->
            !(from == leader.host()
                && message instanceof RaftAppend append
                && !append.entries().isEmpty()));
    if (lifts) {
      feed.lift(leader, "rule", Outcome.IGNORE);
    } else {
      feed.erase(leader, "rule", CAR, Outcome.IGNORE);
    }
    scene.world.runFor(200 * MILLIS);
    copy(leader, "leader", path -> path);
    assertEquals(lifts ? List.of("rule") : List.of(), recover("leader"));
    assertEquals(lifts ? others : all, saved);
    assertNamed((lifts ? "lifts" : "begins") + " the erasure rule");
  }

  @Test
  void filesFromAfterTheLedgersEndKeepTheirCorrections() throws IOException {
    start(3);
    Member node = leader();
    rig.insist("an erasure", outcome -> feed.erase(node, "rule", CAR, outcome));
    scene.world.runFor(20 * MILLIS);
    write(1);
    copy(node, "old", path -> path);
    assertEquals(List.of("rule"), recover("old"));
    assertEquals(others, saved);
    rig.health().await(() -> feed.isDone("rule"), "it stays pending");
    rig.insist("a lifting", outcome -> feed.lift(node, "rule", outcome));
    List<Reading> corrections = all.stream().filter(CAR::matches).toList();
    rig.insist("a write", outcome -> feed.write(node, corrections, true, outcome));
    scene.awaitTrim();
    copy(node, "new", path -> path.matches("(ledger|intake)/.*") ? null : path);
    recover("old", "new");
    assertEquals(all, saved);
    assertNamed("the erasures [rule]");
  }

  @Test
  void twoHistoriesKeepTheErasuresThatBothHave() throws IOException {
    start(1);
    Member node = leader();
    erase("both", CAR);
    node.host().stop(true);
    SimDisk.Image parting = node.host().disk().snapshot();
    rig.health().await();
    write(5);
    copy(node, "live", path -> path);

    node.host().stop(true);
    node.host().disk().rollBack(parting);
    node.trustFolder();
    rig.health().await();
    erase("trial", ErasedFeed.wholly("car2"));
    copy(node, "trial", path -> path);
    assertEquals(List.of("both"), recover("live", "trial"));
    assertEquals(others, saved);
    assertNamed("only some forks have the erasures [trial]");
  }
}
