package io.gridfold.store;

import static java.util.stream.Collectors.toMap;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.gridfold.env.DamagedFileException;
import io.gridfold.reading.Box;
import java.util.Arrays;
import java.util.Map;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

/** What is left of a damaged store is kept until something whole has taken its place. */
class RepairTest {
  private static Rig sealed(long seed) {
    var rig = new Rig(StoreSettings.tiny(), Feed.Kind.TRAFFIC, seed);
    rig.add(200);
    rig.checkpoint();
    rig.add(30);
    rig.checkpoint();
    return rig;
  }

  private static Map<String, String> files(Rig rig) {
    return rig.disk.list("tile").stream()
        .filter(name -> !name.contains("/"))
        .collect(toMap(name -> name, name -> Arrays.toString(rig.disk.bytes("tile/" + name))));
  }

  @Example
  void aCopyThatProvesDamagedLeavesTheOldFilesAlone() {
    Rig rig = sealed(1);
    Map<String, String> before = files(rig);
    Checkpoint offered = sealed(2).store.durable();
    offered.files().forEach(file -> file.writeTo(rig.disk, "tile/in"));
    rig.disk.bytes("tile/in/" + offered.files().getLast().name())[40] ^= 1;
    assertThrows(
        DamagedFileException.class,
        () -> rig.stores.install("tile/in", "tile", offered.manifest(), rig.damage::add));
    assertEquals(before, files(rig));
  }

  @Property(tries = 200)
  void powerLossDuringTheSwapLeavesTheOldTileOrTheNew(@ForAll long seed) {
    Rig rig = sealed(seed);
    Rig peer = sealed(seed + 1);
    peer.add(100);
    Checkpoint offered = peer.checkpoint();
    offered.files().forEach(file -> file.writeTo(rig.disk, "tile/in"));
    rig.disk.callsUntilPowerLoss = rig.random.nextInt(20);
    boolean finished = false;
    try {
      rig.stores.install("tile/in", "tile", offered.manifest(), rig.damage::add);
      finished = true;
    } catch (MemoryDisk.PowerLost expected) {
      // The next start decides.
    }
    rig.disk.powerUp(rig.random);
    TileStore store = rig.stores.open("tile", rig.damage::add);
    boolean isNew = finished || store.size().rows() != rig.held.size();
    BruteForce.verify(store.current(), isNew ? peer.held : rig.held, Box.ALL, rig.random);
  }

  @Example
  void segmentsOutliveTheirManifest() {
    Rig rig = sealed(1);
    rig.disk.delete("tile/manifest");
    Map<String, String> before = files(rig);
    assertNull(rig.stores.open("tile", rig.damage::add));
    assertEquals(before, files(rig));
  }

  @Example
  void theLeastScrubbingFindsAnyFileThatIsGone() {
    for (String name : sealed(1).disk.list("tile")) {
      Rig rig = sealed(1);
      rig.disk.delete("tile/" + name);
      rig.scrub(new Scrub(), 0);
      assertEquals(1, rig.damage.size(), name);
    }
  }

  @Example
  void noCheckpointVouchesForASegmentThatIsGone() {
    Rig rig = sealed(1);
    rig.disk.delete("tile/" + rig.store.durable().files().getFirst().name());
    rig.add(5);
    var checkpoint = rig.store.checkpoint();
    rig.settle();
    assertInstanceOf(DamagedFileException.class, checkpoint.exceptionNow());
  }
}
