package io.gridfold.sim;

import static io.gridfold.env.Tuning.MILLIS;
import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.api.Export;
import io.gridfold.api.Refusal;
import io.gridfold.reading.Box;
import io.gridfold.reading.Scan;
import io.gridfold.reading.Selection;
import io.gridfold.reading.SensorSet;
import io.gridfold.sim.check.Batch;
import io.gridfold.sim.check.Reading;
import io.gridfold.sim.client.Rig;
import io.gridfold.sim.cluster.Member;
import io.gridfold.sim.cluster.Settings;
import io.gridfold.sim.world.World;
import io.gridfold.store.SpilledVersion;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Exports that are opened and then left unread keep the rows of their cuts in the node's heap. */
@ParameterizedClass
@ValueSource(booleans = {false, true})
class SlowExportsTest {
  private static final long HEAP_BYTES = 4 << 20;

  private static final long BROKEN_OFF = -1;

  private World world = new World(1);

  private final boolean slabs;
  private final Settings settings;
  private Rig rig;
  private Member node;
  private long written;

  /** Short tails make the unsealed memory grow in small steps. */
  SlowExportsTest(boolean slabs) {
    this.slabs = slabs;
    settings =
        Settings.standard(HEAP_BYTES)
            .with("checkpointNanos", 3_600 * SECONDS)
            .with("tailRows", 250)
            .with("hotBytes", slabs ? 16L << 20 : 0L);
    rig = Rig.start(world, settings, 1, 1);
    node = rig.anyNode();
  }

  @Test
  void theirRowsGoToTheDiskOnceTheyHoldOverAnEighthOfTheHeap() {
    var exports = new ArrayList<Export>();
    var expected = new ArrayList<Long>();
    while (exports.size() < 3) {
      writeMany();
      exports.add(open());
      expected.add(written);
      writeUntilSealed();
      assertEquals(exports.size() - 1, spills());
    }
    assertEquals(expected, readLate(exports));
    assertEquals(written, count(open()));
    assertFalse(node.host().disk().paths().contains(SpilledVersion.FILE));
  }

  @Test
  void rowsThatTheStoreStillHasCostThemNothing() {
    long rows = writeMany();
    assertEquals(List.of(rows, rows + 2, rows + 4), lingerAtThreeCuts());
    assertEquals(0, spills());
  }

  @Test
  void moreThanHaveRoomForTheirCursorsAllFinishAndRepeatNone() {
    long rows = writeMany();
    var read = new LinkedHashMap<Export, Integer>();
    while (read.size() < 80) {
      Export export = open();
      read.put(export, await(export::next).join().orElseThrow().rows().size());
    }
    read.forEach((export, first) -> assertEquals(rows, first + count(export)));
  }

  @Test
  void soTheyDoThoughTheirDatasetIsDeleted() {
    long rows = writeMany();
    var read = new LinkedHashMap<Export, Integer>();
    while (read.size() < 30) {
      Export export = open();
      read.put(export, await(export::next).join().orElseThrow().rows().size());
    }
    var service = node.service().orElseThrow();
    var _ = await(() -> service.sentAfter(service.adminCut()).delete("speed")).join();
    world.runFor(3 * SECONDS);
    read.forEach((export, first) -> assertEquals(rows, first + count(export)));
  }

  @Test
  void slowExportsOfOneSensorFinishAndKeepNoOtherOut() {
    world = new World(1);
    rig = Rig.start(world, settings.with("checkpointNanos", SECONDS), 1, 1);
    node = rig.anyNode();
    write(100);
    long millis = world.nowMillis();
    Batch batch =
        rig.history()
            .dataset("speed")
            .newBatch(
                IntStream.range(0, 8_000)
                    .mapToObj(i -> new Reading("meter", millis, 1, 1, i))
                    .toList());
    rig.insist("a write", outcome -> rig.client().write(node, batch, outcome));
    world.runFor(10 * SECONDS);
    Scan ofMeter = Scan.of(Selection.ALL.ofSensors(SensorSet.of(List.of("meter"))));
    var read = new LinkedHashMap<Export, Integer>();
    while (read.size() < 80) {
      Export own =
          await(() -> node.service().orElseThrow().export("speed", List.of(Box.ALL), ofMeter))
              .join();
      read.put(own, await(own::next).join().orElseThrow().rows().size());
    }
    assertEquals(8_101, count(open()));
    read.forEach((own, first) -> assertEquals(8_000, first + count(own)));
  }

  @Test
  void oneThatIsHalfReadWhenItsRowsMoveRepeatsNone() {
    long rows = writeMany();
    Export first = open();
    writeUntilSealed();
    writeMany();
    Export second = open();
    rows += written;
    long read = 0;
    for (Export export : List.of(first, second)) {
      read += await(export::next).join().orElseThrow().rows().size();
    }
    assertTrue(read > 0 && read < rows);
    writeUntilSealed();
    List<Long> rest = readLate(List.of(first, second));
    assertEquals(1, spills());
    assertEquals(rows, read + rest.getFirst() + rest.getLast());
  }

