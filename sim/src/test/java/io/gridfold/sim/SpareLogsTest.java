package io.gridfold.sim;

import static io.gridfold.env.Tuning.MILLIS;
import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.env.Disk;
import io.gridfold.intake.log.LogFile;
import io.gridfold.intake.log.LogScan;
import io.gridfold.sim.cluster.Member;
import io.gridfold.sim.cluster.Settings;
import io.gridfold.sim.world.Host;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The buffer writes its files over trimmed ones. */
class SpareLogsTest {
  private static final String DAMAGE = "gridfold_damaged_files_total";

  private Scene scene;
  private Member node;
  private Host host;

  private void start(Settings settings, int nodes) {
    scene = new Scene(1, settings, nodes);
    node = scene.nodes().getFirst();
    host = node.host();
  }

  /** A lone node has no other copy to hide a loss. */
  @ParameterizedTest
  @CsvSource({"1, false", "1, true", "3, true"})
  void aBlowAtAnyStepOfWritingOverAUsedFileLosesNothing(int nodes, boolean powerLoss) {
    start(Scene.oneTile(), nodes);
    for (int steps = 1; steps <= 40; steps++) {
      feedUntil(this::isOverwriting);
      long starts = host.starts();
      host.crashAtDiskCall(steps, powerLoss);
      feedUntil(() -> host.starts() > starts);
      scene.rig.health().await();
    }
    scene.finish();
    assertTrue(powerLoss || scene.world.meters().count(DAMAGE) == 0);
  }

  @Test
  void damageInAReusedFileIsFoundAndMended() {
    start(Scene.oneTile().with("checkpointNanos", 20 * SECONDS), 3);
    feedUntil(this::isOverwriting);
    Disk disk = host.disk().durable();
    String path = LogFile.list(disk).getLast();
    int records = LogScan.of(disk, path).places().size();
    while (LogScan.of(disk, path).places().size() == records) {
      host.disk().flipBit(path);
    }

    scene.rig.health().await(() -> scene.world.meters().count(DAMAGE) > 0, "it goes unnoticed");
    scene.finish();
  }

  @Test
  void sparesThatTheFeedNoLongerNeedsAreDeleted() {
    makeSpares();
    scene.awaitTrim();
    scene.world.runFor(25 * SECONDS);
    assertFalse(hasSpares());
  }

  @Test
  void soAreThoseOfAnEarlierStart() {
    makeSpares();
    host.crash();
    scene.world.runFor(SECONDS);
    scene.rig.health().await();
    scene.awaitTrim();
    scene.world.runFor(25 * SECONDS);
    assertFalse(hasSpares());
  }

  @Test
  void aDiskWithNoRoomForAWholeBufferKeepsNone() {
    makeSpares();
    host.disk().fill(500_000);
    scene.world.runFor(2 * SECONDS);
    for (int i = 0; i < 100; i++) {
      assertFalse(hasSpares());
      scene.feed(node, 200 * MILLIS);
    }
  }

  private void makeSpares() {
    start(Scene.oneTile().with("checkpointNanos", 10 * SECONDS), 3);
    feedUntil(this::hasSpares);
  }

  private void feedUntil(BooleanSupplier done) {
    for (int writes = 0; !done.getAsBoolean(); writes++) {
      assertTrue(writes < 1_000, "it never happens");
      scene.feed(node, MILLIS);
    }
  }

  private boolean hasSpares() {
    return host.disk().paths().stream().anyMatch(path -> path.startsWith("intake/spare-"));
  }

  /** Whether the newest file has some records, and room for two more before its end. */
  private boolean isOverwriting() {
    Disk disk = host.disk().durable();
    List<String> paths = LogFile.list(disk);
    List<LogFile.Place> places =
        paths.isEmpty() ? List.of() : LogScan.of(disk, paths.getLast()).places();
    return !places.isEmpty()
        && disk.size(paths.getLast())
            > places.getLast().offset() + places.getLast().length() + 1_000;
  }
}
