package io.gridfold.store;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.env.DamagedFileException;
import io.gridfold.env.Disk;
import io.gridfold.env.OutdatedException;
import io.gridfold.reading.Box;
import io.gridfold.reading.Buckets;
import io.gridfold.reading.Totals;
import io.gridfold.runtime.FileDisk;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A deleted file keeps its room while it is mapped. No test lets the collector end a mapping. */
class RoomComesBackTest {
  private static final StoreSettings SETTINGS =
      new StoreSettings(70, 500, 3, 3000, 16_000, 1000, 0, 1 << 24);

  @TempDir Path dir;

  private final Random random = new Random(1);
  private final Feed feed = new Feed(Feed.Kind.TRAFFIC, random);
  private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
  private final List<DamagedFileException> damage = new ArrayList<>();
  private final Set<Reading> held = new LinkedHashSet<>();
  private final List<MemorySegment> mappings = new ArrayList<>();
  private FileDisk disk;
  private Stores stores;
  private TileStore store;
  private long cut;

  @BeforeEach
  void start() {
    disk = new FileDisk(dir);
    stores = new NodeStores(withLastingMappings(), tasks::add, new Counters(), SETTINGS);
    store = stores.create("tile", damage::add);
    seal(5_000);
    // This ends the head and the slab.
    seal(0);
    assertTrue(disk.list("tile").stream().anyMatch(name -> name.endsWith(".slab")));
  }

  @Test
  void aDeletedTileGivesItsRoomBack() throws IOException {
    TileVersion last = store.current();
    delete();
    tick(Mappings.LINGER_TICKS - 1);
    BruteForce.verify(last, held, Box.ALL, random);
    assertFalse(deletedButMapped().isEmpty());
    tick(1);
    assertEquals(List.of(), deletedButMapped());
    assertThrows(
        OutdatedException.class, () -> last.aggregate(Box.ALL, Buckets.of(Box.ALL), new Totals(1)));
  }

  @Test
  void soDoExpiredFiles() throws IOException {
    TileVersion before = store.current();
    store.retain(Box.ALL.during(0, 1));
    tick(1 + Mappings.LINGER_TICKS);
    assertEquals(0, store.size().rows());
    assertEquals(List.of(), deletedButMapped());
    assertThrows(OutdatedException.class, before::hold);
  }

  @Test
  void aHoldKeepsItsOwnFilesButNoLaterOnesOrLocators() throws IOException {
    List<Reading> again = List.copyOf(held);
    delete();
    tick(3 * Mappings.LINGER_TICKS);
    // Only rows that go to segments ask for locators.
    var unindexed = new StoreSettings(70, 500, 3, 3000, 16_000, 1000, 0, 0);
    stores = new NodeStores(withLastingMappings(), tasks::add, new Counters(), unindexed);
    store = stores.create("tile", damage::add);
    store.add(cut, List.of(Reading.rows(again)));
    seal(0);
    TileVersion first = store.current();
    var firstRows = new LinkedHashSet<>(held);
    int firstFiles = store.durable().files().size();
    try (var _ = first.hold()) {
      for (int i = 0; i < 8; i++) {
        seal(1_000);
      }
      TileVersion last = store.current();
      tick(Mappings.LINGER_TICKS);
      BruteForce.verify(last, held, Box.ALL, random);
      assertTrue(deletedButMapped().stream().anyMatch(file -> file.contains("locator")));
      delete();
      tick(3 * Mappings.LINGER_TICKS);
      assertEquals(firstFiles, deletedButMapped().size());
      BruteForce.verify(first, firstRows, Box.ALL, random);
    }
    tick(1);
    assertEquals(List.of(), deletedButMapped());
    assertEquals(List.of(), damage);
  }

  @Test
  void theAddressesOfADiscardedFileCanStillBeRead() {
    MemorySegment file = disk.map("tile/" + disk.list("tile").getFirst());
    disk.discard(file);
    assertEquals(0, file.get(ValueLayout.JAVA_BYTE, file.byteSize() - 1));
    assertEquals(-1, file.mismatch(MemorySegment.ofArray(new byte[(int) file.byteSize()])));
  }

  private void seal(int rows) {
    List<Reading> readings = feed.next(rows);
    held.addAll(readings);
    store.add(++cut, List.of(Reading.rows(readings)));
    var checkpoint = store.checkpoint();
    work();
    assertEquals(cut, checkpoint.resultNow().cut());
  }

  private void delete() {
    var closed = store.close();
    work();
    assertTrue(closed.isDone());
    disk.delete("tile");
  }

  private void tick(int count) {
    for (int i = 0; i < count; i++) {
      stores.tick();
      work();
    }
  }

  private void work() {
    while (!tasks.isEmpty()) {
      tasks.poll().run();
    }
  }

  /** The collector would unmap a file that nothing refers to, at a moment of its own choice. */
  private Disk withLastingMappings() {
    InvocationHandler keeping =
        (_, method, arguments) -> {
          try {
            Object result = method.invoke(disk, arguments);
            if (result instanceof MemorySegment mapping) {
              mappings.add(mapping);
            }
            return result;
          } catch (InvocationTargetException e) {
            throw e.getCause();
          }
        };
    return (Disk)
        Proxy.newProxyInstance(Disk.class.getClassLoader(), new Class<?>[] {Disk.class}, keeping);
  }

  private List<String> deletedButMapped() throws IOException {
    String folder = dir.toRealPath().toString();
    return Files.readAllLines(Path.of("/proc/self/maps")).stream()
        .filter(line -> line.contains(folder) && line.endsWith("(deleted)"))
        .map(line -> line.substring(line.indexOf(folder)))
        .distinct()
        .toList();
  }
}
