package io.gridfold.store;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.management.ThreadMXBean;
import io.gridfold.cell.PeriodBuilder;
import io.gridfold.cell.Run;
import io.gridfold.cell.Workspace;
import io.gridfold.reading.Box;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A larger node's file may have more sensors than a small node's heap takes. */
class ManySensorsTest {
  private static final int SENSORS = 400_000;

  @Test
  void aPieceOfAFileTakesMemoryOnlyForItsOwnSensors() {
    var settings = new StoreSettings(1_024, 1 << 19, 1_024, 1 << 20, 1 << 20, 1L << 40, 1 << 28, 0);
    var rig = new Rig(settings, Feed.Kind.TRAFFIC, 1);
    rig.add(
        IntStream.range(0, SENSORS)
            .mapToObj(n -> new Reading("1b4e28ba-2fa1-11d2-883f-" + n, n, n % 999, n % 997, n % 9))
            .toList());
    List<Run> runs = rig.checkpoint().files().stream().map(file -> (Run) file.body()).toList();
    assertEquals(List.of(SENSORS), runs.stream().map(Run::sensorCount).toList());
    Box piece = Box.ALL.during(5_000, 6_000);
    var space = new Workspace();
    var _ = PeriodBuilder.merge(runs, piece, piece, 1, 1_024, space);

    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = threads.getCurrentThreadAllocatedBytes();
    Run written = PeriodBuilder.merge(runs, piece, piece, 1, 1_024, space);
    long bytes = threads.getCurrentThreadAllocatedBytes() - before;
    assertEquals(1_000, written.sensorCount());
    assertTrue(bytes < 4L * SENSORS, bytes + " bytes");
  }
}
