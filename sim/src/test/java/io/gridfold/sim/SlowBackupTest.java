package io.gridfold.sim;

import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.api.Export;
import io.gridfold.api.Service;
import io.gridfold.reading.Box;
import io.gridfold.reading.Hours;
import io.gridfold.reading.Scan;
import io.gridfold.sim.check.Batch;
import io.gridfold.sim.check.Reading;
import io.gridfold.sim.client.Rig;
import io.gridfold.sim.cluster.Settings;
import io.gridfold.sim.world.World;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The parts of a backup keep their cursors however slowly they are read. */
class SlowBackupTest {
  private static final int ROWS = 8_000;

  private final World world = new World(1);
  private final Rig rig = Rig.start(world, Settings.standard(4 << 20), 1, 1);

  @Test
  void asManyPartsAsANodeTakesLeaveRoomForAnExport() {
    rig.health().await();
    long millis = world.nowMillis();
    Batch batch =
        rig.history()
            .dataset("speed")
            .newBatch(
                IntStream.range(1, ROWS)
                    .mapToObj(i -> new Reading("car-" + i, millis, i, i, i))
                    .toList());
    rig.insist("a write", outcome -> rig.client().write(rig.anyNode(), batch, outcome));
    world.runFor(10 * SECONDS);
    Service node = rig.anyNode().service().orElseThrow();
    var begun = new LinkedHashMap<Export, Integer>();
    for (boolean full = false; !full; ) {
      assertTrue(begun.size() < 200, "the node takes any number of parts");
      var first =
          node.exportAll(Scan.ALL.during(new Hours(1, 1)), OptionalLong.empty())
              .thenCompose(part ->
                  part.next()
                      .thenAccept(page -> begun.put(part, page.orElseThrow().rows().size())));
      full = await(first).isCompletedExceptionally();
    }
    assertTrue(begun.size() >= 24, "six parts read four tiles each");
    assertEquals(ROWS, count(await(node.export("speed", List.of(Box.ALL), Scan.ALL)).join()));
    begun.forEach((part, first) -> assertEquals(ROWS, first + count(part)));
  }

  private int count(Export export) {
    int rows = 0;
    for (var page = await(export.next()).join();
        page.isPresent();
        page = await(export.next()).join()) {
      rows += page.get().rows().size();
    }
    return rows;
  }

  private <T> CompletableFuture<T> await(CompletableFuture<T> future) {
    assertTrue(world.runUntil(future::isDone, 10 * SECONDS));
    return future;
  }
}
