package io.gridfold.store;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.env.DiskFullException;
import io.gridfold.env.HeapShare;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A node opens or copies heads that a larger one has saved. */
class SavedHeadsTest {
  private static final StoreSettings LARGE = StoreSettings.standard(64 << 20, 16 << 20);
  private static final StoreSettings SMALL =
      new StoreSettings(64, 256, 1_024, 1 << 20, 1 << 14, 3_600_000, 256 << 10, 0);
  private static final long SHARE_BYTES = SMALL.bytesFor(HeapShare.UNSEALED_ROWS);

  private final Rig rig = new Rig(LARGE, Feed.Kind.TRAFFIC, 1);
  private final Stores small = new NodeStores(rig.disk, rig.tasks::add, rig.counters, SMALL);

  /** Rows of one instant close no bin. */
  private Checkpoint saveHead(int rows) {
    rig.add(
        IntStream.range(0, rows)
            .mapToObj(i -> new Reading("%060d".formatted(i), 3_600_000, i, -i, i))
            .toList());
    Checkpoint saved = rig.checkpoint();
    assertEquals(rows, rig.store.headRows());
    return saved;
  }

  @Test
  void oneThatIsTooLargeBecomesSegments() {
    long cut = saveHead(20_000).cut();
    for (int start = 0; start < 2; start++) {
      rig.disk.powerUp(rig.random);
      rig.store = small.open("tile", rig.damage::add);
      assertEquals(0, rig.store.size().memoryBytes());
      assertEquals(cut, rig.store.durable().cut());
      rig.verify();
    }
    rig.add(List.copyOf(rig.held));
    rig.verify();
  }

  @Test
  void aFullDiskLeavesItAsItWas() {
    saveHead(20_000);
    List<String> files = rig.disk.list("tile");
    rig.disk.roomBytes = 30_000;
    assertThrows(DiskFullException.class, () -> small.open("tile", rig.damage::add));
    assertEquals(files, rig.disk.list("tile"));
    rig.disk.roomBytes = Long.MAX_VALUE;
    rig.store = small.open("tile", rig.damage::add);
    rig.verify();
  }

  @Test
  void copiesThatEachFitShareTheRoomAndGiveItBack() {
    Checkpoint saved = saveHead(3_000);
    var copies = new ArrayList<TileStore>();
    while (copies.size() < 6) {
      copies.add(install(saved, "copy" + copies.size()));
    }
    long bytes = copies.stream().mapToLong(copy -> copy.size().memoryBytes()).sum();
    assertTrue(bytes > 0 && bytes < SHARE_BYTES, "they take " + bytes);
    rig.store = copies.getFirst();
    rig.checkpoint();
    assertTrue(install(saved, "last").size().memoryBytes() > 0);
  }

  private TileStore install(Checkpoint saved, String path) {
    saved.files().forEach(file -> file.writeTo(rig.disk, "incoming"));
    rig.store = small.install("incoming", path, saved.manifest(), rig.damage::add);
    rig.verify();
    return rig.store;
  }
}
