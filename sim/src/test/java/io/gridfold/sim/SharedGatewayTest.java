package io.gridfold.sim;

import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.api.Service;
import io.gridfold.reading.Buckets;
import io.gridfold.reading.RowsBuilder;
import io.gridfold.sim.client.Rig;
import io.gridfold.sim.cluster.Settings;
import io.gridfold.sim.world.World;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One client's flood at a gateway leaves room for the others. */
class SharedGatewayTest {
  private final World world = new World(1);
  private final Rig rig = Rig.start(world, Settings.standard(256 << 20), 3, 3);
  private Service one;
  private Service other;

  @BeforeEach
  void start() {
    rig.health().await();
    one = rig.health().inLedger("member").getFirst().service().orElseThrow();
    other = rig.health().inLedger("member").getLast().service().orElseThrow();
    await(one.write("speed", new RowsBuilder(1).add("a", World.EPOCH_MILLIS, 1, 2, 3).build()))
        .join();
  }

  @Test
  void aFloodOfRequestsForTheCatalogBuildsFewOfThem() {
    var asked = Stream.generate(one::datasets).limit(1_000).toList();
    var built = new IdentityHashMap<Service.Catalog, Boolean>();
    asked.forEach(each -> built.put(await(each).join(), true));
    assertTrue(built.size() <= 2, built.size() + " were built");
  }

  @Test
  void yetEachHasWhatWasAcknowledgedBeforeItCame() {
    for (int count = 2; count < 20; count++) {
      var created = other.create("d" + count);
      while (!created.isDone()) {
        var _ = one.datasets();
        world.runUntil(created::isDone, 20_000);
      }
      assertEquals(count, await(one.datasets()).join().datasets().size());
    }
  }

  @Test
  void aTokenThatFillsTheMemoryMakesRoomForAnother() {
    List<Buckets> grid = grid(64);
    var flood = new ArrayList<CompletableFuture<Service.Answer>>();
    for (int i = 0; i < 200; i++) {
      flood.add(one.aggregate("speed", grid, "berlin", 0));
    }
    var modest = one.aggregate("speed", grid, "paris", 0);
    assertEquals(1, await(modest).join().totals().size());
    assertTrue(flood.stream().anyMatch(CompletableFuture::isCompletedExceptionally));
  }

  @Test
  void butNoTokenLosesItsOnlyQuery() {
    var large = one.aggregate("speed", grid(300), "paris", 0);
    var smaller = one.aggregate("speed", grid(256), "berlin", 0);
    assertEquals(1, await(large).join().totals().size());
    assertTrue(smaller.isCompletedExceptionally());
  }

  private static List<Buckets> grid(int side) {
    int[] edges = IntStream.rangeClosed(0, side).toArray();
    return List.of(new Buckets(edges, edges, new long[] {0, 2 * World.EPOCH_MILLIS}));
  }

  private <T> CompletableFuture<T> await(CompletableFuture<T> done) {
    world.runUntil(done::isDone, 6 * SECONDS);
    assertTrue(done.isDone());
    return done;
  }
}
