package io.gridfold.consensus;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.env.NodeId;
import java.util.List;
import org.junit.jupiter.api.Test;

/** When a member that has just started may vote. Its own log ends at entry 3 of term 1. */
class GuardTest {
  private static final NodeId A = new NodeId("a");
  private static final NodeId B = new NodeId("b");
  private static final NodeId C = new NodeId("c");
  private static final Group GROUP = Group.founding(List.of(A, B, C));
  private static final long BOOT = 77;
  private static final Position OWN = new Position(1, 3);
  private static final Position FAR = new Position(99, 99);

  private Group group = GROUP;
  private Guard guard = start(false, false);

  @Test
  void notUntilAllTheOthersHaveAnsweredThisVeryStart() {
    assertFalse(guard.mayVote(100, FAR));
    hear(B, BOOT, 2, new Position(2, 5));
    hear(C, BOOT - 1, 2, new Position(2, 5));
    assertFalse(guard.mayVote(100, FAR));

    hear(C, BOOT, 2, new Position(2, 5));
    assertTrue(guard.mayVote(100, FAR));
  }

  @Test
  void notInTheHighestTermThatAnyOfThemHasSeen() {
    hear(B, BOOT, 7, new Position(2, 5));
    hear(C, BOOT, 4, new Position(2, 5));

    assertFalse(guard.mayVote(7, FAR));
    assertTrue(guard.mayVote(8, FAR));
  }

  @Test
  void notForALogBehindTheBestOfTheirs() {
    hear(B, BOOT, 3, new Position(3, 6));
    hear(C, BOOT, 3, new Position(2, 9));

    assertFalse(guard.mayVote(4, new Position(3, 5)));
    assertFalse(guard.mayVote(4, new Position(2, 50)));
    assertTrue(guard.mayVote(4, new Position(3, 6)));
  }

  @Test
  void atOnceIfItsVoucherProvesItsLogButNotInTheTermThatItStartsIn() {
    guard = start(false, true);
    guard.review(OWN, group, false);
    assertFalse(guard.mayVote(1, FAR));
    assertTrue(guard.mayVote(2, OWN));
  }

  @Test
  void amongFiveOnlyOnceThreeAnswersAreNotBlank() {
    var d = new NodeId("d");
    var e = new NodeId("e");
    group = Group.founding(List.of(A, B, C, d, e));
    guard = start(true, false);
    guard.hear(
        B, new ConsensusMessage.BootAnswer(BOOT, 0, new Position(0, 0), group, group, true, false));
    hear(C, BOOT, 1, OWN);
    hear(d, BOOT, 1, OWN);
    assertFalse(guard.mayVote(100, FAR));
    hear(e, BOOT, 1, OWN);
    assertTrue(guard.mayVote(100, FAR));
  }

  private Guard start(boolean blank, boolean proven) {
    return new Guard(
        new Consensus.Options(A, group.voters(), 1, 1, List.of(), false, Long.MAX_VALUE, false),
        BOOT,
        new RaftLogFile.Standing(group.voters(), 1, null, group, blank, false),
        proven);
  }

  private void hear(NodeId from, long boot, int term, Position last) {
    guard.hear(from, new ConsensusMessage.BootAnswer(boot, term, last, group, group, false, true));
    guard.review(OWN, group, false);
  }
}
