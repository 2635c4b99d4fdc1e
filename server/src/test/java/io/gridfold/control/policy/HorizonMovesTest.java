package io.gridfold.control.policy;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.gridfold.control.FakeLeader;
import io.gridfold.ledger.map.ClusterMap;
import io.gridfold.ledger.map.Tile;
import io.gridfold.reading.Box;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HorizonMovesTest {
  @ParameterizedTest
  @CsvSource({"99, true", "100, false"})
  void aTileGoesOnlyOnceItsLastInstantHasExpired(long horizonMillis, boolean stays) {
    var leader = new FakeLeader();
    ClusterMap map = leader.context.map();
    leader.commit(draft ->
        draft.addLayer(
            draft.addDataset("d", 0, 0),
            Tile.Stage.FIRST,
            List.of(Box.ALL.during(0, 100)),
            List::of));

    leader.commit(draft ->
        new HorizonMoves(leader.context, leader.heartbeats, draft)
            .raise(map.dataset("d"), 1, horizonMillis));

    assertEquals(stays, map.tile(1) != null);
  }
}
