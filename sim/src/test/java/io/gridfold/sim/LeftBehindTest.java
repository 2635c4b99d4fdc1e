package io.gridfold.sim;

import static io.gridfold.env.Tuning.MILLIS;
import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.merge.MergeMessage;
import io.gridfold.reading.Box;
import io.gridfold.reading.Buckets;
import io.gridfold.sim.client.Client.Scrutiny;
import io.gridfold.sim.cluster.Member;
import io.gridfold.sim.cluster.Settings;
import io.gridfold.sim.world.SimDisk;
import io.gridfold.tile.TileMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One node of three is away or slow while a feed of about 5 kB a second goes on. */
@Execution(ExecutionMode.CONCURRENT)
class LeftBehindTest {
  private static final long BUFFER_BYTES = 65_536;
  private static final int TILES = 6;
  private static final long STEP_NANOS = 50 * MILLIS;
  private static final Settings SETTINGS =
      Scene.oneTile()
          .with("hotBytes", 0L)
          .with("leafRows", 64)
          .with("segmentRows", 1_000)
          .with("giveUpNanos", 60 * SECONDS)
          .with("bufferBytes", BUFFER_BYTES);

  private Scene scene;
  private Member gateway;
  private Member node;

  @ParameterizedTest
  @ValueSource(doubles = {0.55, 0.65})
  void itNeedsNoCopyUntilTheBufferIsThreeQuartersFull(double fill) {
    start(SETTINGS, 100);
    stop();
    feedUntil(() -> scene.status().bufferBytes() > fill * BUFFER_BYTES, 20);
    assertReturnsWithNoCopy();
  }

  @Test
  void norUntilItTakesThatMuchOfTheDisksRoom() {
    Settings settings = SETTINGS.with("bufferBytes", 1L << 30).with("logFileBytes", 16_384L);
    start(settings, 100);
    stop();
    SimDisk disk = gateway.host().disk();
    long reserveBytes = settings.tuning().reserveBytes();
    disk.fill(reserveBytes + 8 * BUFFER_BYTES);
    feedUntil(() -> scene.status().bufferBytes() > 1.9 * (disk.freeBytes() - reserveBytes), 50);
    disk.makeRoom();
    assertReturnsWithNoCopy();
  }

  @Test
  void aTrimPassesItNoFurtherThanItMust() {
    start(SETTINGS, 100);
    scene.swallow(
        (to, message) -> to.equals(node.host()) && message instanceof MergeMessage.Slices);
    feedUntil(() -> scene.status().bufferBytes() > BUFFER_BYTES / 2, 20);
    scene.swallow((to, message) ->
        to.equals(node.host())
            && (message instanceof MergeMessage.Slices
                || message instanceof TileMessage.FileBytes));
    for (int i = 0; i < 100; i++) {
      scene.feed(gateway, 100 * MILLIS);
      long bytes = scene.status().bufferBytes();
      assertTrue(bytes > 0.4 * BUFFER_BYTES && bytes < 0.8 * BUFFER_BYTES, bytes + " bytes");
    }
    scene.finish();
  }

  /** The replicas' files differ, as real ones do, since that node has smaller cells. */
  @Test
  void aDiskThatHoldsItsTilesOnlyOnceTakesTheirCopiesInTurn() {
    Settings settings =
        SETTINGS
            .with("checkpointNanos", 30 * SECONDS)
            .with("giveUpNanos", 3 * SECONDS)
            .with("bufferBytes", 1L << 20)
            .with("reserveBytes", 1L << 16)
            .with("scrubNanos", 36_000 * SECONDS)
            .with("copyBytesPerSecond", 16_384L);
    start(settings, 1);
    node.resize(settings.with("leafRows", 48));
    node.host().crash();
    writeToEachTile(3_000);
    stop();
    writeToEachTile(50);
    SimDisk disk = node.host().disk();
    disk.paths().stream()
        .filter(path -> path.matches("intake/(spare.*|.*log)"))
        .forEach(disk::loseFile);
    disk.fill(settings.tuning().reserveBytes() + tileBytes(node) / TILES / 3);

    scene.rig.cluster().release(node);
    // Each tile is read through at its source, and then fetched.
    scene.world.runFor(tileBytes(gateway) * SECONDS / 16_384 * 3 / 2 + 3 * SECONDS);
    assertTrue(node.isReady(), "it is not ready");
    assertEquals(TILES, count("gridfold_tile_copies_total"));
    disk.makeRoom();
    scene.finish();
  }

