package io.gridfold.tile.follow;

import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.env.HeapArrays;
import io.gridfold.store.TileVersion;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Ten versions of a thousand bytes each, for each of which a search waits. */
class VersionsTest {
  private final Versions versions = new Versions();
  private final List<KeptVersion> pins = new ArrayList<>();

  @BeforeEach
  void addVersions() {
    for (int cut = 0; cut < 10; cut++) {
      var arrays = new HeapArrays();
      arrays.add(new Object(), 1_000);
      Class<?>[] type = {TileVersion.class};
      var version = Proxy.newProxyInstance(getClass().getClassLoader(), type, (_, _, _) -> arrays);
      versions.add(cut, (TileVersion) version, 0);
      pins.add(versions.at(cut));
    }
  }

  private List<Integer> stillPinned() {
    return IntStream.range(0, 10).filter(cut -> pins.get(cut).get() != null).boxed().toList();
  }

  @Test
  void aSearchThatWaitsKeepsNoVersionThatWasFreedOrHasExpired() {
    assertEquals(7_000, versions.free(7_000, SECONDS));
    assertEquals(List.of(7, 8, 9), stillPinned());
    versions.expire(3 * SECONDS);
    assertEquals(List.of(9), stillPinned());
  }

  @Test
  void aReadKeepsItsRowsThoughTheStoreThenDropsThoseOutsideASmallerBox() {
    TileVersion whole = pins.get(9).get();
    TileVersion clipped = pins.get(0).get();
    versions.detachReads(0);
    versions.rearrange(clipped);
    assertSame(whole, pins.get(9).get());
    assertSame(clipped, versions.at(9).get());
  }

  @Test
  void aHeldVersionIsCountedUntilItsReadEnds() {
    pins.get(2).hold();
    versions.expire(3 * SECONDS);
    assertEquals(List.of(2, 9), stillPinned());
    assertEquals(1_000, versions.heldBytes());
    assertNull(versions.at(2));
    assertFalse(versions.isSingle());

    pins.get(2).release();
    versions.expire(3 * SECONDS);
    assertEquals(List.of(9), stillPinned());
    assertTrue(versions.isSingle());
  }

  @Test
  void whenMemoryIsShortTheOldestReadKeepsItsVersion() {
    pins.forEach(KeptVersion::hold);
    versions.free(Long.MAX_VALUE, SECONDS);
    assertEquals(9_000, versions.heldBytes());
    assertEquals(6_000, versions.freeHeld(5_500));
    assertEquals(List.of(0, 1, 2, 9), stillPinned());
    versions.freeHeld(Long.MAX_VALUE);
    assertEquals(List.of(0, 9), stillPinned());
  }
}
