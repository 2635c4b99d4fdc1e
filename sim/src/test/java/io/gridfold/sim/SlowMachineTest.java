package io.gridfold.sim;

import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.sim.cluster.Member;
import io.gridfold.sim.fault.SlowMachine;
import io.gridfold.sim.fault.Swamp;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One machine of three is slow, and clients write through the other two. */
class SlowMachineTest {
  private final Scene scene = new Scene(1, Feed.settings(), 3);

  @ParameterizedTest
  @CsvSource({"false, true, true", "true, true, true", "true, true, false", "true, false, true"})
  void aSlowNetworkOrDiskIsLeftBehind(boolean leads, boolean network, boolean disk) {
    Member slow = node(leads);
    Feed feed = feedBeside(slow);
    var fault = new SlowMachine(scene.world, slow.host(), network, disk);
    assertUnharmed(feed, 5);
    fault.mend();
    assertCatchesUp(feed);
  }

  @Test
  void aReplicaThatStoresATenthOfTheFeedIsLeftBehind() {
    Member slow = node(false);
    Feed feed = feedBeside(slow);
    var swamp = new Swamp(scene.world, List.of(slow.host()), Feed.USUAL_ROWS_PER_SECOND / 10);
    assertUnharmed(feed, 0);
    swamp.mend();
    scene.swallow((_, _) -> false);
    assertCatchesUp(feed);
  }

  private Member node(boolean leads) {
    return scene.nodes().stream()
        .filter(node -> scene.rig.health().inLedger("leader").contains(node) == leads)
        .findFirst()
        .orElseThrow();
  }

  private Feed feedBeside(Member slow) {
    var others = scene.nodes().stream().filter(node -> !node.equals(slow)).toList();
    var feed = new Feed(scene.rig, "d", others, Feed.USUAL_ROWS_PER_SECOND, 0);
    scene.world.runFor(2 * SECONDS);
    return feed;
  }

  /** Nothing is refused, and after some seconds the writes are as quick as ever. */
  private void assertUnharmed(Feed feed, int seconds) {
    scene.world.runFor(seconds * SECONDS);
    assertEquals(0, feed.refused(), feed::toString);
    feed.startCounting();
    scene.world.runFor(8 * SECONDS);
    assertEquals(0, feed.refused(), feed::toString);
    assertTrue(feed.millis(0.99) <= 50, feed::toString);
  }

  private void assertCatchesUp(Feed feed) {
    feed.startCounting();
    scene.world.runFor(2 * SECONDS);
    scene.rig.health().await(() -> scene.status().mergeLagMs() < 1_000, "it stays behind");
    feed.stop();
    assertEquals(0, feed.refused(), feed::toString);
    assertTrue(feed.millis(0.99) <= 50, feed::toString);
    scene.nodes().forEach(scene::ask);
    assertTrue(scene.rig.history().check().exact() >= 3);
  }
}
