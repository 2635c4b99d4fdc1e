package io.gridfold.store;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.env.AtomicFile;
import io.gridfold.env.Checksums;
import io.gridfold.env.DamagedFileException;
import io.gridfold.env.Disk;
import io.gridfold.env.DiskFullException;
import io.gridfold.env.Stored;
import io.gridfold.reading.Box;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

/** What a store's files hold after checkpoints, power losses, copies, damage and a full disk. */
class DurabilityTest {
  private static Rig sealed(long seed) {
    var rig = new Rig(StoreSettings.tiny(), Feed.traffic(seed), seed);
    rig.add(1);
    rig.grow(12, 20);
    rig.checkpoint();
    return rig;
  }

  @Example
  void anEmptyCheckpointAtCutZeroCounts() {
    var rig = new Rig(StoreSettings.tiny(), Feed.Kind.TRAFFIC, 1);
    assertNull(rig.store.durable());
    assertNull(rig.stores.open("tile", rig.damage::add));
    rig.checkpoint();
    assertEquals(0, rig.stores.open("tile", rig.damage::add).durable().cut());
  }

  @Property(tries = 300)
  void powerLossLeavesExactlyTheLastOrTheNextCheckpoint(@ForAll long seed) {
    Rig rig = sealed(seed);
    long finished = rig.cut;
    Map<Long, List<Reading>> asked = new HashMap<>(Map.of(finished, List.copyOf(rig.held)));
    rig.disk.callsUntilPowerLoss = rig.random.nextInt(80);
    try {
      while (true) {
        rig.cut++;
        rig.add(rig.random.nextInt(60));
        rig.work(rig.random.nextInt(3));
        long cut = rig.cut;
        asked.put(cut, List.copyOf(rig.held));
        var checkpoint = rig.store.checkpoint();
        while (!checkpoint.isDone()) {
          rig.add(rig.random.nextInt(20));
          rig.work(1);
        }
        assertEquals(cut, checkpoint.resultNow().cut());
        finished = cut;
        rig.work(rig.random.nextInt(6));
      }
    } catch (MemoryDisk.PowerLost expected) {
      rig.disk.powerUp(rig.random);
    }
    rig.restart();
    rig.store = rig.stores.open("tile", rig.damage::add);
    Checkpoint found = rig.store.durable();
    assertTrue(found.cut() >= finished);
    assertEquals(found.files().size() + 1, rig.disk.list("tile").size());
    BruteForce.verify(rig.store.current(), asked.get(found.cut()), Box.ALL, rig.random);
    rig.add(List.copyOf(rig.held));
    rig.checkpoint();
    rig.verify();
  }

  @Example
  void aTrimAtTheSameCutNamesTheEntryThatCausedIt() {
    Rig rig = sealed(1);
    rig.settle();
    var later = new Origin(rig.cut + 5, 77);
    rig.stores.setOrigin(later);
    rig.store.retain(Box.ALL.during(Box.FOREVER - 2, Box.FOREVER));
    rig.settle();
    assertEquals(new StoredTile.Age(rig.cut, later), new StoredTile(rig.disk, "tile").age());
  }

  @Example
  void anIdleTileDropsExpiredSegmentsThoughItsDiskWasOnceFull() {
    Rig rig = sealed(1);
    rig.disk.roomBytes = 0;
    rig.store.retain(Box.ALL.during(Box.FOREVER - 3, Box.FOREVER));
    rig.settle();
    assertTrue(rig.disk.list("tile").size() > 1);

    rig.disk.roomBytes = Long.MAX_VALUE;
    rig.store.retain(Box.ALL.during(Box.FOREVER - 2, Box.FOREVER));
    rig.settle();
    assertEquals(List.of("manifest"), rig.disk.list("tile"));
  }

  @Property(tries = 30)
  void aCopyInstallsEvenAfterItsSourceHasMovedOn(@ForAll long seed) {
    Rig rig = sealed(seed);
    Checkpoint checkpoint = rig.store.durable();
    List<Reading> heldThen = List.copyOf(rig.held);
    rig.grow(30, 20);
    for (Checkpoint.File file : checkpoint.files()) {
      assertThrows(
          DamagedFileException.class,
          () -> rig.stores.install("copy/in", "copy", checkpoint.manifest(), rig.damage::add));
      try (Disk.Output out = rig.disk.create("copy/in/" + file.name())) {
        out.append(ByteBuffer.wrap(file.contents(0, file.bytes()).toArray(ValueLayout.JAVA_BYTE)));
        out.sync();
      }
    }
    TileStore copy = rig.stores.install("copy/in", "copy", checkpoint.manifest(), rig.damage::add);
    BruteForce.verify(copy.current(), heldThen, Box.ALL, rig.random);
    rig.disk.powerUp(rig.random);
    assertEquals(heldThen.size(), rig.stores.open("copy", rig.damage::add).size().rows());
  }

