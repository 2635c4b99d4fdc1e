package io.gridfold.sim;

import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.api.Service;
import io.gridfold.env.Message;
import io.gridfold.intake.IntakeMessage.FetchedChunks;
import io.gridfold.sim.cluster.Member;
import io.gridfold.sim.cluster.Settings;
import io.gridfold.tile.TileMessage.FileBytes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Pages reach an emptied node in order, and each takes seconds. Small messages are quick. */
class SlowLinkTest {
  private long freeAtNanos;
  private int pages;

  /** The longer time is past the life of an offer that nobody asks about. */
  @ParameterizedTest
  @ValueSource(ints = {2, 14})
  void itCopiesItsTile(int pageSeconds) {
    var scene = new Scene(1, Scene.oneTile(), 3);
    scene.write(scene.nodes().getFirst(), scene.newReadings(100));
    scene.awaitTrim();
    emptyOne(scene, FileBytes.class, pageSeconds);

    assertTrue(
        scene.world.runUntil(
            () -> scene.world.meters().count("gridfold_tile_copies_total") > 0,
            60L * pageSeconds * SECONDS),
        "no copy after " + pages + " pages");
    scene.world.network().setDelay((_, _, _) -> 0);
    scene.finish();
  }

  @Test
  void itFetchesTheBuffer() {
    var scene =
        new Scene(1, Settings.standard(512 << 20).with("checkpointNanos", 600 * SECONDS), 3);
    scene.write(scene.nodes().getFirst(), scene.newReadings(100));
    Member far = emptyOne(scene, FetchedChunks.class, 3);

    scene.world.runFor(30 * SECONDS);
    assertTrue(pages > 0);
    pages = 0;
    scene.world.runFor(5 * SECONDS);
    assertEquals(0, pages);
    assertTrue(far.service().filter(Service::isReady).isPresent());
  }

  private Member emptyOne(Scene scene, Class<? extends Message> slow, int pageSeconds) {
    Member far = scene.nodes().getLast();
    scene
        .world
        .network()
        .setDelay((_, to, message) -> {
          if (!to.equals(far.host()) || !slow.isInstance(message) || message.bulkBytes() == 0) {
            return 0;
          }
          pages++;
          freeAtNanos = Math.max(freeAtNanos, scene.world.nowNanos()) + pageSeconds * SECONDS;
          return freeAtNanos - scene.world.nowNanos();
        });
    far.host().crash();
    far.host().disk().wipe();
    return far;
  }
}
