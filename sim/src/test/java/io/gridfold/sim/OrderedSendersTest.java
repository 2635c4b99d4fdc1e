package io.gridfold.sim;

import static io.gridfold.env.Tuning.MILLIS;
import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.sim.check.Batch;
import io.gridfold.sim.check.Reading;
import io.gridfold.sim.cluster.Member;
import io.gridfold.sim.fault.Swamp;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A feed comes from many senders, each of which keeps its own order and obeys Retry-After. */
class OrderedSendersTest {
  private static final int LIMIT_ROWS_PER_SECOND = 10_000;
  private static final int SENDERS = 100;
  private static final int ROWS = 10;

  /** Together they offer half of the limit. */
  private static final long PERIOD_MILLIS = 2_000L * SENDERS * ROWS / LIMIT_ROWS_PER_SECOND;

  private static final long STALL_MILLIS = 45_000;

  private final List<Sender> senders = new ArrayList<>();
  private Scene scene;
  private boolean stopped;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void afterAStallTheyCatchUpInStepAtNearlyTheLimit(int seed) {
    start(seed);
    resumeAfterAStall();
    long widestMillis = 0;
    int seconds = 0;
    for (; seconds < 90 && backlogsMillis().getMax() > 2_000; seconds++) {
      scene.world.runFor(SECONDS);
      widestMillis = Math.max(widestMillis, backlogsMillis().getMax() - backlogsMillis().getMin());
    }
    assertTrue(widestMillis <= 12_000, "the senders were " + widestMillis + " ms apart");
    // At the limit it takes 43 s, and at nine tenths of it 54.
    assertTrue(seconds <= 54, "catching up took " + seconds + " s");
    finish();
  }

  /** Its open writes span many seconds, and at the limit it goes at 20 times its usual rate. */
  @Test
  void oneQueueOfALightFeedCatchesUpAtTheLimit() {
    start(1);

    var sender =
        new Sender(scene.world.nowMillis() - 280_000, 20_000L * ROWS / LIMIT_ROWS_PER_SECOND);
    senders.add(sender);
    for (int connection = 0; connection < 600; connection++) {
      sender.sendNext();
    }
    // At the limit it takes 15 s.
    scene.world.runFor(17 * SECONDS);
    assertTrue(backlogsMillis().getMax() <= 2_000, backlogsMillis()::toString);
    finish();
  }

  @Test
  void aSenderWithNoBacklogIsNotHeldUp() {
    start(1);
    resumeAfterAStall();
    scene.world.runFor(5 * SECONDS);
    var punctual = new Feed(scene.rig, "d", scene.nodes(), LIMIT_ROWS_PER_SECOND / 50, 0);
    scene.world.runFor(3 * SECONDS);
    punctual.startCounting();
    scene.world.runFor(5 * SECONDS);
    assertTrue(backlogsMillis().getAverage() > 20_000);
    assertEquals(0, punctual.refused(), punctual::toString);
    assertTrue(punctual.millis(0.99) <= 200, punctual::toString);
    punctual.stop();
    finish();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aFeedInDisorderLosesNoWriteToAPausedNode(int index) {
    start(1);
    Member paused = scene.nodes().get(index);
    boolean led = scene.rig.health().inLedger("leader").contains(paused);
    List<Member> others = scene.nodes().stream().filter(node -> node != paused).toList();
    List<Feed> feeds =
        IntStream.of(-60_000, 0, 2_000, 4_900, 6_000, 10_000, 15_000)
            .mapToObj(ageMillis -> new Feed(scene.rig, "d", others, 600, ageMillis))
            .toList();
    scene.world.runFor(3 * SECONDS);
    paused.host().pause();
    scene.world.runFor(2 * SECONDS);
    paused.host().resume();
    scene.world.runFor(6 * SECONDS);
    feeds.forEach(Feed::stop);
    assertTrue(!led || feeds.stream().anyMatch(feed -> feed.millis(1) > 250), feeds::toString);
    feeds.forEach(feed -> assertEquals(0, feed.refused(), feed::toString));
    finish();
  }

  private void start(int seed) {
    scene = new Scene(seed, Feed.settings(), 3);
    scene.write(scene.rig.anyNode(), scene.newReadings(1));
    new Swamp(scene.world, scene.world.hosts(), LIMIT_ROWS_PER_SECOND);
  }

  /** Some senders have more connections than others, and so would get ahead. */
  private void resumeAfterAStall() {
    scene.world.runFor(10 * SECONDS);
    for (int i = 0; i < SENDERS; i++) {
      var sender =
          new Sender(
              scene.world.nowMillis() - STALL_MILLIS + i * PERIOD_MILLIS / SENDERS, PERIOD_MILLIS);
      senders.add(sender);
      for (int connection = 0; connection < 6 + i % 7; connection++) {
        sender.sendNext();
      }
    }
  }

  private LongSummaryStatistics backlogsMillis() {
    long nowMillis = scene.world.nowMillis();
    return senders.stream()
        .mapToLong(sender -> Math.max(0, nowMillis - sender.unacknowledgedMillis.first()))
        .summaryStatistics();
  }

  private void finish() {
    stopped = true;
    scene.world.runFor(5 * SECONDS);
    scene.ask(scene.rig.anyNode());
    assertTrue(scene.rig.history().check().exact() > 0);
  }

  private final class Sender {
    final TreeSet<Long> unacknowledgedMillis = new TreeSet<>();
    private final long periodMillis;
    private long nextMillis;

    Sender(long firstMillis, long periodMillis) {
      this.periodMillis = periodMillis;
      nextMillis = firstMillis;
    }

    void sendNext() {
      long millis = nextMillis;
      nextMillis += periodMillis;
      unacknowledgedMillis.add(millis);
      // The batch adds its marker.
      List<Reading> rows =
          scene.newReadings(ROWS - 1).stream()
              .map(
                  one -> new Reading(one.sensor(), millis, one.latE7(), one.lonE7(), one.valueE6()))
              .toList();
      scene.world.after(
          Math.max(0, millis - scene.world.nowMillis()) * MILLIS,
          () -> send(scene.dataset.newBatch(rows), millis));
    }

    private void send(Batch batch, long millis) {
      if (stopped) {
        return;
      }
      scene
          .rig
          .client()
          .write(
              scene.rig.anyNode(),
              batch,
              acknowledged -> {
                if (acknowledged) {
                  unacknowledgedMillis.remove(millis);
                  sendNext();
                } else {
                  long waitNanos = SECONDS + scene.world.random().nextLong(SECONDS);
                  scene.world.after(waitNanos, () -> send(batch, millis));
                }
              });
    }
  }
}
