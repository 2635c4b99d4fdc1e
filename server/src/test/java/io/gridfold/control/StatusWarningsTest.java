package io.gridfold.control;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.api.ClusterStatus;
import io.gridfold.env.NodeId;
import io.gridfold.ledger.map.FeatureLevel;
import io.gridfold.ledger.map.NodeInfo;
import io.gridfold.tile.replica.Holdings;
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

  @Test
  void aNodeIsAMemberOnlyWhileBothCommitsAndRoundsCountIt() {
    List<NodeId> pair = OLD.subList(0, 2);
    assertEquals(List.of("a", "b", "c"), members(OLD));
    assertEquals(List.of("a", "b"), members(pair));
    voter(pair, OLD);
    assertEquals(List.of("a", "b"), members(OLD));
    voter(OLD, List.of());
    assertEquals(List.of("a", "b", "c"), members(OLD));
  }

  @Test
  void aMemberThatIsAwayIsShownUntilRoundsHaveDroppedItToo() {
    List<NodeId> pair = OLD.subList(0, 2);
    NodeInfo away = FakeLeader.node(OLD.getLast(), "c", "");
    leader.commit(draft -> draft.nodes.add(away.with(1, NodeInfo.Health.DOWN, away.drain())));
    assertEquals(List.of("a", "b", "c"), members(pair));
    voter(OLD, pair);
    assertEquals(List.of("a", "b", "c"), members(pair));
    voter(pair, List.of());
    assertEquals(List.of("a", "b"), members(pair));
  }

  @Test
  void whatANodeCheckedBeforeItRestartedDoesNotCount() {
    NodeId node = NODES.getFirst();
    leader.uncheckedTiles = 1;
    leader.beat(
        node, FeatureLevel.NEWEST, List.of(new Holdings.Load(7, 0, 0, 0, 0, 0, true)), List.of());
    assertTrue(leader.heartbeats.hasChecked(node, 7));

    leader.commit(draft -> draft.nodes.add(FakeLeader.node(node, node.name(), "", 2)));
    leader.incarnation = 2;
    leader.beat(node, FeatureLevel.NEWEST, null, List.of());
    assertFalse(leader.heartbeats.hasChecked(node, 7));
    leader.uncheckedTiles = 0;
    leader.beat(node, FeatureLevel.NEWEST, null, List.of());
    assertTrue(leader.heartbeats.hasChecked(node, 7));
  }

  private void voter(List<NodeId> current, List<NodeId> next) {
    leader.commit(draft -> draft.voters = draft.voters.moved(current, next, draft.cut));
  }

  private void beat(long... digests) {
    for (int i = 0; i < digests.length; i++) {
      leader.tokensDigest = digests[i];
      leader.beat(NODES.get(i), FeatureLevel.NEWEST, List.of(), List.of());
    }
  }

  private List<String> warnings(List<NodeId> raftVoters) {
    return status(raftVoters).warnings();
  }

  private List<String> members(List<NodeId> raftVoters) {
    return status(raftVoters).nodes().stream()
        .filter(node -> node.ledger().equals("member"))
        .map(ClusterStatus.NodeStatus::name)
        .toList();
  }

  private ClusterStatus status(List<NodeId> raftVoters) {
    return new StatusBuilder(leader.context, leader.heartbeats, raftVoters)
        .asLeader(NODES.getFirst());
  }
}
