package io.gridfold.sim;

import static io.gridfold.env.Tuning.MILLIS;
import static io.gridfold.env.Tuning.SECONDS;
import static io.gridfold.sim.client.Client.naming;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.api.Refusal;
import io.gridfold.api.Service;
import io.gridfold.reading.Box;
import io.gridfold.reading.Buckets;
import io.gridfold.reading.Selection;
import io.gridfold.region.Region;
import io.gridfold.region.Stroke;
import io.gridfold.sim.client.Rig;
import io.gridfold.sim.cluster.Member;
import io.gridfold.sim.cluster.Settings;
import io.gridfold.sim.fault.SlowSearches;
import io.gridfold.sim.world.World;
import io.gridfold.tile.TileMessage;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** 50,000 road segments over many tiles. Work that is quadratic in them takes hours here. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ManyRegionsTest {
  private static final int PARTS = 782;

  /** With searches this slow, the three nodes need about five seconds. */
  private static final long SLOW_NANOS = 20 * MILLIS;

  private final World world = new World(1);
  private final Rig rig = Rig.start(world, Settings.standard(512 << 20), 3, 3);
  private Member gateway;
  private Service service;

  @BeforeEach
  void createADataset() {
    rig.health().await();
    gateway = rig.health().inLedger("member").getFirst();
    service = gateway.service().orElseThrow();
    await(service.create("speed")).join();
  }

  @Test
  void theyAreAnswered() {
    makeTiles(30);
    assertEquals(PARTS, await(askSegments()).join().totals().size());
  }

  /** A small query stays at its gateway then, but these searches would queue there for seconds. */
  @Test
  void theyAreSpreadOverReplicasThatReplyAFewMillisecondsLater() {
    makeTiles(1);
    world.network().setDelay((_, _, _) -> 10 * MILLIS);
    for (int request = 0; request < 10; request++) {
      assertEquals(3, await(askSegments()).join().nodes());
      world.runFor(SECONDS);
    }
  }

  @Test
  void oneThatGetsNoAnswerIsRefusedAtItsDeadline() {
    makeTiles(60);
    world
        .network()
        .setWrapper(
            (_, message) -> message instanceof TileMessage.Results ? Scene.NOTHING : message);
    assertTrue(await(askSegments()).isCompletedExceptionally());
  }

  @Test
  void replicasThatAreStillSearchingPassOverItsRepeats() {
    makeTiles(120);
    SlowSearches.start(world, Integer.MAX_VALUE, 20 * MILLIS);
    assertTrue(await(askSegments()).isCompletedExceptionally());
  }

  @Test
  void oneThatIsOverHalfDoneAtItsDeadlineGoesOn() {
    makeTiles(1);
    SlowSearches.start(world, Integer.MAX_VALUE, SLOW_NANOS);
    long startNanos = world.nowNanos();
    var request = askSegments();
    assertTrue(world.runUntil(request::isDone, 7 * SECONDS));
    assertEquals(PARTS, request.join().totals().size());
    assertTrue(world.nowNanos() - startNanos > 4 * SECONDS);
  }

  @Test
  void butNotOnceItsAnswersStop() {
    makeTiles(1);
    SlowSearches.start(world, Integer.MAX_VALUE, SLOW_NANOS);
    var request = askSegments();
    world.runFor(3_600 * MILLIS);
    assertFalse(request.isDone());
    world
        .network()
        .setWrapper(
            (_, message) -> message instanceof TileMessage.Results ? Scene.NOTHING : message);
    assertTrue(world.runUntil(request::isCompletedExceptionally, SECONDS));
  }

  @Test
  void tooManySearchesAreRefusedAtOnce() {
    makeTiles(150);
    long startNanos = world.nowNanos();
    var refusal = (Refusal) await(askSegments()).exceptionNow();
    assertEquals(Refusal.Reason.INVALID, refusal.reason());
    assertTrue(refusal.getMessage().contains("send it in parts"), refusal.getMessage());
    assertTrue(world.nowNanos() - startNanos < 100 * MILLIS);
  }

  @Test
  void aNodeWhoseMainLoopStandsStillIsNotReady() {
    assertTrue(service.isReady());
    gateway.host().pause();
    world.runFor(3 * SECONDS);
    assertFalse(service.isReady());
    gateway.host().resume();
    assertTrue(world.runUntil(service::isReady, 10 * SECONDS));
  }

  /** Each longer retention adds a tile. */
  private void makeTiles(int count) {
    for (int hours = 1; hours <= count; hours++) {
      await(naming(service).setRetention("speed", hours * 3_600_000L)).join();
    }
    world.runFor(2 * SECONDS);
  }

  private CompletableFuture<Service.Answer> askSegments() {
    var segment = Region.of(List.of(new Stroke(Stroke.Kind.LINE, 10, new long[] {0, 0, 900, 900})));
    var regions = Selection.ALL.in(Collections.nCopies(Selection.MAX_REGIONS, segment));
    Buckets part = Buckets.of(new Box(0, 1_000, 0, 1_000, 0, Box.FOREVER)).selecting(regions);
    return service.aggregate("speed", Collections.nCopies(PARTS, part));
  }

  private <T> CompletableFuture<T> await(CompletableFuture<T> request) {
    assertTrue(world.runUntil(request::isDone, 5 * SECONDS));
    return request;
  }
}
