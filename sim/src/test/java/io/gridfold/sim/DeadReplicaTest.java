package io.gridfold.sim;

import static io.gridfold.env.Tuning.MILLIS;
import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.gridfold.reading.Box;
import io.gridfold.reading.Buckets;
import io.gridfold.sim.client.Client.Scrutiny;
import io.gridfold.sim.cluster.Member;
import io.gridfold.sim.cluster.Settings;
import io.gridfold.sim.world.Host;
import io.gridfold.tile.TileMessage.Outcome;
import io.gridfold.tile.TileMessage.Result;
import io.gridfold.tile.TileMessage.Results;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One replica of three is dead, and the other two turn a read away. */
class DeadReplicaTest {
  private final Scene scene = new Scene(1, Settings.standard(2L << 30), 3);
  private final List<Boolean> outcomes = new ArrayList<>();
  private Member gateway;

  @ParameterizedTest
  @CsvSource({"ABSENT, 0", "ABSENT, 8", "OVERLOADED, 0", "OVERLOADED, 8"})
  void theyAreAskedAgain(Outcome refusal, int deadSeconds) {
    killOne(deadSeconds);
    refuse(refusal, 2);
    ask();
    assertEquals(List.of(true), outcomes);
    scene.rig.history().check();
  }

  @Test
  void anExportOpensOnceTheyHaveTheTile() {
    killOne(8);
    refuse(Outcome.ABSENT, 6);
    scene.rig.client().exportAll(gateway, outcomes::add);
    scene.world.runFor(SECONDS);
    assertEquals(List.of(true), outcomes);
    scene.rig.history().check();
  }

  @Test
  void ifTheyStayFullTheRefusalIsPrompt() {
    killOne(8);
    refuse(Outcome.OVERLOADED, Integer.MAX_VALUE);
    ask();
    assertEquals(List.of(false), outcomes);
    assertEquals(1, scene.world.meters().count("client aggregate OVERLOADED"));
  }

  private void killOne(int seconds) {
    gateway = scene.rig.health().inLedger("leader").getFirst();
    scene.write(gateway, scene.newReadings(10));
    Member dead = scene.nodes().stream().filter(node -> !node.equals(gateway)).findAny().get();
    scene.rig.cluster().holdDown(dead);
    dead.host().crash();
    scene.world.runFor(seconds * SECONDS);
  }

  /** So many replies become refusals. */
  private void refuse(Outcome refusal, int replies) {
    int[] left = {replies};
    Host host = gateway.host();
    scene
        .world
        .network()
        .setWrapper((to, message) ->
            to.equals(host) && message instanceof Results results && left[0]-- > 0
                ? new Results(
                    results.read(),
                    results.results().stream()
                        .map(result -> new Result(result.share(), refusal, new long[0]))
                        .toList(),
                    0,
                    0)
                : message);
  }

  private void ask() {
    // So many parts do not stay on the thread that read them.
    var parts = Collections.nCopies(100, Buckets.of(Box.ALL));
    scene
        .rig
        .client()
        .aggregate(gateway, scene.dataset, parts, Scrutiny.SCAN, _ -> {}, outcomes::add);
    scene.world.runFor(700 * MILLIS);
  }
}
