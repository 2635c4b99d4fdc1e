package io.gridfold.chaos.check;

import static io.gridfold.chaos.check.Story.DATASET;
import static io.gridfold.chaos.check.Story.NOW_MS;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.gridfold.chaos.fleet.Batch;
import io.gridfold.chaos.history.Event;
import io.gridfold.chaos.history.History;
import io.gridfold.chaos.history.Promise;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A retention of one day has dropped an old batch, at cut 3. What may follow, and what may not. */
class RetentionCheckTest {
  private static final long DAY_MS = 86_400_000;

  private final Story story = new Story();
  private final Batch old = new Batch(DATASET, 100, NOW_MS - 2 * DAY_MS, 20, false, null, false);
  private Batch recent;

  @BeforeEach
  void dropTheOldBatch() {
    recent = story.write(200, 1);
    story.write(old, story.call(200, 2));
    story.listing(2, 0, 0);
    retain(3, DAY_MS);
    story.total(3, recent);
  }

  @Test
  void aDroppedBatchReturnsWhenItIsSentAgain() {
    story.write(old, story.call(200, 4), old.rows(), 4);
    retain(5, 3 * DAY_MS);
    story.total(5, recent);
    story.write(old, story.call(200, 6));
    story.total(6, recent, old);
    story.listing(7, 3 * DAY_MS, NOW_MS - 3 * DAY_MS);
    assertBroken();
  }

  @Test
  void itMayNotReturnByItself() {
    retain(5, 0);
    story.total(5, recent, old);
    assertBroken(Promise.DROPPED_ROWS_STAY_DROPPED);
  }

  @Test
  void norBecauseItWasSentWhileExpired() {
    story.write(old, story.call(200, 4), old.rows(), 4);
    retain(5, 0);
    story.total(5, recent, old);
    assertBroken(Promise.DROPPED_ROWS_STAY_DROPPED);
  }

  @Test
  void itMustStayOnceItWasSentAgain() {
    retain(5, 0);
    story.write(old, story.call(200, 6));
    story.total(6, recent);
    story.listing(7, 0, 0);
    assertBroken(Promise.ACKNOWLEDGED_WRITES_ARE_SEEN);
  }

  @Test
  void expiredRowsMayNotBeCalledAccepted() {
    story.write(old, story.call(200, 4), old.rows() - 1, 4);
    story.listing(5, DAY_MS, NOW_MS - DAY_MS);
    assertBroken(Promise.EXPIRED_ROWS_ARE_COUNTED);
  }

  @Test
  void rowsMayNotExpireOnceTheRetentionIsLifted() {
    retain(5, 0);
    story.write(old, story.call(200, 6), 1, 6);
    story.listing(7, 0, 0);
    assertBroken(Promise.EXPIRED_ROWS_ARE_COUNTED);
  }

  @Test
  void aHorizonMayNotFallUnasked() {
    story.listing(4, DAY_MS, NOW_MS - DAY_MS - 1);
    assertBroken(Promise.RETENTION_HAPPENS_AT_A_CUT);
  }

  @Test
  void norBecauseClocksMayDifferALittle() {
    allowSkew(100);
    story.listing(4, DAY_MS, NOW_MS - DAY_MS - 1);
    assertBroken(Promise.RETENTION_HAPPENS_AT_A_CUT);
  }

  @Test
  void itMayFallWithWrongClocks() {
    allowSkew(900_000);
    story.listing(4, DAY_MS, NOW_MS - DAY_MS - 800_000);
    assertBroken();
  }

  @Test
  void itMayNotFallWhenTheSameRetentionIsSetAgain() {
    story.events.add(new Event.Retain(story.call(200, 4), DATASET, DAY_MS));
    story.listing(4, DAY_MS, NOW_MS - DAY_MS - 1);
    assertBroken(Promise.RETENTION_HAPPENS_AT_A_CUT);
  }

  @Test
  void itMustFallWhenTheRetentionIsLifted() {
    story.events.add(new Event.Retain(story.call(200, 4), DATASET, 0));
    story.listing(4, 0, NOW_MS - DAY_MS);
    assertBroken(Promise.RETENTION_HAPPENS_AT_A_CUT);
  }

  @Test
  void aRefusedChangeMayNotLandAfterALaterOne() {
    story.events.add(new Event.Retain(story.call(503, 0), DATASET, 60_000));
    retain(5, DAY_MS);
    story.listing(6, 60_000, NOW_MS - 60_000);
    assertBroken(Promise.RETENTION_HAPPENS_AT_A_CUT);
  }

  private void allowSkew(long skewMs) {
    story.events.set(0, new Event.Start(History.FORMAT, 7, NOW_MS, skewMs));
  }

  private void retain(long cut, long retentionMs) {
    story.events.add(new Event.Retain(story.call(200, cut), DATASET, retentionMs));
    story.listing(cut, retentionMs, retentionMs == 0 ? 0 : NOW_MS - retentionMs);
  }

  private void assertBroken(Promise... promises) {
    assertEquals(Set.of(promises), story.broken());
  }
}
