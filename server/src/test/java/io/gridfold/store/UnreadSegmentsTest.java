package io.gridfold.store;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.env.AtomicFile;
import io.gridfold.env.DamagedFileException;
import io.gridfold.reading.Box;
import io.gridfold.reading.Buckets;
import io.gridfold.reading.Selection;
import io.gridfold.reading.Totals;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A store opens from its manifest, and maps a segment only when it reads it: two at most here. */
class UnreadSegmentsTest {
  private final Rig rig =
      new Rig(new StoreSettings(4, 8, 3, 96, 96, 1L << 40, 0, 0), Feed.Kind.TRAFFIC, 1);

  @BeforeEach
  void sealAndRestart() {
    for (int i = 0; i < 8; i++) {
      rig.add(90);
      rig.checkpoint();
    }
    assertTrue(segments().size() > 4);
    reopen();
  }

  private void reopen() {
    rig.restart();
    rig.store = rig.stores.open("tile", rig.damage::add);
  }

  private List<String> segments() {
    return rig.store.durable().files().stream().map(file -> "tile/" + file.name()).toList();
  }

  private Manifest manifest() {
    return Manifest.decode("manifest", rig.disk.bytes("tile/manifest"));
  }

  @Test
  void neitherOpeningNorATotalOfEverythingReadsASegment() {
    segments().forEach(path -> Arrays.fill(rig.disk.bytes(path), (byte) 0));
    reopen();
    var totals = new Totals(1);
    rig.store.current().aggregate(Box.ALL, Buckets.of(Box.ALL), totals);
    assertEquals(rig.held.size(), totals.count(0));
    assertThrows(DamagedFileException.class, rig::verify);
  }

  @Test
  void aScanReadsNoSegmentOutsideItsBox() {
    segments().forEach(path -> Arrays.fill(rig.disk.bytes(path), (byte) 0));
    reopen();
    long after = rig.held.stream().mapToLong(Reading::time).max().orElseThrow() + 1;
    assertNull(rig.store.current().scan(Box.ALL.during(after, Box.FOREVER), Selection.ALL).next(1));
  }

  @Test
  void segmentsAreLetGoOfAndMappedAgain() {
    rig.verify();
    rig.verify();
    rig.disk.delete(segments().getFirst());
    rig.disk.delete(segments().get(1));
    rig.disk.delete(segments().get(2));
    assertThrows(DamagedFileException.class, rig::verify);
  }

  @Test
  void aSoundSegmentUnderAnothersNameIsDamage() {
    List<String> paths = segments();
    rig.disk.rename(paths.get(0), "tile/swap");
    rig.disk.rename(paths.get(1), paths.get(0));
    rig.disk.rename("tile/swap", paths.get(1));
    var failure = assertThrows(DamagedFileException.class, rig::verify);
    assertTrue(failure.getMessage().endsWith("it is not the segment that was written"));
  }

  @Test
  void aVersionOutlivesSegmentsThatWereDroppedUnread() {
    TileVersion old = rig.store.current();
    rig.store.retain(Box.ALL.during(Box.FOREVER - 1, Box.FOREVER));
    rig.settle();
    assertEquals(List.of("manifest"), rig.disk.list("tile"));
    BruteForce.verify(old, Set.copyOf(rig.held), Box.ALL, rig.random);
  }

  @Test
  void aVersionOutlivesItsFolder() {
    var closed = rig.store.close();
    rig.settle();
    assertTrue(closed.isDone());
    rig.disk.delete("tile");
    rig.verify();
  }

  @Test
  void aManifestWithoutOutlinesIsGivenThem() {
    var bare = manifest().segments().stream().map(file -> file.with(file.number(), null)).toList();
    AtomicFile.write(rig.disk, "tile/manifest", new Manifest(manifest().cut(), bare).encode());
    reopen();
    manifest().segments().forEach(file -> assertNotNull(file.outline()));
    rig.verify();
    rig.scrub(new Scrub(), Long.MAX_VALUE);
    assertEquals(List.of(), rig.damage);
  }

  /**
   * A crash between a manifest's rename and the folder's sync leaves the name in the cache alone.
   */
  @Test
  void whatAStartFindsSurvivesALaterPowerLoss() {
    for (int calls = 0; calls < 40; calls++) {
      rig.store.add(rig.store.durable().cut() + 1, List.of());
      var _ = rig.store.checkpoint();
      rig.disk.callsUntilPowerLoss = calls % 20;
      try {
        rig.settle();
      } catch (MemoryDisk.PowerLost _) {
        // Only the process ends here.
      }
      rig.disk.callsUntilPowerLoss = Long.MAX_VALUE;
      reopen();
      long found = rig.store.durable().cut();
      rig.disk.powerUp(rig.random);
      reopen();
      assertEquals(found, rig.store.durable().cut());
    }
  }
}
