package io.gridfold.sim;

import static io.gridfold.env.Tuning.MILLIS;
import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.api.Service;
import io.gridfold.cell.SensorIds;
import io.gridfold.cell.Tail;
import io.gridfold.env.HeapShare;
import io.gridfold.reading.Box;
import io.gridfold.reading.RowsBuilder;
import io.gridfold.reading.Selection;
import io.gridfold.sim.client.Rig;
import io.gridfold.sim.cluster.Settings;
import io.gridfold.sim.world.World;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Compares the tails and tables of sensors that a node can reach with their shares of its heap. */
class HeldRowsTest {
  private static final long MEMORY_BYTES = 8 << 20;
  private static final long SHARES_BYTES =
      Stream.of(HeapShare.UNSEALED_ROWS, HeapShare.HOT_INDEXES, HeapShare.EXPORTS)
          .mapToLong(share -> share.of(MEMORY_BYTES))
          .sum();

  private final World world = new World(1);
  private Service service;
  private int sensors;

  @Test
  void theVersionsOfAFastFeedStayWithinThem() throws Exception {
    start(0);
    for (int round = 0; round < 100; round++) {
      write();
      world.runFor(20 * MILLIS);
      assertWithinShares();
    }
  }

  @Test
  void unreadExportsKeepNoOldTablesOfSensors() throws Exception {
    start(16 << 20);
    for (int round = 0; round < 40; round++) {
      write();
      write();
      await(service.export("speed", List.of(Box.ALL), Selection.ALL));
      world.runFor(SECONDS);
      assertWithinShares();
    }
  }

  private void start(long hotBytes) {
    Settings settings = Settings.standard(MEMORY_BYTES).with("hotBytes", hotBytes);
    Rig rig = Rig.start(world, settings, 1, 1);
    rig.health().await();
    service = rig.anyNode().service().orElseThrow();
  }

  private void write() {
    var rows = new RowsBuilder(2_000);
    while (rows.size() < 2_000) {
      sensors++;
      rows.add("%064d".formatted(sensors), sensors, sensors % 997, sensors % 991, 1);
    }
    await(service.write("speed", rows.build()));
  }

  private void await(CompletableFuture<?> future) {
    assertTrue(world.runUntil(future::isDone, 5 * SECONDS));
    future.join();
  }

  private void assertWithinShares() throws IllegalAccessException {
    var arrays = new IdentityHashMap<Object, Long>();
    Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>());
    var open = new ArrayList<Object>(List.of(service));
    while (!open.isEmpty()) {
      Object one = open.removeLast();
      if (one instanceof Tail tail) {
        arrays.merge(tail.contents().timeMillis(), tail.memoryBytes(), Math::max);
      } else if (one instanceof SensorIds ids) {
        Arrays.stream(ids.pages())
            .forEach(page -> arrays.put(page.text(), (long) page.text().length));
      } else if (one != null && seen.add(one)) {
        open.addAll(heldBy(one));
      }
    }
    long bytes = arrays.values().stream().mapToLong(Long::longValue).sum();
    assertTrue(bytes <= SHARES_BYTES, bytes + " bytes are held, of " + SHARES_BYTES);
  }

  private static Collection<?> heldBy(Object one) throws IllegalAccessException {
    var held = new ArrayList<Object>();
    switch (one) {
      case Object[] items -> held.addAll(Arrays.asList(items));
      case Collection<?> items -> held.addAll(items);
      case Map<?, ?> map -> held.addAll(List.of(map.keySet(), map.values()));
      default -> {
        for (Class<?> type = one.getClass();
            type.getName().startsWith("io.gridfold.");
            type = type.getSuperclass()) {
          for (Field field : type.getDeclaredFields()) {
            if (!field.getType().isPrimitive() && !Modifier.isStatic(field.getModifiers())) {
              field.setAccessible(true);
              held.add(field.get(one));
            }
          }
        }
      }
    }
    return held;
  }
}
