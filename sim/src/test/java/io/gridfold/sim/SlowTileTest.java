package io.gridfold.sim;

import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.api.ClusterStatus.TileStatus;
import io.gridfold.merge.MergeMessage.Slices;
import io.gridfold.sim.cluster.Settings;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Some of a feed's tiles apply nothing, on any replica. */
class SlowTileTest {
  private static final Settings SETTINGS =
      Feed.settings().with("tileRowsPerSecond", 400).with("retileNanos", 2 * SECONDS);

  private Scene scene;
  private Feed feed;

  @Test
  void theFeedGoesOnWithoutOneTileWhichLaterHasEveryRow() {
    start(SETTINGS);
    stop(openTiles().subList(0, 1));
    scene.world.runFor(6 * SECONDS);
    assertEquals(0, feed.refused(), feed::toString);
    assertTrue(feed.millis(0.99) <= 100, feed::toString);
    assertTrue(scene.status().mergeLagMs() > 5_000, "no tile was late");
    finish();
  }

  /** The three streams may go on for about 6 s, and the whole buffer would last for a minute. */
  @Test
  void itStopsOnceThatTilesBacklogIsAtItsBound() {
    start(SETTINGS.with("bufferBytes", 10L << 20));
    var other = new Feed(scene.rig, "other", scene.nodes(), 100, 0);
    stop(openTiles().subList(0, 1));
    scene.world.runFor(13 * SECONDS);
    long rows = feed.acknowledgedRows();
    assertTrue(rows > 5L * Feed.USUAL_ROWS_PER_SECOND, feed::toString);
    assertTrue(rows < 9L * Feed.USUAL_ROWS_PER_SECOND, feed::toString);
    scene.world.runFor(3 * SECONDS);
    // A small batch may still fit what is left of a writer's credit.
    assertTrue(feed.acknowledgedRows() - rows < 100, feed::toString);
    assertEquals(0, scene.world.meters().count("client write UNAVAILABLE"), "left in doubt");
    assertEquals(0, other.refused(), other::toString);
    other.stop();
    finish();
  }

  @Test
  void itWaitsForHalfOfItsTiles() {
    start(SETTINGS);
    List<Integer> tiles = openTiles();
    stop(tiles.subList(0, tiles.size() / 2));
    scene.world.runFor(3 * SECONDS);
    assertTrue(feed.acknowledgedRows() < Feed.USUAL_ROWS_PER_SECOND, feed::toString);
    finish();
  }

  private void start(Settings settings) {
    scene = new Scene(1, settings, 3);
    feed = new Feed(scene.rig, "d", scene.nodes(), Feed.USUAL_ROWS_PER_SECOND, 0);
    scene.rig.health().await(() -> openTiles().size() >= 4, "the dataset is not divided");
    scene.world.runFor(4 * SECONDS);
    feed.startCounting();
  }

  private List<Integer> openTiles() {
    return scene.status().tiles().stream()
        .filter(tile -> tile.dataset().equals("d") && tile.toMs() == null)
        .map(TileStatus::id)
        .toList();
  }

  private void stop(List<Integer> tiles) {
    scene
        .world
        .network()
        .setWrapper((_, message) ->
            message instanceof Slices(var cut, var slices)
                ? new Slices(
                    cut, slices.stream().filter(slice -> !tiles.contains(slice.tile())).toList())
                : message);
  }

  private void finish() {
    scene.swallow((_, _) -> false);
    feed.stop();
    scene.write(scene.rig.anyNode(), scene.newReadings(1));
    scene.nodes().forEach(scene::ask);
    assertTrue(scene.rig.history().check().exact() > 0);
  }
}
