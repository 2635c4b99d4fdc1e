package io.gridfold.store;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.cell.repeat.Locator;
import io.gridfold.cell.repeat.LocatorWriter;
import io.gridfold.env.DamagedFileException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LocatorsTest {
  private final Rig rig = new Rig(StoreTest.TINY_AND_COLD, Feed.Kind.TRAFFIC, 1);
  private final List<Reading> sent = new ArrayList<>();

  /** New rows of all ages, and a few that were sent before. */
  private void load(int rounds) {
    for (int round = 0; round < rounds; round++) {
      var readings = new ArrayList<Reading>();
      for (int i = 0; i < 80; i++) {
        readings.add(new Reading("s" + i, rig.random.nextLong(1L << 40), i, round, 1));
      }
      sent.addAll(readings);
      for (int i = 0; i < 20; i++) {
        readings.add(sent.get(rig.random.nextInt(sent.size())));
      }
      rig.add(readings);
      rig.checkpoint();
    }
  }

  private void resendAll() {
    rig.add(sent);
    assertEquals(sent.size(), rig.store.size().rows());
  }

  private List<byte[]> locatorFiles() {
    return rig.disk.mapped("tile/locator");
  }

  @Test
  void rowsInRandomOrderAreFoundThroughLocatorsThatLeaveNoFiles() {
    load(120);
    resendAll();
    rig.verify();
    assertFalse(locatorFiles().isEmpty());
    assertEquals(
        List.of(), rig.disk.list("tile").stream().filter(name -> name.contains("loc")).toList());
    long written = locatorFiles().stream().mapToLong(file -> file.length).sum();
    assertTrue(written < 60L * sent.size(), written + " bytes for " + sent.size() + " rows");
  }

  @Test
  void segmentsThatHaveLocatorsAreNotSearchedForNewRows() {
    load(60);
    // Any search of the oldest segment's cells would now meet damage.
    String oldest =
        rig.disk.list("tile").stream()
            .filter(name -> name.endsWith(".segment"))
            .min(Comparator.comparingInt(name -> Integer.parseInt(name.replace(".segment", ""))))
            .orElseThrow();
    Arrays.fill(rig.disk.bytes("tile/" + oldest), (byte) 1);
    var readings = new ArrayList<Reading>();
    for (int i = 0; i < 4000; i++) {
      readings.add(new Reading("new", rig.random.nextLong(1L << 40), i % 80, i % 9, 1));
    }
    rig.add(readings);
    assertEquals(sent.size() + 4000, rig.store.size().rows());

    for (byte[] file : locatorFiles()) {
      Arrays.fill(file, (byte) 0);
    }
    assertThrows(DamagedFileException.class, () -> rig.add(sent));
  }

  @Test
  void damagedLocatorsHideNoRepeatAndAreMadeAgain() {
    for (int trial = 0; trial < 6; trial++) {
      load(45);
      for (byte[] file : locatorFiles()) {
        file[rig.random.nextInt(file.length)] ^= (byte) (1 << rig.random.nextInt(8));
      }
      int made = locatorFiles().size();
      if (trial % 2 == 0) {
        resendAll();
      }
      load(30);
      resendAll();
      assertTrue(locatorFiles().size() > made);
    }
    assertEquals(List.of(), rig.damage);
    rig.verify();
  }

  /**
   * After the resends every segment has a locator, so no new one takes the damaged ones away by
   * merging with them.
   */
  @ParameterizedTest
  @ValueSource(ints = {0, 20})
  void segmentsWhoseLocatorsAreDamagedGetNewOnes(int resends) {
    load(60);
    for (int round = 0; round < resends; round++) {
      resendAll();
      rig.checkpoint();
    }
    locatorFiles().forEach(file -> Arrays.fill(file, (byte) 0));
    int made = locatorFiles().size();
    for (int round = 0; round < 3; round++) {
      resendAll();
      rig.checkpoint();
    }
    assertTrue(locatorFiles().size() > made + 40, locatorFiles().size() - made + " were made");
    resendAll();
  }

  @Test
  void idleLocatorsAreDroppedAndRepeatsAreStillFound() {
    load(40);
    for (int scrub = 0; scrub < 2 * Locators.IDLE_SCRUBS; scrub++) {
      rig.scrub(new Scrub(), 1);
      rig.settle();
    }
    int made = locatorFiles().size();
    resendAll();
    rig.checkpoint();
    assertTrue(locatorFiles().size() > made + 40, "every segment gets one again");
    resendAll();
  }

  @Test
  void rowsInOrderOfTimeGetNoLocator() {
    for (int round = 0; round < 60; round++) {
      var readings = new ArrayList<Reading>();
      for (int i = 0; i < 80; i++) {
        readings.add(new Reading("s" + i, 100L * round + i, i, i, 1));
      }
      rig.add(readings);
      rig.checkpoint();
    }
    assertEquals(List.of(), locatorFiles());
  }

  /** A restart has dropped the segments' filters. */
  @Test
  void aBacklogInOrderOfTimeGetsFiltersBackAndNoLocator() {
    for (String fleet : List.of("live", "backlog")) {
      for (int round = 0; round < 30; round++) {
        for (int i = 0; i < 80; i++) {
          sent.add(new Reading(fleet + i, 100L * round + i, i, i, 1));
          rig.add(List.of(sent.getLast()));
          if (i % 40 == 39) {
            rig.checkpoint();
          }
        }
      }
      rig.restart();
      rig.store = rig.stores.open("tile", rig.damage::add);
    }
    assertEquals(List.of(), locatorFiles());
    resendAll();
  }

  @Test
  void everyFlippedBitOfALocatorIsNoticed() {
    var random = new Random(2);
    // A hundred keys share a hash, and so one long bucket.
    long[] keys =
        LongStream.range(0, 300)
            .map(i -> (i < 100 ? 77 : random.nextLong(1L << 32)) << 30 | (i % 100))
            .sorted()
            .toArray();
    var source = Arrays.stream(keys).iterator();
    Locator locator =
        LocatorWriter.write(
            rig.disk,
            "tile/locator",
            () -> source.hasNext() ? source.nextLong() : Locator.END,
            () -> Locator.END,
            keys.length,
            100);
    assertArrayEquals(keys, keysOf(locator));
    for (byte[] file : locatorFiles()) {
      for (int bit = 0; bit < 8 * file.length; bit++) {
        file[bit / 8] ^= (byte) (1 << (bit % 8));
        assertThrows(DamagedFileException.class, () -> keysOf(locator));
        file[bit / 8] ^= (byte) (1 << (bit % 8));
      }
    }
  }

  private static long[] keysOf(Locator locator) {
    return LongStream.generate(locator.keys(IntStream.range(0, 100).toArray()))
        .takeWhile(key -> key != Locator.END)
        .toArray();
  }
}
