package io.gridfold.chaos.nemesis;

import io.gridfold.chaos.history.Event.Owed;
import io.gridfold.chaos.history.Mechanism;
import io.gridfold.chaos.history.Promise;
import io.gridfold.chaos.load.Metrics;
import io.gridfold.chaos.load.Pause;
import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.LongSupplier;

/** Disks that are lost, old, damaged or full. Only one node at a time loses anything. */
final class DiskFaults {
  /** Spoils a stopped or paused node's files, and says how. */
  interface Damage {
    String apply(Folder folder, SplittableRandom random) throws IOException;
  }

  private DiskFaults() {}

  static void empty(Stage stage) throws IOException {
    ProcessFaults.killOne(stage).folder.empty();
    stage.waitSeconds(0, 3);
  }

  static void damage(Stage stage, Damage damage) throws IOException {
    stage.note(damage.apply(ProcessFaults.killOne(stage).folder, stage.random));
  }

  /** The node is not restarted, so it must find and repair the damage by itself, and stay up. */
  static void spoilRunning(Stage stage) throws IOException {
    List<Damage> kinds = List.of(Folder::flipBits, Folder::loseFiles, Folder::tearFiles);
    NodeProcess victim = stage.victim();
    stage.oweService(stage.allBut(victim));
    victim.pause();
    String done = kinds.get(stage.random.nextInt(kinds.size())).apply(victim.folder, stage.random);
    victim.resume();
    stage.note(done + " under " + victim);
    stage.waitSeconds(12, 15);
  }

  /** A node that overlooked this would look whole, so it must also count the damage. */
  static void wipeRunning(Stage stage) throws IOException {
    NodeProcess victim = stage.victim();
    stage.oweService(stage.allBut(victim));
    var metrics = new Metrics(stage.operator.api(), stage.history);
    LongSupplier found =
        () -> metrics.sample(victim.target).getOrDefault(Mechanism.DAMAGED_FILES, 0L);
    long before = found.getAsLong();
    stage.note("delete every file under " + victim);
    victim.pause();
    victim.folder.loseEveryFile();
    victim.resume();
    if (!Pause.until(Stage.HEAL_LIMIT, () -> victim.died() || found.getAsLong() > before)) {
      stage.history.incident(Promise.THE_CLUSTER_HEALS, victim + " never missed its files");
    }
    stage.waitSeconds(12, 15);
  }

  static void rollBack(Stage stage) throws IOException {
    NodeProcess victim = stage.victim();
    stage.oweService(stage.allBut(victim));
    remember(stage, victim);
    stage.waitSeconds(1, 8);
    stage.note("kill and roll back " + victim);
    ProcessFaults.killOrReboot(stage, victim);
    victim.folder.rollBack();
  }

  /**
   * One ledger member lags while the other two commit. The leader dies and the third returns with
   * an old or empty disk, so the two that are left are a majority that has forgotten those commits.
   */
  static void hardCase(Stage stage) throws IOException {
    NodeProcess leader = stage.leader();
    List<NodeProcess> followers = stage.inLedger("member");
    if (followers.size() < 2 || followers.contains(leader)) {
      stage.note("skipped, as the ledger is changing");
      return;
    }
    int lagging = stage.random.nextInt(2);
    List<NodeProcess> laggards =
        followers.size() < 4 ? List.of(followers.get(lagging)) : followers.subList(2, 4);
    NodeProcess third = followers.get(1 - lagging);
    boolean emptied = stage.random.nextInt(3) == 0;
    stage.oweService(List.of());
    remember(stage, third);
    stage.note("isolate " + laggards);
    laggards.forEach(laggard -> stage.isolate(laggard, true, true));
    stage.waitSeconds(2, 4);
    stage.note("kill " + leader + "; " + (emptied ? "empty " : "roll back ") + third);
    leader.kill();
    ProcessFaults.killOrReboot(stage, third);
    third.folder.rollBack();
    if (emptied) {
      third.folder.empty();
    }
    stage.cluster.links.heal(true);
    third.start();
    stage.waitSeconds(6, 8);
  }

  static void remember(Stage stage, NodeProcess node) throws IOException {
    stage.note("copy the folder of " + node);
    node.pause();
    node.folder.remember();
    node.resume();
  }

  static void fillAll(Stage stage) throws IOException {
    stage.oweService(stage.allBut());
    stage.owe(Owed.TAKE_WRITES, List.of());
    stage.note("fill every disk to a quarter of its reserve");
    for (NodeProcess node : stage.cluster.members) {
      node.folder.fill(LocalCluster.RESERVE_BYTES / 4);
    }
    stage.waitSeconds(5, 6);
    stage.owe(Owed.SHED_WRITES, stage.allBut());
    stage.waitSeconds(3, 5);
    stage.owe(Owed.SHED_WRITES, List.of());
    stage.note("make room");
    for (NodeProcess node : stage.cluster.members) {
      node.folder.makeRoom();
    }
    stage.owe(Owed.TAKE_WRITES, stage.allBut());
    stage.waitSeconds(6, 7);
  }

  /**
   * Something else takes the last byte of one disk, the reserve included. Every node owes writes
   * throughout, and may not blame the disk.
   */
  static void fillOneToTheBrim(Stage stage) throws IOException {
    NodeProcess victim = stage.victim();
    stage.oweService(stage.allBut());
    if (stage.allBut(victim).size() >= 2) {
      stage.owe(Owed.FIND_ROOM, stage.allBut());
    } else {
      stage.owe(Owed.TAKE_WRITES, List.of());
    }
    stage.note("fill the disk of " + victim);
    victim.folder.fill(0);
    stage.waitSeconds(4, 10);
    stage.owe(Owed.FIND_ROOM, List.of());
    stage.note("make room");
    victim.folder.makeRoom();
    stage.owe(Owed.TAKE_WRITES, stage.allBut());
    stage.waitSeconds(6, 7);
  }
}
