package io.gridfold.sim;

import static io.gridfold.env.Tuning.MILLIS;
import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.reading.Box;
import io.gridfold.reading.Buckets;
import io.gridfold.sim.check.Dataset;
import io.gridfold.sim.check.Reading;
import io.gridfold.sim.client.Client;
import io.gridfold.sim.client.Rig;
import io.gridfold.sim.cluster.Member;
import io.gridfold.sim.cluster.Settings;
import io.gridfold.sim.fault.SlowSearches;
import io.gridfold.sim.fault.Swamp;
import io.gridfold.sim.world.World;
import io.gridfold.tile.TileMessage.Read;
import io.gridfold.tile.TileMessage.Results;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Three nodes of two cores under too many queries, or with one node in trouble. */
class BusyQueriesTest {
  private final World world = new World(1);
  private final Rig rig = Rig.start(world, Settings.standard(2L << 30), 3, 3);
  private final Dataset dataset = rig.history().dataset("d");
  private final List<Long> answeredNanos = new ArrayList<>();
  private final List<Long> refusedNanos = new ArrayList<>();
  private List<Member> nodes;
  private int asked;
  private int refusedWrites;

  @BeforeEach
  void startAFeed() {
    rig.health().await();
    nodes = rig.cluster().members();
    feed();
    world.runFor(2 * SECONDS);
    refusedWrites = 0;
  }

  @AfterEach
  void noNodeSeemedUnhealthy() {
    assertEquals(0, world.meters().count("client aggregate UNAVAILABLE"));
    assertEquals(0, refusedWrites);
    rig.history().check();
  }

  @Test
  void threeTimesCapacityIsShedAndTheRestIsPrompt() {
    SlowSearches.start(world, Integer.MAX_VALUE, 2 * MILLIS);
    offer(nodes, 1, 9_000, 2);
    forgetOutcomes();
    offer(nodes, 1, 9_000, 2);
    assertTrue(answeredNanos.size() > 0.8 * 6_000, answeredNanos.size() + " answers");
    assertTrue(p99Millis(answeredNanos) <= 200, p99Millis(answeredNanos) + " ms");
    assertTrue(p99Millis(refusedNanos) <= 50, p99Millis(refusedNanos) + " ms");
    offer(nodes, 1, 1_000, 1);
    forgetOutcomes();
    offer(nodes, 1, 1_000, 1);
    assertEquals(List.of(), refusedNanos);
    assertTrue(p99Millis(answeredNanos) <= 20, p99Millis(answeredNanos) + " ms");
  }

  @Test
  void threeThousandDashboardsOnOneNodeAreAllAnswered() {
    SlowSearches.start(world, Integer.MAX_VALUE, MILLIS / 5);
    offer(nodes, 1, 1_000, 1);
    for (int i = 0; i < 3_000; i++) {
      ask(nodes.getFirst(), 1, _ -> {});
    }
    offer(nodes, 1, 1_000, 1);
    world.runFor(SECONDS);
    assertEquals(5_000, answeredNanos.size());
  }

  @Test
  void peersWithRoomAnswerWhatAFloodedNodeCannot() {
    SlowSearches.start(world, Integer.MAX_VALUE, 2 * MILLIS);
    offer(nodes.subList(0, 1), 1, 2_400, 4);
    world.runFor(4 * SECONDS);
    assertEquals(9_600, answeredNanos.size());
  }

  @Test
  void aNodeThatIsOnlySlowPassesQueriesOnBeforeTheyWaitLong() {
    SlowSearches.on(world, nodes.getFirst().host(), 4 * MILLIS);
    offer(nodes, 1, 2_100, 4);
    assertEquals(List.of(), refusedNanos);
    assertTrue(p99Millis(answeredNanos) <= 150, p99Millis(answeredNanos) + " ms");
  }

