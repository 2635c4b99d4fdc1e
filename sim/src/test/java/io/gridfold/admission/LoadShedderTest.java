package io.gridfold.admission;

import static io.gridfold.env.Tuning.MILLIS;
import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayDeque;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One core, which serves the admitted queries in order. */
class LoadShedderTest {
  private long nowNanos;
  private final LoadShedder load =
      new LoadShedder(() -> nowNanos, 1, LoadShedder.Limits.small(1, 1L << 30));
  private final ArrayDeque<Long> queue = new ArrayDeque<>();
  private long costNanos = MILLIS;
  private long freeAtNanos;
  private int served;
  private int servedPromptly;
  private int turnedAway;

  @ParameterizedTest
  @CsvSource({"1000, 500", "1000, 2000", "3000, 500", "3000, 700", "20, 2000", "20, 3000"})
  void aStallOrAnInstantsBurstTurnsNoneAway(int queries, long stallMillis) {
    costNanos = MILLIS / 10;
    offer(5_000, 1);
    freeAtNanos = nowNanos + stallMillis * MILLIS;
    for (int i = 0; i < queries; i++) {
      arrive();
    }
    assertEquals(1, (double) load.waitNanos() / (queue.size() * costNanos), 0.01);
    offer(500, 5);
    assertEquals(0, turnedAway);
    assertEquals(7_500 + queries, served + queue.size());
  }

  @Test
  void aBurstOfSecondsCostsOnlyTime() {
    offer(1_200, 8);
    offer(500, 5);
    assertEquals(0, turnedAway);
    assertEquals(12_100, served + queue.size());
  }

  @Test
  void lastingOverloadIsShedSoThatTheRestIsPromptAndLaterBurstsAreServedAgain() {
    offer(1_500, 10);
    servedPromptly = 0;
    offer(1_500, 10);
    assertTrue(servedPromptly > 9_900, servedPromptly + " of the 10,000 that it can serve");
    offer(500, 5);
    turnedAway = 0;
    offer(1_200, 8);
    assertEquals(0, turnedAway);
  }

  @Test
  void threeTimesCapacityIsShedWithinASecond() {
    offer(500, 2);
    offer(3_000, 1);
    servedPromptly = 0;
    offer(3_000, 2);
    assertTrue(servedPromptly >= 1_990, servedPromptly + " of the 2,000 that it can serve");
  }

  @Test
  void threeTimesCapacityIsPromptSoonAfterItsFirstSecond() {
    offer(500, 5);
    offer(3_000, 1.6);
    servedPromptly = 0;
    offer(3_000, 2);
    assertTrue(servedPromptly >= 1_990, servedPromptly + " of the 2,000 that it can serve");
  }

  /** A crowd has come to a tile without an index, and a peer passes its queries on. */
  @Test
  void searchesThatTurnSlowForAMomentTurnNoneAway() {
    costNanos = MILLIS / 2;
    offer(700, 30);
    costNanos = 5 * MILLIS / 2;
    for (int i = 0; i < 900; i++) {
      passTime(SECONDS / 1_400);
      arrive();
    }
    assertTrue(load.waitNanos() > SECONDS);
    costNanos = MILLIS / 2;
    offer(700, 5);
    assertEquals(0, turnedAway);
  }

  /** Its backlog would otherwise grow in the client, where no answer is prompt. */
  @Test
  void aFloodOnFewConnectionsIsShedToo() {
    costNanos = MILLIS / 10;
    for (int i = 0; i < 20_000 && turnedAway == 0; i++) {
      passTime(queue.size() < 500 ? 0 : costNanos);
      arrive();
    }
    assertEquals(1, turnedAway);
  }

  @Test
  void aNodeThatIsSlowForAWhileAnswersLateForAMinuteBeforeItSheds() {
    offer(500, 2);
    long startNanos = nowNanos;
    while (turnedAway == 0) {
      assertTrue(nowNanos - startNanos < 300 * SECONDS, "it never sheds");
      passTime(queue.size() < 256 ? 0 : costNanos);
      arrive();
    }
    assertEquals(60, (double) (nowNanos - startNanos) / SECONDS, 1);
  }

  /** Few of them for any time, many while the wait is short, or many for under a minute. */
  @ParameterizedTest
  @CsvSource({"128, 5000, 100000", "500, 70, 3000000", "500, 1000, 59000"})
  void clientsThatEachAwaitTheirAnswerAreNotTurnedAway(int clients, long costMicros, int queries) {
    costNanos = costMicros * 1_000;
    for (int i = 0; i < queries; i++) {
      passTime(queue.size() < clients ? 0 : costNanos);
      arrive();
    }
    assertEquals(0, turnedAway);
  }

  @Test
  void aBurstThatIsATenthTooLargeLosesAFifth() {
    offer(500, 5);
    for (int i = 0; i < 2_200; i++) {
      arrive();
    }
    passTime(50 * MILLIS);
    passTime(2 * SECONDS);
    assertEquals(400.0, turnedAway, 30);
  }

  @Test
  void aWaitThatClientsGiveUpOnIsShedAtOnce() {
    offer(500, 2);
    for (int i = 0; i < 256; i++) {
      arrive();
    }
    for (int i = 0; i < 129; i++) {
      assertTrue(load.admit());
      load.releaseAbandoned();
    }
    assertFalse(load.admit());
  }

  @Test
  void aFullNodePassesQueriesOnUntilAReplicaIsFullToo() {
    offer(500, 2);
    while (load.admit()) {
      assertFalse(load.isFullEverywhere());
    }
    load.onReplicaFull();
    assertTrue(load.isFullEverywhere());
    nowNanos += SECONDS;
    assertFalse(load.isFullEverywhere());
  }

  private void offer(int perSecond, double seconds) {
    long startNanos = nowNanos;
    for (long i = 0; i < perSecond * seconds; i++) {
      passTime(startNanos + i * SECONDS / perSecond - nowNanos);
      arrive();
    }
  }

  private void arrive() {
    if (load.admit()) {
      queue.add(nowNanos);
    } else {
      turnedAway++;
      load.onReplicaFull();
    }
  }

  private void passTime(long nanos) {
    nowNanos += nanos;
    while (!queue.isEmpty() && Math.max(freeAtNanos, queue.element()) + costNanos <= nowNanos) {
      long arrivedAtNanos = queue.remove();
      if (load.dropsOldest()) {
        load.release(false);
        turnedAway++;
        continue;
      }
      freeAtNanos = Math.max(freeAtNanos, arrivedAtNanos) + costNanos;
      load.charge(costNanos);
      load.release(true);
      served++;
      servedPromptly += freeAtNanos - arrivedAtNanos < 200 * MILLIS ? 1 : 0;
    }
  }
}
