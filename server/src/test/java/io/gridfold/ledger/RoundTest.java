package io.gridfold.ledger;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.env.NodeId;
import io.gridfold.ledger.map.Voters;
import java.util.List;
import org.junit.jupiter.api.Test;

class RoundTest {
  private static final NodeId A = new NodeId("a");
  private static final NodeId B = new NodeId("b");
  private static final NodeId C = new NodeId("c");
  private static final NodeId D = new NodeId("d");
  private static final Voters VOTERS = new Voters(List.of(A, B, C), List.of(), 1, null);

  private final Round round = new Round(1, 0, 0);

  @Test
  void oneVoterProvesNothing() {
    round.onReply(A, 9);
    round.onReply(D, 9);
    assertFalse(round.isKnown(VOTERS, round.target(VOTERS)));
  }

  @Test
  void theHighestOfAMajorityMustBeKnownToAMajority() {
    round.onReply(A, 5);
    round.onReply(B, 9);
    assertEquals(9, round.target(VOTERS));
    assertFalse(round.isKnown(VOTERS, 9));
    round.onReply(A, 12);
    assertEquals(9, round.target(VOTERS), "later news does not move the target");
    assertTrue(round.isKnown(VOTERS, 9));
  }

  @Test
  void aReplyFromBeforeAVotersRegistrationCountsForNothing() {
    round.onReply(C, 4);
    round.onReply(A, 6);
    round.onReply(B, 9);
    assertFalse(round.forgetBefore(A, 6));
    assertTrue(round.forgetBefore(C, 6));
    assertEquals(9, round.target(VOTERS), "the new C may have confirmed that with B");
    assertFalse(round.isKnown(VOTERS, 9));
    round.onReply(C, 9);
    assertTrue(round.isKnown(VOTERS, round.target(VOTERS)));
  }

  @Test
  void aThirdReplyLetsTheRoundLeaveOutAVoterThatIsAhead() {
    round.onReply(A, 5);
    round.onReply(B, 9);
    round.onReply(C, 6);
    assertEquals(6, round.target(VOTERS));
    assertTrue(round.isKnown(VOTERS, 6));
  }

  @Test
  void changingVotersNeedBothMajoritiesAndTheCutThatChangedThem() {
    var changing = new Voters(List.of(A, B, C), List.of(A, B, D), 20, null);
    round.onReply(A, 7);
    round.onReply(C, 7);
    assertEquals(20, round.target(changing));
    round.onReply(A, 20);
    round.onReply(C, 20);
    assertFalse(round.isKnown(changing, 20));
    round.onReply(D, 20);
    assertTrue(round.isKnown(changing, 20));
  }
}
