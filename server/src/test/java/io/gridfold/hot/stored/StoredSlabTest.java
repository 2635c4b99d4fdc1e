package io.gridfold.hot.stored;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.env.Hold;
import io.gridfold.env.Turn;
import io.gridfold.hot.SlabFeed;
import io.gridfold.hot.SlabOracle;
import io.gridfold.hot.memory.Block;
import io.gridfold.hot.memory.BlockPool;
import io.gridfold.hot.slab.HotShape;
import io.gridfold.hot.stored.SlabRig.Row;
import io.gridfold.reading.Box;
import io.gridfold.reading.RowsBuilder;
import java.nio.charset.StandardCharsets;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A slab gives the same whole rows wherever its bins are. */
class StoredSlabTest {
  @AfterEach
  void stopPausing() {
    Turn.follow(() -> {});
  }

  @ParameterizedTest
  @EnumSource
  void itEqualsAScanAllItsLife(SlabFeed feed) {
    var random = new Random(feed.name().hashCode() + Long.getLong("seed", 0));
    SlabRig rig = feed.rig(random);
    StoredSlab stored = rig.stored;
    while (rig.hasMore()) {
      SlabVersion version = rig.addBin();
      change(rig, random);
      if (random.nextInt(6) == 0 || !rig.hasMore()) {
        new SlabOracle(rig.written, random).verify(version.refreshed());
      }
    }
    var oracle = new SlabOracle(rig.written, random);
    rig.writer.finish();
    rig.save();
    SlabVersion ofParts = SlabVersion.of(stored.files());
    oracle.verify(ofParts);
    oracle.verify(SlabVersion.of(List.of(SlabRig.write(ofParts.joined(0)))));

    rig.join(0);
    while (stored.dropOldest()) {}
    assertEquals(0, stored.poolBytes());
    assertTrue(load(stored, 0));
    assertEquals(SlabRig.START, stored.memoryFromMillis());
    oracle.verify(stored.version());

    long horizon = rig.written.get(rig.written.size() / 2).time();
    rig.join(horizon);
    assertTrue((horizon - stored.fromMillis()) >> rig.writer.slab().binBits == 0);
    List<Row> kept = rig.written.stream().filter(row -> row.time() >= stored.fromMillis()).toList();
    new SlabOracle(kept, random).verify(stored.version());
    new SlabOracle(kept, random).verify(SlabVersion.of(stored.files()));
    stored.close(SlabRig.TooLate::new);
    assertAllFreed(rig);
  }

  /** One of the things that may happen to an open slab. */
  private static void change(SlabRig rig, Random random) {
    StoredSlab stored = rig.stored;
    switch (random.nextInt(9)) {
      case 0, 1 -> rig.save();
      case 2 -> {
        if (stored.version().unsaved() instanceof SlabFile.Draft neverUsed) {
          SlabRig.write(neverUsed);
        }
      }
      case 3 -> stored.dropOldest();
      case 4 -> {
        while (stored.dropOldest()) {}
      }
      case 5 -> load(stored, random.nextLong(stored.fromMillis(), stored.untilMillis()));
      case 6 -> {
        if (stored.files().size() > 3) {
          rig.join(0);
        }
      }
      default -> {}
    }
  }

  private static boolean load(StoredSlab stored, long fromMillis) {
    SlabLoad load = stored.beginLoad(fromMillis);
    if (load != null) {
      load.run();
    }
    return load != null && stored.finishLoad(load);
  }