  @Test
  void aCopyThatBreaksOffGoesOnWhereItWas() {
    leaveBehind();
    long[] steps = {0};
    // A step comes back empty from a peer that has let its offer go.
    scene
        .world
        .network()
        .setWrapper((_, message) ->
            message instanceof TileMessage.FileBytes bytes && ++steps[0] % 100 == 0
                ? new TileMessage.FileBytes(bytes.call(), new byte[0])
                : message);
    scene.rig.cluster().release(node);
    scene.world.runFor(20 * SECONDS);
    assertTrue(steps[0] > 300, "it broke off too seldom");
    assertTrue(node.isReady(), "it is not ready");
    assertTrue(count("gridfold_copied_bytes_total") < 2 * tileBytes(gateway));
    scene.finish();
  }

  @Test
  void oneThatFallsBehindAgainFetchesOnlyTheNewFiles() {
    leaveBehind();
    scene.swallow(
        (to, message) -> to.equals(node.host()) && message instanceof MergeMessage.Slices);
    scene.rig.cluster().release(node);
    feedUntil(() -> count("gridfold_tile_copies_total") == 4, 60);
    assertTrue(
        count("gridfold_copied_bytes_total") < 2 * tileBytes(gateway),
        count("gridfold_copied_bytes_total") + " bytes for " + tileBytes(gateway));
    scene.finish();
  }

  @Test
  void itPassesAllRequestsOnWhileItHasNoTileAndNoRoom() {
    leaveBehind();
    node.host().disk().fill(SETTINGS.tuning().reserveBytes() * 3 / 2);
    scene.swallow((_, message) -> message instanceof TileMessage.CopyOffer);
    scene.rig.cluster().release(node);
    scene.world.runFor(2 * SECONDS);

    var outcomes = new ArrayList<Boolean>();
    var all = List.of(Buckets.of(Box.ALL));
    for (int i = 0; i < 200; i++) {
      var client = scene.rig.client();
      client.write(node, scene.dataset.newBatch(scene.newReadings(10)), outcomes::add);
      client.aggregate(node, scene.dataset, all, Scrutiny.WITNESS, _ -> {}, outcomes::add);
      scene.world.runFor(STEP_NANOS);
    }
    scene.world.runFor(SECONDS);
    assertFalse(node.isReady());
    assertEquals(400, outcomes.stream().filter(done -> done).count());
    node.host().disk().makeRoom();
    scene.finish();
  }

  private void start(Settings settings, int rows) {
    scene = new Scene(1, settings, 3);
    gateway = scene.rig.health().inLedger("leader").getFirst();
    node = scene.rig.health().inLedger("member").getLast();
    for (int left = rows; left > 0; left -= 100) {
      scene.write(gateway, scene.newReadings(Math.min(left, 100)));
    }
    scene.awaitTrim();
  }

  private void writeToEachTile(int rows) {
    for (int i = 0; i < TILES * rows / 50; i++) {
      var batch = scene.rig.history().dataset("set" + i % TILES).newBatch(scene.newReadings(50));
      scene.rig.insist("a write", outcome -> scene.rig.client().write(gateway, batch, outcome));
    }
    scene.awaitTrim();
  }

  private void stop() {
    scene.rig.cluster().holdDown(node);
    node.host().crash();
  }

  /** It loses its files too, so none of them can be a peer's. */
  private void leaveBehind() {
    start(SETTINGS.with("bufferBytes", 16_384L), 20_000);
    stop();
    SimDisk disk = node.host().disk();
    disk.paths().stream().filter(path -> path.endsWith(".segment")).forEach(disk::loseFile);
    scene.feed(gateway, 5 * SECONDS);
  }

  private void assertReturnsWithNoCopy() {
    scene.rig.cluster().release(node);
    feedUntil(node::isReady, 10);
    scene.finish();
    assertEquals(0, count("gridfold_tile_copies_total"));
  }

  private void feedUntil(BooleanSupplier condition, int mostSeconds) {
    for (long fed = 0; !condition.getAsBoolean(); fed += STEP_NANOS) {
      assertTrue(fed < mostSeconds * SECONDS, "it takes too long");
      scene.feed(gateway, STEP_NANOS);
    }
  }

  private long count(String meter) {
    return scene.world.meters().count(meter);
  }

  private static long tileBytes(Member member) {
    SimDisk disk = member.host().disk();
    return disk.paths().stream()
        .filter(path -> path.endsWith(".segment"))
        .mapToLong(disk::sizeBytes)
        .sum();
  }
}
