package io.gridfold.sim.world;

import static io.gridfold.env.Tuning.MILLIS;
import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.env.Disk;
import io.gridfold.env.Message;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WorldTest {
  record Hello() implements Message {}

  @Test
  void aLoopKeepsItsOrderThroughAPauseAndAPoolDoesNot() {
    var world = new World(1);
    Host host = world.addHost("a");
    var onLoop = new ArrayList<Integer>();
    var inPool = new ArrayList<Integer>();
    List<Integer> order = IntStream.range(0, 100).boxed().toList();
    host.start(env -> {
      order.forEach(i -> env.loop().execute(() -> onLoop.add(i)));
      order.forEach(i -> env.io().execute(() -> inPool.add(i)));
    });
    world.runUntil(() -> onLoop.size() == 10, SECONDS);
    host.pause();
    world.runFor(SECONDS);
    assertEquals(10, onLoop.size());
    host.resume();
    world.runFor(SECONDS);
    assertEquals(order, onLoop);
    assertEquals(order, inPool.stream().sorted().toList());
    assertFalse(order.equals(inPool));
  }

  @Test
  void soItDoesForWhatASlowSyncHeldUp() {
    var world = new World(1);
    Host host = world.addHost("a");
    host.setSyncNanos(100 * MILLIS);
    var onLoop = new ArrayList<Integer>();
    List<Integer> order = IntStream.range(0, 100).boxed().toList();
    host.start(env ->
        env.consensusLoop()
            .execute(() -> {
              write(env.disk(), "f", 1).close();
              order.forEach(i -> env.loop().execute(() -> onLoop.add(i)));
            }));
    world.runFor(10 * MILLIS);
    host.pause();
    world.runFor(SECONDS);
    host.resume();
    world.runFor(SECONDS);
    assertEquals(order, onLoop);
  }

  @Test
  void aPowerLossTakesAnyUnsyncedBytesAndNoSyncedOnes() {
    Set<Long> sizes =
        sizesAfterPowerLoss(disk -> {
          Disk.Output file = write(disk, "d/f", 2);
          disk.syncFolder("d");
          file.append(ByteBuffer.allocate(3));
        });
    assertEquals(Set.of(2L, 3L, 4L, 5L), sizes);
  }

  @Test
  void aRenameIsDurableOnlyOnceItsFolderIsSynced() {
    Consumer<Disk> replace =
        disk -> {
          write(disk, "d/f", 1);
          disk.syncFolder("d");
          write(disk, "d/new", 2);
          disk.rename("d/new", "d/f");
        };
    assertEquals(Set.of(1L, 2L), sizesAfterPowerLoss(replace));
    assertEquals(Set.of(2L), sizesAfterPowerLoss(replace.andThen(disk -> disk.syncFolder("d"))));
  }

  @Test
  void aCrashAtAStepLetsNothingLaterThrough() {
    var world = new World(1);
    Host host = world.addHost("a");
    host.start(
        env -> env.io().execute(() -> List.of("x", "y").forEach(f -> write(env.disk(), f, 1))));
    host.crashAtDiskCall(4, false);
    world.runFor(SECONDS);
    assertFalse(host.isUp());
    assertEquals(List.of("x"), host.disk().paths());
  }

  @Test
  void aOneWayPartitionLosesOneDirection() {
    var world = new World(1);
    List<Host> hosts = List.of(world.addHost("a"), world.addHost("b"));
    var heard = new ArrayList<String>();
    world.network().block(hosts.subList(0, 1), hosts.subList(1, 2));
    for (int i = 0; i < 2; i++) {
      Host other = hosts.get(1 - i);
      hosts
          .get(i)
          .start(env -> {
            env.network().listen((from, _, _) -> heard.add(from.name()));
            env.loop().schedule(MILLIS, () -> env.network().send(other.id(), new Hello()));
          });
    }
    world.runFor(SECONDS);
    assertEquals(List.of("b"), heard);
  }

  @Test
  void anEscapedExceptionFailsTheRunButAFailedSyncOnlyStopsTheNode() {
    var world = new World(1);
    Host host = world.addHost("a");
    host.disk().setFailNextSync(true);
    host.start(env -> env.io().execute(() -> write(env.disk(), "f", 1)));
    world.runFor(5 * SECONDS);
    assertFalse(host.isUp());
    host.start(env -> env.io().execute(() -> env.disk().read("missing", 0, 1)));
    var failure = assertThrows(AssertionError.class, () -> world.runFor(SECONDS));
    assertTrue(failure.getMessage().contains("missing"));
  }

  private static Disk.Output write(Disk disk, String path, int bytes) {
    Disk.Output file = disk.create(path);
    file.append(ByteBuffer.allocate(bytes));
    file.sync();
    return file;
  }

  private static Set<Long> sizesAfterPowerLoss(Consumer<Disk> program) {
    var sizes = new TreeSet<Long>();
    for (int seed = 0; seed < 200; seed++) {
      Host host = new World(seed).addHost("a");
      host.start(env -> program.accept(env.disk()));
      host.losePower();
      sizes.add(host.disk().sizeBytes("d/f"));
    }
    return sizes;
  }
}
