package io.gridfold.cli.node;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.api.ClusterStatus;
import io.gridfold.api.ClusterStatus.NodeStatus;
import io.gridfold.api.ClusterStatus.TileStatus;
import io.gridfold.env.NodeId;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Node c's certificate has ended. */
class WithdrawalTest {
  private static final String ALL_UP = "a:up:leader b:up:member c:up:member";

  private ClusterStatus status;
  private boolean aside;
  private final Withdrawal withdrawal =
      new Withdrawal(
          new NodeId("c"), () -> CompletableFuture.completedFuture(status), on -> aside = on);

  private boolean isAsideAfter(String nodes, String healthy, String ended) {
    var tile =
        new TileStatus(
            1, "speed", List.of(), 0, null, 1, List.of(), List.of(healthy.split(" ")), List.of());
    status =
        new ClusterStatus(
            "c",
            true,
            1,
            0,
            0,
            Arrays.stream(nodes.split(" "))
                .map(node -> node.split(":"))
                .map(n -> new NodeStatus(n[0], "", "", "", n[1], n[2], 1, 0, 0, 0, 0, 0, 0, 0))
                .toList(),
            1,
            List.of(tile),
            Arrays.stream(ended.split(" "))
                .map("The certificate of node %s ended at noon."::formatted)
                .toList());
    for (int i = 0; i < 50; i++) {
      withdrawal.review(false);
    }
    return aside;
  }

  @ParameterizedTest
  @CsvSource({
    ALL_UP + ", a b c, c, true",
    ALL_UP + " d:given_up:none, a b c, c, true",
    ALL_UP + ", a b c, a b c, false",
    ALL_UP + ", a b c, b c, false",
    ALL_UP + ", a c, c, false",
    ALL_UP + " d:down:none, a b c, c, false",
    "a:up:leader b:down:member c:up:member, a b c, c, false",
    "a:up:leader b:given_up:none c:up:member, a b c, c, false",
    "a:up:none b:up:none c:up:leader, a b c, c, false"
  })
  void itStandsAsideOnlyAsTheOneFault(String nodes, String healthy, String ended, boolean does) {
    assertEquals(does, isAsideAfter(nodes, healthy, ended));
  }

  @Test
  void itComesBackIfAMemberFailsWhileItStillVotes() {
    assertTrue(isAsideAfter(ALL_UP, "a b c", "c"));
    assertTrue(isAsideAfter("a:up:leader b:up:member c:down:member", "a b", "c"));
    assertFalse(isAsideAfter("a:up:leader b:down:member c:down:member", "a", "c"));
  }

  @Test
  void orIfAnotherCertificateEndsMeanwhile() {
    assertTrue(isAsideAfter(ALL_UP, "a b c", "c"));
    assertFalse(isAsideAfter("a:up:leader b:up:member c:down:member", "a b", "a b"));
  }

  @Test
  void onceDroppedItWaitsForItsRenewal() {
    assertTrue(isAsideAfter(ALL_UP, "a b c", "c"));
    assertTrue(isAsideAfter("a:up:leader b:down:member c:down:none", "a", "c"));
    withdrawal.review(true);
    assertFalse(aside);
  }
}