  /** Every thread is in a search that does not end. */
  @Test
  void queriesThatNoThreadReachesEndAtTheirDeadline() {
    SlowSearches.start(world, Integer.MAX_VALUE, 8 * SECONDS);
    for (int i = 0; i < 30; i++) {
      ask(nodes.get(i % 3), 1, _ -> {});
    }
    world.runFor(3_600 * MILLIS);
    assertTrue(refusedNanos.size() >= 30 - 6, refusedNanos.size() + " were refused");
    SlowSearches.start(world, Integer.MAX_VALUE, 0);
    world.runFor(10 * SECONDS);
  }

  /** Most of the flood comes from a peer, which is slow and passes it on. */
  @Test
  void oneTokensFloodCostsAnotherNoQuery() {
    SlowSearches.by(world, host -> host.equals(nodes.getFirst().host()) ? 4 * MILLIS : 2 * MILLIS);
    var parts = List.of(Buckets.of(Box.ALL));
    var ages = new ArrayList<Long>();
    for (int i = 0; i < 300; i++) {
      Member node = nodes.get(i % 3);
      world.after(
          10 * MILLIS * i,
          () -> {
            long startNanos = world.nowNanos();
            var _ =
                node.service()
                    .orElseThrow()
                    .aggregate("d", parts, "other", 0)
                    .thenRun(() -> ages.add(world.nowNanos() - startNanos));
          });
    }
    offer(nodes.subList(0, 1), 1, 6_000, 3);
    world.runFor(4 * SECONDS);
    assertTrue(refusedNanos.size() > 5_000, refusedNanos.size() + " of the flood were refused");
    assertEquals(300, ages.size());
    assertTrue(p99Millis(ages) <= 50, p99Millis(ages) + " ms");
  }

  /** It has no searches, so by its wait for a core it would seem the best. */
  @Test
  void aReplicaThatIsFarBehindIsHardlyAsked() {
    var behind = nodes.getLast().host();
    var _ = new Swamp(world, List.of(behind), 1);
    world.runFor(3 * SECONDS);
    int[] reads = {0};
    world
        .network()
        .setFilter((_, to, message) -> {
          reads[0] += message instanceof Read && to.equals(behind) ? 1 : 0;
          return true;
        });
    offer(nodes.subList(0, 2), 600, 300, 4);
    world.runFor(SECONDS);
    assertEquals(1_200, answeredNanos.size());
    assertTrue(reads[0] < 25, reads[0] + " of 1,200 went there");
  }

  /** The three nodes' cores for large queries answer 30 a second. */
  @Test
  void clientsThatRepeatLongSeriesGetMostOfTheBestRate() {
    SlowSearches.start(world, Integer.MAX_VALUE, 100 * MILLIS);
    for (int client = 0; client < 200; client++) {
      repeatSeries(nodes.get(client % 3));
    }
    world.runFor(8 * SECONDS);
    forgetOutcomes();
    world.runFor(10 * SECONDS);
    assertTrue(answeredNanos.size() >= 0.8 * 300, answeredNanos.size() + " answers");

    int[] ordinary = {0};
    for (int i = 0; i < 20; i++) {
      ask(nodes.get(i % 3), 1, answered -> ordinary[0] += answered ? 1 : 0);
      world.runFor(SECONDS / 5);
    }
    world.runFor(4 * SECONDS);
    assertEquals(20, ordinary[0]);
  }

  /** Each is begun as a small one. The nodes' cores for large queries answer 100 a second. */
  @Test
  void queriesThatTurnOutLongArePromptAtTwiceCapacity() {
    SlowSearches.start(world, Integer.MAX_VALUE, 30 * MILLIS);
    offer(nodes, 1, 200, 8);
    forgetOutcomes();
    offer(nodes, 1, 200, 5);
    long good = answeredNanos.stream().filter(nanos -> nanos <= 200 * MILLIS).count();
    assertTrue(good >= 0.9 * 500, good + " of " + answeredNanos.size() + " answers were good");
  }

