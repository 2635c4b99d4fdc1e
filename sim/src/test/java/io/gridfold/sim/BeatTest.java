package io.gridfold.sim;

import static io.gridfold.env.Tuning.MILLIS;
import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.sim.cluster.Member;
import io.gridfold.sim.fault.Swamp;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BeatTest {
  private Scene scene = new Scene(1, Feed.settings(), 3);
  private int answered;

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 5, 9})
  void aFeedMakesOneCutABeat(int nodes) {
    scene = new Scene(1, Feed.settings(), nodes);
    Feed feed = startFeed(Math.ceilDiv(nodes, 3));

    long cuts = cutsInASecond();
    assertTrue(cuts <= 65, () -> cuts + " cuts");
    assertTrue(feed.millis(0.99) <= 40, feed::toString);
    assertEquals(0, feed.refused());
  }

  /** No gateway's own writes overlap. */
  @Test
  void soDoesOneThatABalancerSpreadsEvenly() {
    long cuts = 0;
    for (int i = 0; i < 400; i++) {
      cuts = i == 200 ? scene.rig.history().highestCut() : cuts;
      Member gateway = scene.nodes().get(i % 3);
      write(1, () -> gateway);
      scene.world.runFor(5 * MILLIS);
    }
    cuts = scene.rig.history().highestCut() - cuts;
    assertTrue(cuts <= 80, cuts + " cuts");
  }

  @Test
  void soDoesOneThatKeepsTheNodesBusy() {
    Feed feed = startFeed(1);
    new Swamp(scene.world, scene.world.hosts(), 3 * Feed.USUAL_ROWS_PER_SECOND / 2);
    scene.world.runFor(2 * SECONDS);

    long cuts = cutsInASecond();
    assertTrue(cuts <= 65, () -> cuts + " cuts");
    assertEquals(0, feed.refused());
  }

  @Test
  void clocksThatDifferCostOnlyCuts() {
    int skewMillis = 0;
    for (var host : scene.world.hosts()) {
      host.skewWallClock(skewMillis += 7);
    }
    Feed feed = startFeed(1);

    long cuts = cutsInASecond();
    assertTrue(cuts <= 3 * 55, () -> cuts + " cuts");
    assertTrue(feed.millis(0.99) <= 40, feed::toString);
  }

  @Test
  void aLoneWriteWaitsForNoBeatEvenJustAfterAFeed() {
    startFeed(1).stop();
    long tookMillis = 0;
    for (int i = 0; i < 50; i++) {
      scene.world.runFor(63 * MILLIS);
      tookMillis += millisToWrite(1, 1, scene.rig::anyNode);
    }
    assertTrue(tookMillis < 50 * 6, tookMillis + " ms");
  }

  @Test
  void norDoesAClientThatWaitsForEachAnswer() {
    startFeed(1).stop();

    long atOneNode = millisToWrite(1, 200, scene.nodes()::getFirst);
    long atAnyNode = millisToWrite(1, 200, scene.rig::anyNode);
    assertTrue(atOneNode < 200 * 7, () -> atOneNode + " ms");
    assertTrue(atAnyNode < 200 * 7, () -> atAnyNode + " ms");
  }

  @Test
  void norDoSeveralOfThemOnceAllAreWaiting() {
    startFeed(1).stop();

    long tookMillis = millisToWrite(8, 200, scene.nodes()::getFirst);
    assertTrue(tookMillis < 200 * 10, () -> tookMillis + " ms");
  }

  private Feed startFeed(int times) {
    var feed = new Feed(scene.rig, "d", scene.nodes(), times * Feed.USUAL_ROWS_PER_SECOND, 0);
    scene.world.runFor(SECONDS);
    feed.startCounting();
    return feed;
  }

  private long cutsInASecond() {
    long before = scene.rig.history().highestCut();
    scene.world.runFor(SECONDS);
    return scene.rig.history().highestCut() - before;
  }

  /** Each client sends so many writes, one after the other. */
  private long millisToWrite(int clients, int writes, Supplier<Member> gateway) {
    long startNanos = scene.world.nowNanos();
    answered = 0;
    for (int i = 0; i < clients; i++) {
      write(writes, gateway);
    }
    scene.world.runUntil(() -> answered == clients * writes, 10 * SECONDS);
    return (scene.world.nowNanos() - startNanos) / MILLIS;
  }

  private void write(int left, Supplier<Member> gateway) {
    if (left > 0) {
      scene
          .rig
          .client()
          .write(
              gateway.get(),
              scene.dataset.newBatch(scene.newReadings(1)),
              acknowledged -> {
                assertTrue(acknowledged);
                answered++;
                write(left - 1, gateway);
              });
    }
  }
}
