package io.gridfold.consensus;

import static io.gridfold.env.Tuning.MILLIS;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.gridfold.env.NodeId;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ElectionTimeoutTest {
  @ParameterizedTest
  @CsvSource({"300, 2400, 1200", "900, 2400, 1200", "6000, 6000, 6000"})
  void lostLeadersRaiseItToOneLimitAndHalfAMinuteHalvesIt(long millis, long most, long later) {
    long heartbeatMillis = millis / RaftLoop.HEARTBEATS_PER_TIMEOUT;
    var electionTimeout = new ElectionTimeout(heartbeatMillis * MILLIS);
    for (int lost = 0; lost < 20; lost++) {
      electionTimeout.onLeader(new NodeId("n" + lost % 3));
    }
    assertEquals(most, Math.round(electionTimeout.timeouts() * (double) millis));
    for (long passed = 0; passed < 30_000; passed += heartbeatMillis) {
      electionTimeout.onHeartbeat();
    }
    assertEquals(later, Math.round(electionTimeout.timeouts() * (double) millis));
  }
}