  /** Rows of one instant close no bin. */
  @Test
  void soTheyDoIfTheyAreInAHead() {
    world = new World(1);
    rig = Rig.start(world, settings.with("hotBytes", 16L << 20), 1, 1);
    node = rig.anyNode();
    long millis = world.nowMillis();
    for (int first = 0; first < 8_000; first += 500) {
      write(first, 500, millis);
    }
    assertTrue(world.meters().last("gridfold_unsealed_bytes") < HEAP_BYTES / 50);
    var exports = new ArrayList<Export>();
    while (exports.size() < 3) {
      exports.add(open());
      write(0, 8_000, world.nowMillis());
      write(0, 8_000, world.nowMillis());
    }
    assertEquals(List.of(8_000L, 24_000L, 40_000L), readLate(exports));
    assertTrue(spills() >= 2);
  }

  @Test
  void thoseOpenedTogetherShareTheirRowsAndAllFinish() {
    long rows = writeMany();
    var exports = new ArrayList<Export>();
    while (exports.size() < 12) {
      exports.add(open());
      world.runFor(100 * MILLIS);
    }
    assertEquals(Collections.nCopies(12, rows), readLate(exports));
  }

  @Test
  void thoseThatHoldLittleAllFinish() {
    write(100);
    assertEquals(List.of(100L, 102L, 104L), lingerAtThreeCuts());
  }

  @Test
  void oneThatIsReadInTimeFinishesBesideASlowOne() {
    long rows = writeMany();
    Export slow = open();
    world.runFor(6 * SECONDS);
    Export quick = open();
    world.runFor(2 * SECONDS);
    assertEquals(rows, count(quick));
    assertEquals(rows, count(slow));
  }

  /** A dead node ends no scan, so its own stays until the lease is over. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oneWhoseNodeHasDiedBreaksNoLaterOne(boolean restarts) {
    world = new World(1);
    rig = Rig.start(world, settings, 4, 4);
    node = rig.anyNode();
    long rows = writeMany();
    List<String> holders =
        await(node.service().orElseThrow()::status).join().tiles().getFirst().replicas();
    Map<Boolean, List<Member>> byHolding =
        rig.cluster().members().stream()
            .collect(Collectors.partitioningBy(one -> holders.contains(one.host().id().name())));
    node = byHolding.get(false).getFirst();
    open();
    world.runFor(4 * SECONDS);
    if (restarts) {
      node.host().crash();
    } else {
      node.host().pause();
    }

    var exports = new ArrayList<Export>();
    for (Member replica : byHolding.get(true)) {
      node = replica;
      exports.add(open());
    }
    assertEquals(List.of(rows, rows, rows), readLate(exports));
  }

  private List<Long> lingerAtThreeCuts() {
    var exports = new ArrayList<Export>();
    while (exports.size() < 3) {
      exports.add(open());
      write(2);
      world.runFor(4 * SECONDS);
    }
    return readLate(exports);
  }

  private List<Long> readLate(List<Export> exports) {
    world.runFor(7 * SECONDS);

    return exports.stream().map(this::count).toList();
  }

  /** One export's rows then fit in an eighth of the heap, and those of two do not. */
  private long writeMany() {
    long rows = 0;
    if (slabs) {
      // Rows of one instant close no bin, so they stay in the head.
      for (long millis = world.nowMillis(); rows < 8_000; rows += 500) {
        write((int) rows, 500, millis);
      }
      return rows;
    }
    while (world.meters().last("gridfold_unsealed_bytes") < HEAP_BYTES / 15) {
      assertTrue(rows < 50_000, "the rows do not stay in the heap");
      write(500);
      rows += 500;
    }
    return rows;
  }

  private void writeUntilSealed() {
    if (slabs) {
      // Rows of two later instants close the head's bin.
      write(0, 8_000, world.nowMillis());
      write(0, 8_000, world.nowMillis());
      return;
    }
    long seals = world.meters().count("gridfold_seals_total");
    while (world.meters().count("gridfold_seals_total") == seals) {
      write(4_000);
    }
  }

  private void write(int rows) {
    rig.health().await();
    write(0, rows, world.nowMillis());
  }

  /** The batch's marker is the last of the rows. */
  private void write(int firstValue, int rows, long millis) {
    Batch batch =
        rig.history()
            .dataset("speed")
            .newBatch(
                IntStream.range(1, rows)
                    .mapToObj(i -> new Reading("car-" + i, millis, i, i, firstValue + i))
                    .toList());
    rig.insist("a write", outcome -> rig.client().write(node, batch, outcome));
    written += rows;
    world.runFor(SECONDS);
  }

  private Export open() {
    return await(
            () -> node.service().orElseThrow().export("speed", List.of(Box.ALL), Selection.ALL))
        .join();
  }

  private long count(Export export) {
    for (long rows = 0; ; ) {
      CompletableFuture<Optional<Export.Page>> page = await(export::next);
      if (page.isCompletedExceptionally()) {
        assertInstanceOf(Refusal.class, page.exceptionNow());
        return BROKEN_OFF;
      } else if (page.join().isEmpty()) {
        return rows;
      }
      rows += page.join().orElseThrow().rows().size();
    }
  }

  private <T> CompletableFuture<T> await(Supplier<CompletableFuture<T>> call) {
    CompletableFuture<T> future = call.get();
    assertTrue(world.runUntil(future::isDone, 5 * SECONDS));
    return future;
  }

  private long spills() {
    return world.meters().count("gridfold_export_spills_total");
  }
}
