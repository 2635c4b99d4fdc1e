package io.gridfold.control;

import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.env.NodeId;
import io.gridfold.ledger.LedgerMessage;
import io.gridfold.ledger.cut.ChunkRef;
import io.gridfold.ledger.cut.Entry;
import io.gridfold.ledger.cut.Losses;
import io.gridfold.ledger.map.ChunkKey;
import io.gridfold.ledger.map.ChunkRun;
import io.gridfold.ledger.map.Gaps;
import io.gridfold.ledger.map.Tile;
import io.gridfold.ledger.map.TileHold;
import io.gridfold.ledger.map.TileSet;
import io.gridfold.reading.Box;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The entries of releases before 0.5.0 have no time. */
class UndatedLossTest {
  @Test
  void aLostWriteOfThoseIsNotDated1970() {
    var leader = new FakeLeader();
    var node = new NodeId("a");
    leader.commit(draft -> {
      draft.addLayer(
          draft.addDataset("d", 0, 0), Tile.Stage.FIRST, List.of(Box.ALL), () -> List.of(node));
      draft.openStream(List.of(node));
    });
    var tiles = new BitSet();
    tiles.set(1);
    var chunk = new ChunkRef(new ChunkKey(1, 0), 100, 0, TileSet.of(tiles), Integer.MAX_VALUE);
    var entry = new Entry(node, 1, leader.context.view().chain().end(), 0, List.of(chunk), null);
    leader.context.feed().onEntries(node, new LedgerMessage.Entries(0, 2, List.of(entry.encode())));
    var hold = new TileHold(1, 0, TileHold.Cause.STALLED, 0, 2);
    leader.commit(draft ->
        draft.gaps = new Gaps(draft.cut, List.of(new ChunkRun(1, 0, 1)), List.of(hold), List.of()));

    String text = new Losses(leader.context.view()).describe().parts().getFirst().text();

    assertTrue(text.contains("acknowledged before the upgrade"), text);
  }
}
