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
  private static final Position FAR = new Position(99, 99);

  private final Guard guard =
      new Guard(new Consensus.Options(A, GROUP.voters(), 1, 1, List.of()), BOOT, GROUP, false);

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

  private void hear(NodeId from, long boot, int term, Position last) {
    guard.hear(from, new ConsensusMessage.BootAnswer(boot, term, last, GROUP, GROUP, false));
    guard.review(new Position(1, 3), GROUP, false);
  }
}
