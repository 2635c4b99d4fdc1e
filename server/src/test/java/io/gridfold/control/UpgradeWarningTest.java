package io.gridfold.control;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.api.ClusterStatus;
import io.gridfold.control.policy.Upgrade;
import io.gridfold.env.NodeId;
import io.gridfold.ledger.map.ClusterMap;
import io.gridfold.ledger.map.Feature;
import java.util.List;
import org.junit.jupiter.api.Test;

class UpgradeWarningTest {
  @Test
  void anUpgradedNodeAddsTheWarningThatAnOlderLeaderLeavesOut() {
    var leader = new FakeLeader();
    ClusterMap map = leader.context.map();
    var older = new NodeId("b");
    var plain = new ClusterStatus("a", true, 1, 0, 0, List.of(), 0, List.of(), List.of());
    ClusterStatus warned = Upgrade.warnedOf(plain, map, older);
    assertTrue(warned.warnings().getFirst().contains("node b"));
    assertEquals(warned, Upgrade.warnedOf(warned, map, older));
    leader.commit(draft -> draft.featureLevel = Feature.LEVEL);
    assertEquals(plain, Upgrade.warnedOf(plain, map, older));
  }
}
