package io.gridfold.sim;

import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.env.Turn;
import io.gridfold.reading.Box;
import io.gridfold.reading.Selection;
import io.gridfold.region.Region;
import io.gridfold.region.Stroke;
import io.gridfold.sim.cluster.Member;
import io.gridfold.sim.cluster.Settings;
import io.gridfold.tile.TileMessage.EndScans;
import io.gridfold.tile.TileMessage.NextPage;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class AbandonedScanTest {
  @AfterEach
  void stopCounting() {
    Turn.follow(() -> {});
  }

  /** Threads stall, so that mostly the page is still to be read when its export is closed. */
  @Test
  void aPageOfTangledRegionsEndsWithItsExport() {
    assertEquals(1, LongStream.range(0, 6).map(this::turnsAfterTheEnd).max().orElseThrow());
  }

  private long turnsAfterTheEnd(long seed) {
    var scene = new Scene(seed, Settings.standard(512 << 20), 1);
    Member node = scene.nodes().getFirst();
    scene.write(node, scene.newReadings(2_000));
    long[] corners = new Random(1).longs(20_000, 0, 1_000_000).toArray();
    var tangle = Region.of(List.of(new Stroke(Stroke.Kind.SHELL, 0, corners)));
    var opened =
        node.service()
            .orElseThrow()
            .export("d", List.of(Box.ALL), Selection.ALL.in(List.of(tangle)));
    assertTrue(scene.world.runUntil(opened::isDone, SECONDS));
    scene.world.runFor(5 * SECONDS);
    long[] turns = {0};
    scene
        .world
        .network()
        .setWrapper((_, message) -> {
          if (message instanceof NextPage) {
            node.host().setStalls(1, 2 * SECONDS);
            opened.join().close();
          } else if (message instanceof EndScans) {
            Turn.follow(() -> turns[0]++);
          }
          return message;
        });

    var _ = opened.join().next();
    scene.world.runFor(3 * SECONDS);
    stopCounting();
    return turns[0];
  }
}
