package io.gridfold.control;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.gridfold.env.NodeId;
import io.gridfold.ledger.Feature;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class StatusWarningsTest {
  private static final List<NodeId> NODES = Stream.of("a", "b", "c", "d").map(NodeId::new).toList();
  private static final List<NodeId> OLD = NODES.subList(0, 3);
  private static final List<NodeId> NEW = NODES.subList(1, 4);

  private final FakeLeader leader = new FakeLeader();

  StatusWarningsTest() {
    leader.commit(
        draft -> NODES.forEach(id -> draft.nodes.add(FakeLeader.node(id, id.name(), ""))));
    voter(OLD, List.of());
    beat(7, 7, 7, 7);
  }

  @Test
  void aNodeWithOtherTokensIsNamed() {
    beat(8, 7, 8, 0);
    assertEquals(
        List.of(
            "The nodes' tokens differ, so a revoked one may still work. One list is on b;"
                + " another is on a, c. Install the same on all."),
        warnings(OLD));
    beat(8, 8, 8, 0);
    assertEquals(List.of(), warnings(OLD));
  }

  @Test
  void aChangeOfMembersIsShownUntilTheVotersHaveFollowed() {
    var changing =
        List.of("The ledger's members are changing. Wait for that before you stop a node.");
    assertEquals(changing, warnings(NEW));
    voter(OLD, NEW);
    assertEquals(changing, warnings(NEW));
    voter(NEW, List.of());
    assertEquals(List.of(), warnings(NEW));
  }

  private void voter(List<NodeId> current, List<NodeId> next) {
    leader.commit(draft -> draft.voters = draft.voters.moved(current, next, draft.cut));
  }

  private void beat(long... digests) {
    for (int i = 0; i < digests.length; i++) {
      leader.tokensDigest = digests[i];
      leader.beat(NODES.get(i), Feature.LEVEL, List.of(), List.of());
    }
  }

  private List<String> warnings(List<NodeId> voters) {
    return new StatusBuilder(leader.context, leader.heartbeats, voters)
        .asLeader(NODES.getFirst())
        .warnings();
  }
}
