package io.gridfold.sim;

import static io.gridfold.env.Tuning.MILLIS;
import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.sim.cluster.Member;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The leader of three is lost while each sync of another member is slow. */
final class SlowVoterTest {
  @ParameterizedTest
  @CsvSource({"1, 600", "0, 1200", "1, 1200", "1, 2000"})
  void theOtherTwoElectALeaderThatCommits(int slow, int syncMillis) {
    assertCommits(1, slow, syncMillis);
  }

  /** The slow voter has the better claim, so the quick one stands only after lost elections. */
  @ParameterizedTest
  @ValueSource(longs = {2, 3, 4, 5, 6, 16})
  void aCandidateThatWaitsInSilenceLearnsHowLateTheVotesAre(long seed) {
    assertCommits(seed, 0, 1200);
  }

  /** The elections go on for so long that the time-out is halved meanwhile. */
  @Test
  void aWinnerOutwaitsTheSlowVoterHoweverLongItHasStood() {
    assertCommits(11, 0, 2000);
  }

  private static void assertCommits(long seed, int slow, int syncMillis) {
    var scene = new ForkScene(seed, 3);
    Member leader = scene.health.inLedger("leader").getFirst();
    List<Member> others = scene.health.inLedger("member");
    Member quick = others.get(1 - slow);
    others.get(slow).host().setSyncNanos(syncMillis * MILLIS);
    scene.write(quick, ForkScene.LIVE);
    long before = scene.cut(quick);
    scene.stop(leader);
    // A simulated disk does one sync at a time, so each vote also waits for those of other files.
    assertTrue(
        scene.world.runUntil(
            () -> quick.service().orElseThrow().adminCut() > before + 1, 240 * SECONDS),
        "the ledger stands still");
  }

  @Test
  void syncsOfFourSecondsCostNoAnswerAndNoOperator() {
    var scene = new ForkScene(1, 3);
    Member leader = scene.health.inLedger("leader").getFirst();
    List<Member> others = scene.health.inLedger("member");
    others.getLast().host().setSyncNanos(4 * SECONDS);
    scene.write(others.getFirst(), ForkScene.LIVE);
    scene.stop(leader);
    scene.world.runFor(60 * SECONDS);
    assertEquals(scene.due, scene.sum(others.getFirst()).orElse(scene.due));
    others.getLast().host().setSyncNanos(MILLIS);
    scene.write(others.getFirst(), ForkScene.LIVE);
    scene.assertServe(others);
  }
}