  @Test
  void largeQueriesAvoidASlowMachineUntilItRecovers() {
    var slow = nodes.getLast().host();
    int[] reads = {0};
    world
        .network()
        .setFilter((_, to, message) -> {
          reads[0] += message instanceof Read && to.equals(slow) ? 1 : 0;
          return true;
        });
    world.network().setDelay((from, to, _) -> from.equals(slow) ? 100 * MILLIS : 0);
    offer(nodes.subList(0, 2), 600, 200, 5);
    assertTrue(p99Millis(answeredNanos) <= 50, p99Millis(answeredNanos) + " ms");
    assertTrue(reads[0] < 50, reads[0] + " of 1,000 went there");
    refusedWrites = 0;
    world.network().setDelay((_, _, _) -> 0);
    offer(nodes.subList(0, 2), 600, 100, 10);
    reads[0] = 0;
    offer(nodes.subList(0, 2), 600, 100, 1);
    assertTrue(reads[0] > 15, reads[0] + " of 100 went there");
  }

  @Test
  void replicasThatAreOnlyBehindGiveA429() {
    var _ = new Swamp(world, nodes.stream().map(Member::host).toList(), 1);
    var rows =
        IntStream.range(0, 8).mapToObj(i -> new Reading("car" + i, world.nowMillis(), 0, 0, 1));
    rig.client().write(nodes.getFirst(), dataset.newBatch(rows.toList()), _ -> {});
    world.runFor(SECONDS / 2);
    offer(nodes, 1, 10, 1);
    world.runFor(4 * SECONDS);
    assertEquals(10, refusedNanos.size());
    refusedWrites = 0;
  }

  @Test
  void aLostAnswerIsAskedForAgain() {
    int[] answers = {0};
    world
        .network()
        .setFilter((_, _, message) -> !(message instanceof Results && answers[0]++ == 0));
    for (Member node : nodes) {
      answers[0] = 0;
      ask(node, 600, _ -> {});
      world.runFor(4 * SECONDS);
    }
    assertEquals(3, answeredNanos.size());
  }

  /** The round's reply is on its way while the other two nodes store and acknowledge a write. */
  @Test
  void aQueryDoesNotJoinARoundThatHasBegun() {
    Member late =
        nodes.stream()
            .skip(1)
            .filter(node -> !rig.health().inLedger("leader").contains(node))
            .findFirst()
            .orElseThrow();
    world.network().setDelay((_, to, _) -> to.equals(late.host()) ? 300 * MILLIS : 0);
    offer(List.of(late), 1, 50, 3);
    world.runFor(3 * SECONDS);
    assertEquals(150, answeredNanos.size());
  }

  private void feed() {
    var reading = new Reading("car", world.nowMillis(), 0, 0, 1);
    rig.client()
        .write(
            nodes.getFirst(),
            dataset.newBatch(List.of(reading)),
            stored -> refusedWrites += stored ? 0 : 1);
    world.after(50 * MILLIS, this::feed);
  }

  private void repeatSeries(Member node) {
    ask(node, 600, _ -> world.after(50 * MILLIS, () -> repeatSeries(node)));
  }

  private void offer(List<Member> to, int columns, int perSecond, int seconds) {
    for (int i = 0; i < perSecond * seconds; i++) {
      ask(to.get(i % to.size()), columns, _ -> {});
      world.runFor(SECONDS / perSecond);
    }
  }

  private void ask(Member node, int columns, Consumer<Boolean> then) {
    int west = -(asked++ % 500);
    var buckets =
        new Buckets(
            IntStream.rangeClosed(west, west + columns).toArray(),
            new int[] {0, 1},
            new long[] {0, Box.FOREVER});
    long startNanos = world.nowNanos();
    rig.client()
        .aggregate(
            node,
            dataset,
            List.of(buckets),
            asked % 100 == 1 ? Client.Scrutiny.SCAN : Client.Scrutiny.CUT_ONLY,
            _ -> {},
            answered -> {
              (answered ? answeredNanos : refusedNanos).add(world.nowNanos() - startNanos);
              then.accept(answered);
            });
  }

  private void forgetOutcomes() {
    answeredNanos.clear();
    refusedNanos.clear();
  }

  private static long p99Millis(List<Long> nanos) {
    return nanos.stream().sorted().toList().get(nanos.size() * 99 / 100) / MILLIS;
  }
}
