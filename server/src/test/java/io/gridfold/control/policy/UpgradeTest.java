package io.gridfold.control.policy;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.control.FakeLeader;
import io.gridfold.control.placement.Draft;
import io.gridfold.env.NodeId;
import io.gridfold.env.OutdatedReleaseException;
import io.gridfold.ledger.map.ClusterMap;
import io.gridfold.ledger.map.FeatureLevel;
import io.gridfold.ledger.map.Gaps;
import io.gridfold.ledger.map.NodeInfo;
import io.gridfold.ledger.map.TileHold;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two nodes of a cluster that an earlier release founded are upgraded in turn. */
class UpgradeTest {
  private static final NodeId A = new NodeId("a");
  private static final NodeId B = new NodeId("b");

  private final FakeLeader leader = new FakeLeader();
  private final ClusterMap map = leader.context.map();

  UpgradeTest() {
    leader.commit(
        draft -> List.of(A, B).forEach(id -> draft.nodes.add(FakeLeader.node(id, id.name(), ""))));
  }

  @Test
  void theLevelRisesOnlyWhenEveryNodeHasIt() {
    assertFalse(risesAfter(A, FeatureLevel.NEWEST));
    assertFalse(risesAfter(B, 0));
    assertEquals(List.of(B), Upgrade.below(FeatureLevel.NEWEST, map, leader.heartbeats));
    assertTrue(risesAfter(B, FeatureLevel.NEWEST));
    assertTrue(risesAfter(B, 0));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aGivenUpNodeHoldsItBackUnlessItIsDrainedOrReadingsAreLost(boolean drained) {
    leader.commit(draft ->
        draft.nodes.add(map.node(B).with(1, NodeInfo.Health.GIVEN_UP, NodeInfo.Drain.NONE)));
    assertFalse(risesAfter(A, FeatureLevel.NEWEST));
    var gone = new TileHold(1, 0, TileHold.Cause.GONE, 0, 0);
    leader.commit(
        drained
            ? draft -> draft.nodes.add(map.node(B).with(NodeInfo.Drain.ON))
            : draft -> draft.gaps = new Gaps(draft.cut, List.of(), List.of(gone), List.of()));
    assertTrue(risesAfter(A, FeatureLevel.NEWEST));
  }

  @Test
  void whatAnEarlierStartSaidDoesNotCount() {
    assertFalse(risesAfter(A, FeatureLevel.NEWEST));
    leader.commit(
        draft -> draft.nodes.add(map.node(A).with(2, NodeInfo.Health.UP, NodeInfo.Drain.NONE)));
    assertFalse(risesAfter(B, FeatureLevel.NEWEST));
  }

  @Test
  void everyEntryHasAVersionThatEarlierReleasesRefuse() {
    var draft = new Draft(map, 2);
    draft.trim = 1;
    assertEquals(5, leader.context.nextEntry(List.of(), draft.build()).encode()[0]);
  }

  @Test
  void aNodeThatIsOlderThanItsClusterStops() {
    var stop =
        assertThrows(
            OutdatedReleaseException.class,
            () -> leader.commit(draft -> draft.featureLevel = FeatureLevel.NEWEST + 1));
    assertTrue(stop.getMessage().endsWith("upgrade this node"), stop.getMessage());
  }

  private boolean risesAfter(NodeId node, int level) {
    leader.beat(node, level, List.of(), List.of());
    leader.commit(new Upgrade(leader.heartbeats)::plan);
    return map.header().featureLevel() == FeatureLevel.NEWEST;
  }
}
