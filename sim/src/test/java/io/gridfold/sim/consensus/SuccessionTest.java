package io.gridfold.sim.consensus;

import static io.gridfold.env.Tuning.MILLIS;
import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.consensus.ConsensusMessage.RaftVoteAsk;
import io.gridfold.sim.world.Host;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Elections that a closed connection begins, among three voters and five. */
final class SuccessionTest {
  private static final int SEEDS = Integer.getInteger("consensus.seeds", 40);

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void oneVoterStandsForAKilledLeaderAndWinsAtOnce(int voters) {
    forEachSeed(
        voters,
        cluster -> {
          var candidates = new HashSet<Host>();
          cluster
              .world
              .network()
              .setSpy((from, _, message) -> {
                if (message instanceof RaftVoteAsk) {
                  candidates.add(from);
                }
              });
          Host leader = cluster.leader();
          // The logs then end at different places.
          cluster.filter = (from, _, _) -> !from.equals(leader) || cluster.world.chance(0.5);
          cluster.offer();
          cluster.world.runFor(cluster.world.random().nextLong(3 * MILLIS));
          leader.crash();
          assertTrue(
              cluster.world.runUntil(() -> !cluster.leaders().isEmpty(), 30 * MILLIS),
              "no leader yet");
          assertEquals(cluster.leaders(), List.copyOf(candidates));
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void aMinorityThatKeepsLosingTheLeaderDoesNotUnseatIt(int voters) {
    forEachSeed(
        voters,
        cluster -> {
          Host leader = cluster.leader();
          List<Host> minority = followers(cluster).subList(0, voters / 2);
          long terms = cluster.history.terms();
          var network = cluster.world.network();
          for (int flap = 0; flap < 20; flap++) {
            switch (cluster.world.random().nextInt(4)) {
              case 0 -> network.block(List.of(leader), minority);
              case 1 -> network.block(minority, List.of(leader));
              case 2 -> network.isolate(minority);
              default -> cluster.offer();
            }
            minority.forEach(voter -> network.reportDisconnected(voter, leader));
            cluster.world.runFor(cluster.world.random().nextLong(150 * MILLIS));
            network.heal();
          }
          cluster.commit(1);
          assertEquals(terms, cluster.history.terms());
        });
  }

  @Test
  void aDeafVoterWithTheBestClaimHoldsTheOthersUpOnlyBriefly() {
    forEachSeed(
        5,
        cluster -> {
          Host deaf = followers(cluster).getFirst();
          Host leader = cluster.leader();
          cluster.world.network().block(cluster.hosts, List.of(deaf));
          cluster.world.after(
              2 * MILLIS, () -> cluster.world.network().reportDisconnected(deaf, leader));
          leader.crash();
          assertTrue(
              cluster.world.runUntil(() -> !cluster.leaders().isEmpty(), SECONDS), "no leader yet");
        });
  }

  private static List<Host> followers(Cluster cluster) {
    Host leader = cluster.leader();
    return cluster.hosts.stream().filter(host -> !host.equals(leader)).toList();
  }

  private static void forEachSeed(int voters, Consumer<Cluster> trial) {
    var failures = new ArrayList<String>();
    for (int seed = 0; seed < SEEDS; seed++) {
      var cluster = new Cluster(seed, 3, voters);
      cluster.fenced = true;
      cluster.startAll().commit(2);
      cluster.changeVoters(cluster.hosts);
      cluster.commit(2);
      cluster.awaitCaughtUp(cluster.hosts);
      cluster.hosts.forEach(host -> host.setSyncNanos(MILLIS));
      cluster.world.runFor(cluster.world.random().nextLong(50 * MILLIS, 100 * MILLIS));
      try {
        trial.accept(cluster);
      } catch (AssertionError failure) {
        failures.add("seed " + seed + ": " + failure.getMessage());
      }
    }
    assertTrue(failures.isEmpty(), failures.size() + " failed: " + failures);
  }
}
