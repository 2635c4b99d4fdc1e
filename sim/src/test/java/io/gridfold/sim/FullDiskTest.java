package io.gridfold.sim;

import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.api.ClusterStatus;
import io.gridfold.sim.check.Reading;
import io.gridfold.sim.client.Client.Outcome;
import io.gridfold.sim.client.Rig;
import io.gridfold.sim.cluster.Member;
import io.gridfold.sim.cluster.Settings;
import io.gridfold.sim.world.World;
import io.gridfold.tile.TileMessage;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The disk of one machine fills while it holds the one tile that is being written. */
class FullDiskTest {
  private static final long RESERVE_BYTES = 1 << 16;
  private static final int WRITES_PER_SECOND = 20;

  private final World world = new World(1);
  private Rig rig;
  private Member holder;

  @ParameterizedTest
  @CsvSource({"4, 4, 60000", "4, 4, 0", "5, 5, 60000", "9, 9, 0", "8, 4, 60000"})
  void writesGoOnIfThreeOtherMachinesHaveRoom(int nodes, int machines, long freeBytes) {
    start(nodes, machines);
    rig.cluster().on(holder.machine()).forEach(node -> node.host().disk().fill(freeBytes));
    write(2);
    assertEquals(15 * WRITES_PER_SECOND, write(15));
    assertEquals(3, status().tiles().getLast().healthy().size());
    assertFalse(status().tiles().getLast().replicas().contains(holder.name()));
    checkAnswers();
  }

  @ParameterizedTest
  @CsvSource({"3, 3, 32768", "3, 3, 0", "6, 3, 32768"})
  void onThreeMachinesTheOtherTwoGoOnAndItCatchesUpLater(int nodes, int machines, long freeBytes) {
    start(nodes, machines);
    List<Member> full = rig.cluster().on(holder.machine());
    full.forEach(node -> node.host().disk().fill(freeBytes));
    // Tiny writes fill half of the buffer in 26 s, and it is then trimmed past the full node.
    assertEquals(60 * WRITES_PER_SECOND, write(60));
    assertTrue(status().warnings().stream().anyMatch(line -> line.contains("nearly full")));
    assertEquals(2, status().tiles().getLast().healthy().size());
    assertTrue(holder.host().disk().freeBytes() >= freeBytes / 2);
    checkAnswers();

    full.forEach(node -> node.host().disk().makeRoom());
    assertEquals(5 * WRITES_PER_SECOND, write(5));
    assertEquals(3, status().tiles().getLast().healthy().size());
    checkAnswers();
  }

  @ParameterizedTest
  @CsvSource({"3, 3", "6, 3", "1, 1"})
  void withOneMachineLeftWritesAreRefusedUntilRoomIsMade(int nodes, int machines) {
    start(nodes, machines);
    List<Member> full =
        rig.cluster().members().stream()
            .filter(node -> nodes == 1 || !node.machine().equals(holder.machine()))
            .toList();
    full.forEach(node -> node.host().disk().fill(RESERVE_BYTES / 2));
    assertRefusedWithoutACopy();
    full.forEach(node -> node.host().disk().makeRoom());
    write(2);
    assertEquals(WRITES_PER_SECOND, write(1));
    checkAnswers();
  }

  /** The others have room for the readings, but not for half of the buffer's limit. */
  @ParameterizedTest
  @CsvSource({"3, false", "6, false", "3, true"})
  void theBufferDoesNotFillTheOtherDisks(int nodes, boolean hangs) {
    start(nodes, 3);
    String faulty = rig.health().inLedger("member").getFirst().machine();
    var sound = new ArrayList<Member>();
    for (Member node : rig.cluster().members()) {
      if (!node.machine().equals(faulty)) {
        node.host().disk().fill(RESERVE_BYTES + 300_000);
        sound.add(node);
      } else if (hangs) {
        node.host().setSyncNanos(60 * SECONDS);
      } else {
        node.host().disk().fill(0);
      }
    }
    // Repeated readings take room in the buffer, and none in the tile.
    long millis = world.nowMillis();
    var readings =
        IntStream.range(0, 10)
            .mapToObj(i -> new Reading("%064d".formatted(i), millis, i, i, 1))
            .toList();
    var batch = rig.history().dataset("d").newBatch(readings);
    var outcomes = new ArrayList<Boolean>();
    for (int i = 0; i < 40 * WRITES_PER_SECOND; i++) {
      rig.client().write(world.pick(sound), batch, outcomes::add);
      world.runFor(SECONDS / WRITES_PER_SECOND);
    }
    world.runFor(5 * SECONDS);
    assertEquals(40 * WRITES_PER_SECOND, Collections.frequency(outcomes, true));
    holder = sound.getFirst();
    checkAnswers();
  }