  private static void assertAllFreed(SlabRig rig) {
    BlockPool pool = rig.readers.pool;
    assertEquals(pool.capacityBytes, pool.allocate(pool.capacityBytes).bytes());
    rig.stored.files().forEach(file -> assertEquals(1, ((SlabRig.Bytes) file.source).holds));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void aHeldVersionStaysWholeWhateverHappensDuringItsReads(int seed) {
    var random = new Random(seed + Long.getLong("seed", 0));
    SlabRig rig = SlabFeed.TAGS_THAT_COME_AND_GO.rig(random);
    while (rig.addBin().endBin < 14) {
      change(rig, random);
    }
    SlabVersion version = rig.stored.version();
    var oracle = new SlabOracle(rig.written, random);
    try (var _ = version.hold()) {
      Turn.follow(() -> {
        if (random.nextInt(seed * seed) == 0 && rig.writer.bins() < HotShape.MOST_SLAB_BINS) {
          elsewhere(() -> {
            rig.addBin();
            change(rig, random);
          });
        }
      });
      oracle.verify(version);
    }
    stopPausing();
    new SlabOracle(rig.written, random).verify(rig.stored.version());
  }

  @Test
  void aPartIsWrittenWhileBinsAreAddedAndDropped() {
    var random = new Random(1);
    SlabRig rig = SlabFeed.TAGS_THAT_COME_AND_GO.rig(random);
    Turn.follow(() ->
        elsewhere(() -> {
          rig.addBin();
          rig.stored.dropOldest();
        }));
    Turn.giveWay();
    for (int part = 0; part < 5; part++) {
      rig.save();
    }
    stopPausing();
    assertFalse(rig.hasMore());
    new SlabOracle(rig.written, random).verify(SlabVersion.of(rig.stored.files()));
  }

  private static void elsewhere(Runnable work) {
    CompletableFuture.runAsync(work, task -> new Thread(task).start()).join();
  }

  @Test
  void unsavedBinsOutliveTheirSlabOnlyWhileTheyAreHeld() {
    var random = new Random(1);
    SlabRig rig = SlabFeed.CARS.rig(random);
    rig.addBin();
    rig.save();
    SlabVersion version = rig.addBin();
    var oracle = new SlabOracle(rig.written, random);
    Hold hold = version.hold();
    rig.stored.close(SlabRig.TooLate::new);
    oracle.verify(version);
    hold.close();
    assertThrows(SlabRig.TooLate.class, () -> oracle.verifyScan(version, Box.ALL));
    assertThrows(SlabRig.TooLate.class, version::hold);
    assertAllFreed(rig);
  }

  @Test
  void anOpenSlabShrinksToItsUnsavedBins() {
    SlabRig rig = SlabFeed.MANY_CARS.rig(new Random(1));
    while (rig.addBin().endBin < 18) {}
    assertFalse(rig.stored.dropOldest());
    long whole = rig.stored.poolBytes();
    rig.save();
    long savedUntil = rig.stored.untilMillis();
    rig.addBin();
    while (rig.stored.dropOldest()) {}
    assertEquals(savedUntil, rig.stored.memoryFromMillis());
    assertTrue(rig.stored.poolBytes() < whole / 7, rig.stored.poolBytes() + " of " + whole);
  }

  @Test
  void aLoadThatFindsNoRoomOrComesTooLateKeepsNothing() {
    SlabRig rig = SlabFeed.CARS.rig(new Random(1));
    rig.saveAll(5);
    rig.stored.dropOldest();
    SlabLoad overtaken = rig.stored.beginLoad(0);
    overtaken.run();
    while (rig.stored.dropOldest()) {}
    assertFalse(rig.stored.finishLoad(overtaken));
    Block most = rig.readers.pool.allocate(rig.readers.pool.capacityBytes - 30_000);
    assertFalse(load(rig.stored, 0));
    rig.readers.pool.free(most);
    assertAllFreed(rig);
  }

  /** A page that was not announced would be waited for by itself. */
  @Test
  void theSensorsOfRepeatsAreAllAskedOfTheDiskBeforeTheyAreRead() {
    SlabRig rig = SlabFeed.CARS.rig(new Random(1));
    rig.saveAll(2).forEach(file -> ((SlabRig.Bytes) file.source).hideUntilAnnounced());
    var repeats = new RowsBuilder(0);
    for (int i = 0; i < 20; i++) {
      Row row = rig.written.get(i * rig.written.size() / 20);
      repeats.add(row.sensor(), row.time(), row.lat(), row.lon(), row.value());
    }
    var held = new BitSet();
    rig.stored.version().markHeld(repeats.build(), IntStream.range(0, 20).toArray(), 20, held::set);
    assertEquals(20, held.cardinality());
  }

  @Test
  void thePartsHoldEachIdThatTheyUseOnce() {
    SlabRig rig = SlabFeed.CARS.rig(new Random(1));
    SlabVersion version = SlabVersion.of(rig.saveAll(2));
    List<String> ids = rig.written.stream().map(Row::sensor).distinct().toList();
    assertEquals(ids.size(), version.sensorCount());
    assertEquals(
        ids.stream().mapToLong(id -> 1 + id.getBytes(StandardCharsets.UTF_8).length).sum(),
        version.sensorBytes());
  }
}
