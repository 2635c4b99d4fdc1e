package io.gridfold.store;

import static java.util.stream.Collectors.toMap;
import static java.util.stream.Collectors.toSet;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.env.DamagedFileException;
import io.gridfold.reading.Box;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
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

  @Property(tries = 200)
  void aSecondCopyKeepsTheFilesOfTheFirstThroughAPowerLoss(
      @ForAll long seed, @ForAll boolean inPlace) {
    Rig rig = sealed(seed);
    Rig peer = sealed(seed + 1);
    copy(rig, peer.store.durable(), false);
    var held = new HashSet<>(peer.held);
    peer.add(5);
    Checkpoint second = peer.checkpoint();
    Set<String> alike = alike(rig, second);
    rig.disk.callsUntilPowerLoss = rig.random.nextInt(60);
    boolean finished = false;
    try {
      assertEquals(alike, copy(rig, second, inPlace));
      finished = true;
    } catch (MemoryDisk.PowerLost expected) {
      // The next start decides.
    }
    rig.disk.powerUp(rig.random);
    TileStore store = rig.stores.open("tile", rig.damage::add);
    if (store != null || finished || !inPlace) {
      boolean isNew = finished || store.size().rows() != held.size();
      BruteForce.verify(store.current(), isNew ? peer.held : held, Box.ALL, rig.random);
    }
  }

  @Example
  void aDamagedFileOfTheFirstIsFetchedAgain() {
    Rig rig = sealed(1);
    Rig peer = sealed(2);
    Checkpoint offered = peer.store.durable();
    copy(rig, offered, false);
    assertFalse(alike(rig, offered).isEmpty());
    rig.store.durable().files().forEach(file -> rig.disk.bytes("tile/" + file.name())[40] ^= 1);

    var files = new IncomingFiles(rig.disk, "tile/in", "tile");
    fetch(rig, files, offered, false);
    assertFalse(files.verify());
    fetch(rig, files, offered, false);
    assertTrue(files.verify());
    TileStore store = rig.stores.install(files, rig.damage::add);
    BruteForce.verify(store.current(), peer.held, Box.ALL, rig.random);
  }

  @Example
  void anotherPeersFileOfTheSameNameIsFetchedAgain() {
    Rig rig = sealed(1);
    var files = new IncomingFiles(rig.disk, "tile/in", "tile");
    fetch(rig, files, sealed(2).store.durable(), false);
    assertEquals(Set.of(), fetch(rig, files, sealed(3).store.durable(), false));
    assertTrue(files.verify());
  }

  /** Names the files that it did not have to fetch. */
  private static Set<String> copy(Rig rig, Checkpoint offered, boolean inPlace) {
    var files = new IncomingFiles(rig.disk, "tile/in", "tile");
    Set<String> present = fetch(rig, files, offered, inPlace);
    assertTrue(files.verify());
    rig.store = rig.stores.install(files, rig.damage::add);
    return present;
  }

  private static Set<String> fetch(
      Rig rig, IncomingFiles files, Checkpoint offered, boolean inPlace) {
    Set<String> present = files.turnTo(offered.manifest());
    if (inPlace) {
      files.deleteOutdated();
    }
    for (Checkpoint.File file : offered.files()) {
      if (!present.contains(file.name())) {
        file.writeTo(rig.disk, "tile/in");
        files.onFetched(file.name());
      }
    }
    return present;
  }

  /** The offered files whose bytes the tile has. */
  private static Set<String> alike(Rig rig, Checkpoint offered) {
    offered.files().forEach(file -> file.writeTo(rig.disk, "seen"));
    Map<String, String> own = files(rig);
    return offered.files().stream()
        .map(Checkpoint.File::name)
        .filter(name -> own.containsValue(Arrays.toString(rig.disk.bytes("seen/" + name))))
        .collect(toSet());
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
