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
import io.gridfold.sim.world.World;
import io.gridfold.tile.TileMessage.EndRead;
import io.gridfold.tile.TileMessage.Read;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A search outlasts the versions that the other replicas keep of a tile that is being written. */
class LongSearchTest {
  private static final int PARTS = 120;

  private final World world = new World(1);
  private final Rig rig = Rig.start(world, Settings.standard(2L << 30), 3, 3);
  private final Dataset dataset = rig.history().dataset("d");

  @ParameterizedTest
  @CsvSource({"1, 1600", "1, 3000", "4096, 2300", "4096, 3000"})
  void itIsAnsweredAtItsFirstCut(int columns, long searchMillis) {
    rig.health().await();
    write(2 * SECONDS);
    SlowSearches.start(world, Integer.MAX_VALUE, searchMillis * MILLIS);
    var buckets =
        new Buckets(
            IntStream.rangeClosed(0, columns).toArray(),
            new int[] {0, 1},
            new long[] {0, Box.FOREVER});
    var outcomes = new ArrayList<Boolean>();
    rig.client()
        .aggregate(
            rig.anyNode(), dataset, List.of(buckets), Client.Scrutiny.SCAN, _ -> {}, outcomes::add);
    write(4 * SECONDS);
    assertEquals(List.of(true), outcomes);
    assertEquals(0, world.meters().count("gridfold_query_restarts_total"));
    rig.history().check();
  }

  /** Its threads for large queries wait for its disk, and its main loop answers as ever. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aLargeQueryOutlivesAReplicaThatNeverFinishesIt(int stuck) {
    rig.health().await();
    write(2 * SECONDS);
    SlowSearches.on(world, rig.cluster().members().get(stuck).host(), 10 * SECONDS);
    var buckets =
        new Buckets(
            IntStream.rangeClosed(0, 600).toArray(), new int[] {0, 1}, new long[] {0, Box.FOREVER});
    var outcomes = new ArrayList<Boolean>();
    rig.client()
        .aggregate(
            rig.anyNode(), dataset, List.of(buckets), Client.Scrutiny.SCAN, _ -> {}, outcomes::add);
    write(4 * SECONDS);
    assertEquals(List.of(true), outcomes);
    rig.history().check();
  }

  /** Each node has its own part of the work, and would only be slowed by the others' parts. */
  @ParameterizedTest
  @ValueSource(ints = {2_500, 3_000})
  void aLargeQueryThatKeepsAllNodesBusyIsNotSearchedTwice(int millisOnEachNode) {
    rig.health().await();
    write(2 * SECONDS);
    SlowSearches.start(world, Integer.MAX_VALUE, millisOnEachNode * MILLIS / mostSharesOfANode());
    assertEquals(List.of(true), askManyParts(4 * SECONDS));
    rig.history().check();
  }

  /** The others are still at their own parts when the stuck one is first found to be late. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void nodesThatHaveEndedTheirPartsTakeOverFromOneThatIsStuck(int stuck) {
    rig.health().await();
    write(2 * SECONDS);
    long nanos = 1_400 * MILLIS / mostSharesOfANode();
    var stuckHost = rig.cluster().members().get(stuck).host();
    SlowSearches.by(world, host -> host.equals(stuckHost) ? 10 * SECONDS : nanos);
    assertEquals(List.of(true), askManyParts(4 * SECONDS));
    rig.history().check();
  }

  private int mostSharesOfANode() {
    // A node that replied late during the start is passed over until it has been timed again.
    for (int i = 0; i < 30; i++) {
      askManyParts(300 * MILLIS);
    }
    int[] most = {0};
    world
        .network()
        .setWrapper((_, message) -> {
          most[0] = Math.max(most[0], message instanceof Read read ? read.shares().size() : 0);
          return message;
        });
    assertEquals(List.of(true), askManyParts(4 * SECONDS));
    assertTrue(most[0] < PARTS / 2, most[0] + " shares went to one node");
    return most[0];
  }

  private List<Boolean> askManyParts(long waitNanos) {
    var parts = Collections.nCopies(PARTS, Buckets.of(new Box(0, 1, 0, 1, 0, Box.FOREVER)));
    var outcomes = new ArrayList<Boolean>();
    Member gateway = rig.cluster().members().getFirst();
    rig.client().aggregate(gateway, dataset, parts, Client.Scrutiny.SCAN, _ -> {}, outcomes::add);
    write(waitNanos);
    return outcomes;
  }

  /** Two replicas answer probes but hear no reads, so the first try meets the new horizon late. */
  @Test
  void aQueryDoesNotWaitForAReplicaOnceTheHorizonHasPassedItsShare() {
    rig.health().await();
    write(2 * SECONDS);
    Member gateway = rig.cluster().members().getFirst();
    Member third = rig.cluster().members().getLast();
    world
        .network()
        .setWrapper((host, message) ->
            message instanceof Read read && !host.equals(third.host())
                ? new EndRead(read.read())
                : message);
    var outcomes = new ArrayList<Boolean>();
    var everything = List.of(Buckets.of(Box.ALL));
    rig.client()
        .aggregate(gateway, dataset, everything, Client.Scrutiny.SCAN, _ -> {}, outcomes::add);
    world.runFor(100 * MILLIS);
    rig.client().setRetention(third, dataset, 3_600_000);
    world.runFor(3_400 * MILLIS);
    assertEquals(List.of(true), outcomes);
    rig.history().check();
  }

  private void write(long nanos) {
    for (long spent = 0; spent < nanos; spent += 20 * MILLIS) {
      var reading = new Reading("car", world.nowMillis(), 0, 0, 1);
      rig.client().write(rig.anyNode(), dataset.newBatch(List.of(reading)), _ -> {});
      world.runFor(20 * MILLIS);
    }
  }
}