  @Test
  void aTileIsNotMovedToADiskThatItWouldFillInTurn() {
    start(4, 4);
    List<String> replicas = status().tiles().getLast().replicas();
    holder.host().disk().fill(RESERVE_BYTES / 2);
    rig.cluster().members().stream()
        .filter(node -> !replicas.contains(node.name()))
        .forEach(spare -> spare.host().disk().fill(3 * RESERVE_BYTES / 2));
    long copies = world.meters().count("gridfold_tile_copies_total");
    assertEquals(5 * WRITES_PER_SECOND, write(5));
    assertEquals(copies, world.meters().count("gridfold_tile_copies_total"));
    assertEquals(replicas, status().tiles().getLast().replicas());
  }

  /** Tiles are so small that a new layer is planned every few seconds. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void writesGoOnWhileALayerIsPlanned(int victim) {
    start(4, 4, 100);
    var handingOver = new AtomicBoolean();
    world
        .network()
        .setWrapper((_, message) -> {
          handingOver.compareAndSet(false, message instanceof TileMessage.ScanPage);
          return message;
        });
    for (int i = 0; !handingOver.get(); i++) {
      assertTrue(i < 30 * WRITES_PER_SECOND, "no layer is planned");
      writeOne(_ -> {});
    }
    long layers = world.meters().count("gridfold_tile_splits_total");
    rig.cluster().members().get(victim).host().disk().fill(0);
    assertEquals(15 * WRITES_PER_SECOND, write(15));
    assertTrue(world.meters().count("gridfold_tile_splits_total") > layers);
    checkAnswers();
  }

  private void start(int nodes, int machines) {
    start(nodes, machines, 1L << 20);
  }

  private void start(int nodes, int machines, long tileMaxRows) {
    Settings settings =
        Settings.tiny()
            .with("tileMaxRows", tileMaxRows)
            .with("tileRowsPerSecond", 1_000)
            .with("checkpointNanos", 2 * SECONDS)
            .with("reserveBytes", RESERVE_BYTES);
    rig = Rig.start(world, settings, nodes, machines);
    rig.health().await();
    write(3);
    String name = status().tiles().getLast().replicas().getFirst();
    holder =
        rig.cluster().members().stream().filter(m -> m.name().equals(name)).findAny().orElseThrow();
  }

  private void assertRefusedWithoutACopy() {
    long copies = world.meters().count("gridfold_tile_copies_total");
    write(2);
    assertEquals(0, write(5));
    assertEquals(copies, world.meters().count("gridfold_tile_copies_total"));
    assertTrue(status().warnings().getFirst().contains("is nearly full"));
  }

  /** Writes through every node for a while, and says how many writes were acknowledged. */
  private int write(int seconds) {
    var outcomes = new ArrayList<Boolean>();
    for (int i = 0; i < seconds * WRITES_PER_SECOND; i++) {
      writeOne(outcomes::add);
    }
    world.runUntil(() -> outcomes.size() == seconds * WRITES_PER_SECOND, 5 * SECONDS);
    return Collections.frequency(outcomes, true);
  }

  private void writeOne(Outcome outcome) {
    var reading = new Reading("car", world.nowMillis(), 0, 0, 1);
    var batch = rig.history().dataset("d").newBatch(List.of(reading));
    rig.client().write(rig.anyNode(), batch, outcome);
    world.runFor(SECONDS / WRITES_PER_SECOND);
  }

  private void checkAnswers() {
    rig.insist("an export", outcome -> rig.client().exportAll(holder, outcome));
    rig.history().check();
  }

  private ClusterStatus status() {
    return rig.health().latest().orElseThrow();
  }
}
