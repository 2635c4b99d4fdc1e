package io.gridfold.sim.consensus;

import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.consensus.Group;
import io.gridfold.sim.world.Host;
import io.gridfold.sim.world.SimDisk;
import io.gridfold.sim.world.World;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * Seeded runs aimed at groups that are over. Voters change, and disks are emptied or rolled back,
 * one at a time. After each, the members of the disk's time are cut off for longer than any wait.
 * For more runs, give {@code -Dconsensus.turnovers=10000}.
 */
final class TurnoverTest {
  private static final int SEEDS = 30;

  @Test
  void aGroupThatIsOverNeverLeadsAgain() {
    assertEquals(List.of(), failures(Long.getLong("consensus.turnovers", SEEDS), true));
  }

  @Test
  void itDoesIfFormerMembersAreNotToldOfThePresentOnes() {
    List<String> failures = failures(SEEDS, false);
    assertTrue(failures.stream().anyMatch(f -> f.contains("was led by")), failures.toString());
  }

  private static List<String> failures(long seeds, boolean tells) {
    return LongStream.range(0, seeds)
        .parallel()
        .<String>mapToObj(seed -> {
          try {
            new Turnover(seed, tells).run();
            return "";
          } catch (AssertionError failure) {
            return "seed " + seed + ": " + failure.getMessage();
          }
        })
        .filter(failure -> !failure.isEmpty())
        .toList();
  }

  private record Era(List<Host> voters, Map<Host, SimDisk.Image> disks) {}

  private static final class Turnover {
    private final Cluster cluster;
    private final World world;
    private final boolean tells;
    private final List<Era> eras = new ArrayList<>();

    Turnover(long seed, boolean tells) {
      cluster = new Cluster(seed, 3, 7).startAll();
      world = cluster.world;
      this.tells = tells;
    }

    void run() {
      for (int turn = 0; turn < 4; turn++) {
        wantOtherVoters();
        Era era = world.pick(eras);
        var victims = new ArrayList<>(era.voters());
        Collections.shuffle(victims, world.random());
        victims.forEach(victim -> strike(victim, era));
      }
    }

    private void wantOtherVoters() {
      var hosts = new ArrayList<>(cluster.hosts);
      Collections.shuffle(hosts, world.random());
      List<Host> voters = hosts.subList(0, world.random().nextInt(2, 4));
      cluster.changeVoters(voters);
      cluster.commit(2);
      eras.add(
          new Era(
              voters, voters.stream().collect(Collectors.toMap(v -> v, v -> v.disk().snapshot()))));
    }

    private void strike(Host victim, Era era) {
      victim.losePower();
      if (world.chance(0.5)) {
        victim.disk().wipe();
      } else {
        victim.disk().rollBack(era.disks().get(victim));
      }
      // Alone, it can learn nothing from its fellows; with them, nothing from anyone else.
      world.network().isolate(world.chance(0.5) ? era.voters() : List.of(victim));
      cluster.start(victim);
      for (int second = 0; second < 5; second++) {
        world.runFor(SECONDS);
        cluster.offer();
      }
      world.network().heal();
      if (!isMember(victim)) {
        world.network().isolate(List.of(victim));
      }
      recover(victim);
      world.network().heal();
    }

    private boolean isMember(Host host) {
      return eras.getLast().voters().contains(host);
    }

    /** What a node does before it is ready. One that is no voter hears only through the ledger. */
    private void recover(Host victim) {
      cluster.commit(1);
      Group present = cluster.tape(cluster.leader()).consensus.known();
      if (isMember(victim)) {
        cluster.awaitCaughtUp(List.of(victim));
      } else if (tells) {
        var consensus = cluster.tape(victim).consensus;
        consensus.remember(present);
        cluster.await("the members to be stored", () -> consensus.known().equals(present));
      }
      if (world.chance(0.5)) {
        victim.losePower();
        cluster.start(victim);
      }
    }
  }
}
