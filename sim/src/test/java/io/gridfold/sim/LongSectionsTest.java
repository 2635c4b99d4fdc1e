package io.gridfold.sim;

import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.api.Export;
import io.gridfold.reading.Box;
import io.gridfold.reading.Rows;
import io.gridfold.reading.RowsBuilder;
import io.gridfold.reading.Scan;
import io.gridfold.reading.Selection;
import io.gridfold.reading.SensorSet;
import io.gridfold.sim.client.Rig;
import io.gridfold.sim.cluster.Settings;
import io.gridfold.sim.world.World;
import io.gridfold.tile.TileMessage.Outcome;
import io.gridfold.tile.TileMessage.ScanPage;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** At the default sizes, an export loses its cursor after more rows than its gateway remembers. */
class LongSectionsTest {
  private static final int ROWS = 640_000;

  private final World world = new World(1);
  private int read;
  private int losses;

  @ParameterizedTest
  @CsvSource({"meter, 1, 1", ", 0, 1", "meter, 1, 15", "meter, 1, 1000"})
  void itGivesEachRowOnce(String sensor, int stepMillis, int metersOneIn) {
    Rig rig = Rig.start(world, Settings.standard(1L << 30), 1, 1);
    rig.health().await();
    var service = rig.anyNode().service().orElseThrow();
    long fromMillis = world.nowMillis();
    for (int first = 0; first < ROWS; first += 20_000) {
      var rows = new RowsBuilder(20_000);
      for (int i = first; i < first + 20_000; i++) {
        rows.add(
            i % metersOneIn == 0 ? "meter" : "other", fromMillis + (long) stepMillis * i, 1, 1, i);
      }
      await(service.write("speed", rows.build()));
      world.runFor(SECONDS);
    }
    world
        .network()
        .setWrapper((_, message) -> {
          if (message instanceof ScanPage page && read / 290_000 > losses) {
            losses++;
            return ScanPage.lost(page.call(), Outcome.BEHIND);
          }
          return message;
        });
    Export export =
        await(
            service.export(
                "speed",
                List.of(Box.ALL),
                Scan.of(
                    Selection.ALL.ofSensors(
                        sensor == null ? null : SensorSet.of(List.of(sensor))))));
    var values = new BitSet();
    while (await(export.next()).orElse(null) instanceof Export.Page page) {
      Rows rows = page.rows();
      for (int row = 0; row < rows.size(); row++, read++) {
        values.set((int) rows.valueE6()[row]);
      }
    }
    int expected = Math.ceilDiv(ROWS, metersOneIn);
    assertEquals(
        List.of(expected, expected, expected / 290_000),
        List.of(read, values.cardinality(), losses));
  }

  private <T> T await(CompletableFuture<T> future) {
    assertTrue(world.runUntil(future::isDone, 5 * SECONDS));
    return future.join();
  }
}
