package io.gridfold.sim;

import static io.gridfold.env.Tuning.MILLIS;
import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.reading.Box;
import io.gridfold.reading.Buckets;
import io.gridfold.sim.client.Client;
import io.gridfold.sim.client.Client.Outcome;
import io.gridfold.sim.cluster.Member;
import io.gridfold.sim.world.Costly;
import io.gridfold.tile.TileMessage.Search;
import io.gridfold.tile.TileMessage.Searches;
import io.gridfold.tile.read.Rehearsal;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A node that comes back is ready once it could do its share of the searches that its peers do. */
class RehearsalTest {
  private final Scene scene = new Scene(1, Scene.oneTile(), 3);
  private final Member returning = scene.nodes().getLast();
  private final List<Member> peers = scene.nodes().subList(0, 2);
  private long searchNanos = 200 * MILLIS;

  @BeforeEach
  void makeItsRehearsalSlow() {
    scene.write(returning, scene.newReadings(100));
    scene.nodes().forEach(member -> member.prepareWith(node -> node.rehearse(() -> {})));
    scene
        .world
        .network()
        .setWrapper((host, message) ->
            message instanceof Searches sample
                ? new Searches(
                    sample.call(),
                    sample.searches().stream()
                        .map(one ->
                            new Search(
                                one.share(), new Costly<>(host, one.parts(), _ -> searchNanos)))
                        .toList(),
                    sample.spanNanos())
                : message);
  }

  @Test
  void itIsReadyOnlyOnceItsSearchesAreQuick() {
    returning.host().crash();
    ask(peers, 30 * SECONDS);
    assertFalse(returning.isReady());

    searchNanos = MILLIS;
    ask(peers, 8 * SECONDS);
    assertTrue(returning.isReady());
    scene.finish();
  }

  @Test
  void aMachineThatStaysTooSlowIsReadyInTheEnd() {
    returning.host().crash();
    ask(peers, Rehearsal.LONGEST_NANOS + 15 * SECONDS);
    assertTrue(returning.isReady());
  }

  @Test
  void withNoQueriesItDoesNotWait() {
    returning.host().crash();
    scene.world.runFor(5 * SECONDS);
    assertTrue(returning.isReady());
  }

  @Test
  void afterAPowerLossNoNodeWaitsForAnother() {
    // Each time they catch up in another order.
    for (int losses = 0; losses < 10; losses++) {
      scene.nodes().forEach(node -> node.host().losePower());
      ask(scene.nodes(), 8 * SECONDS);
      scene.nodes().forEach(node -> assertTrue(node.isReady(), node.name()));
    }
    scene.finish();
  }

  /** Its peers' reads reach it all along, so the other two of three are still a majority. */
  @Test
  void theClusterOutlivesAPeerThatStopsMeanwhile() {
    returning.host().crash();
    ask(peers, 10 * SECONDS);
    scene.rig.cluster().holdDown(peers.getFirst());
    peers.getFirst().host().crash();

    scene.write(peers.getLast(), scene.newReadings(10));
    scene.ask(peers.getLast());
    scene.finish();
  }

  private void ask(List<Member> nodes, long nanos) {
    var everything = List.of(Buckets.of(Box.ALL));
    for (long spent = 0; spent < nanos; spent += 20 * MILLIS) {
      for (Member node : nodes) {
        scene
            .rig
            .client()
            .aggregate(
                node, scene.dataset, everything, Client.Scrutiny.CUT_ONLY, _ -> {}, Outcome.IGNORE);
      }
      scene.world.runFor(20 * MILLIS);
    }
  }
}