  @Property(tries = 400)
  void aFlippedBitIsReportedAndNeverReachesAnAnswer(@ForAll long seed) {
    Rig rig = sealed(seed);
    List<String> names = rig.disk.list("tile");
    byte[] bytes = rig.disk.bytes("tile/" + names.get(rig.random.nextInt(names.size())));
    bytes[rig.random.nextInt(bytes.length)] ^= (byte) (1 << rig.random.nextInt(8));
    assertThrows(DamagedFileException.class, new StoredTile(rig.disk, "tile")::verify);
    try {
      TileStore reopened = rig.stores.open("tile", _ -> {});
      BruteForce.verify(reopened.current(), rig.held, Box.ALL, rig.random);
    } catch (DamagedFileException refused) {
      assertTrue(refused.getMessage().startsWith("tile/"));
    }
    var scrub = new Scrub();
    for (int i = 0; i < 300 && rig.damage.isEmpty(); i++) {
      rig.scrub(scrub, 1000);
    }
    assertFalse(scrub.isDone());
    assertFalse(rig.damage.isEmpty());
    List<Runnable> readers =
        List.of(
            () -> BruteForce.verifyTotals(rig.store.current(), rig.held, Box.ALL, rig.random),
            () -> rig.add(List.copyOf(rig.held)),
            rig::verify);
    for (Runnable reader : readers) {
      try {
        reader.run();
      } catch (DamagedFileException refused) {
        assertTrue(refused.getMessage().startsWith("tile/"));
      }
      assertEquals(rig.held.size(), rig.store.size().rows());
    }
  }

  @Example
  void scrubbingFindsAMissingFileAndNothingInWholeOnes() {
    Rig rig = sealed(1);
    rig.scrub(new Scrub(), Long.MAX_VALUE);
    assertEquals(List.of(), rig.damage);
    rig.disk.delete("tile/" + rig.disk.list("tile").getFirst());
    rig.scrub(new Scrub(), Long.MAX_VALUE);
    assertEquals(1, rig.damage.size());
  }

  @Example
  void scrubbingAcceptsAManifestThatLacksLaterFields() {
    var rig = new Rig(StoreSettings.tiny(), Feed.Kind.TRAFFIC, 1);
    rig.add(1);
    Manifest.Entry file = Manifest.decode("", rig.checkpoint().manifest()).segments().getFirst();
    byte[] body =
        Stored.encode(
            Map.of(
                "cut",
                9,
                "segments",
                List.of(
                    Map.of(
                        "number",
                        file.number(),
                        "bytes",
                        file.bytes(),
                        "crc32c",
                        file.crc32c(),
                        "outline",
                        file.outline()))));
    AtomicFile.write(
        rig.disk,
        "tile/manifest",
        ByteBuffer.allocate(body.length + 4).put(body).putInt(Checksums.crc32c(body)).array());
    rig.store = rig.stores.open("tile", rig.damage::add);
    rig.scrub(new Scrub(), Long.MAX_VALUE);
    assertEquals(List.of(), rig.damage);
  }

  @Property(tries = 60)
  void aFullDiskFailsTheCheckpointAndNothingElse(@ForAll long seed) {
    Rig rig = sealed(seed);
    List<String> before = rig.disk.list("tile");
    rig.disk.roomBytes = rig.random.nextInt(8000);
    rig.add(400);
    var checkpoint = rig.store.checkpoint();
    rig.settle();
    assertInstanceOf(DiskFullException.class, checkpoint.exceptionNow());
    assertEquals(before, rig.disk.list("tile"));
    rig.add(30);
    rig.verify();
    rig.disk.roomBytes = Long.MAX_VALUE;
    rig.checkpoint();
    rig.store = rig.stores.open("tile", rig.damage::add);
    rig.verify();
  }

  @Example
  void aClosedStoreLeavesItsFolderAlone() {
    Rig rig = sealed(1);
    rig.add(300);
    var closed = rig.store.close();
    rig.settle();
    assertTrue(closed.isDone());
    rig.disk.callsUntilPowerLoss = 0;
    rig.store.retain(Box.ALL.during(0, 1));
    var checkpoint = rig.store.checkpoint();
    rig.settle();
    assertTrue(checkpoint.isCompletedExceptionally());
    rig.verify();
  }
}
