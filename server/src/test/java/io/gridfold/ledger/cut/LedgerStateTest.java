package io.gridfold.ledger.cut;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import io.gridfold.env.NodeId;
import io.gridfold.env.Stored;
import io.gridfold.ledger.map.Change;
import io.gridfold.ledger.map.ChunkKey;
import io.gridfold.ledger.map.Gaps;
import io.gridfold.ledger.map.Shape;
import io.gridfold.ledger.map.StreamInfo;
import io.gridfold.ledger.map.Tile;
import io.gridfold.ledger.map.TileSet;
import io.gridfold.ledger.map.Voters;
import io.gridfold.reading.Box;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LedgerStateTest {
  private static final NodeId A = new NodeId("a");
  private static final StreamInfo STREAM = new StreamInfo(1, List.of(A), true);

  private final LedgerState state = new LedgerState();

  @BeforeEach
  void openAStreamAndATile() {
    change(1, 2, 0, List.of(STREAM), List.of(tile(1)));
  }

  @Test
  void onlyTheNextChunkOfAnOpenStreamCounts() {
    commit(chunk(0), chunk(0), chunk(2));
    assertEquals(1, state.cuts.progress(1).length());
    change(3, 2, 0, List.of(STREAM.closed()), List.of());
    commit(chunk(1));
    assertEquals(1, state.cuts.progress(1).length());
    assertEquals(2, state.cuts.lastTouch(1));
  }

  @Test
  void aChunkTouchesEveryTileMadeSinceItWasRouted() {
    change(2, 4, 0, List.of(), List.of(tile(2), tile(3)));
    commit(chunk(0));
    assertArrayEquals(
        new int[] {1, 4}, state.cuts.after(0).getFirst().chunks().getFirst().tiles().runs());
  }

  @Test
  void aChangePlannedForAnotherEntryIsVoid() {
    commit(chunk(0));
    change(2, 3, 2, List.of(), List.of(tile(2)));
    assertNull(state.map.tile(2));
    assertEquals(10, state.cuts.bufferBytes());
  }

  @Test
  void aTrimRemembersWhichTilesItsCutsTouchedAndForgetsSpentStreams() {
    commit(chunk(0));
    change(3, 2, 2, List.of(STREAM.closed()), List.of());
    assertEquals(2, state.cuts.trimmedTouch(1));
    assertEquals(0, state.cuts.bufferBytes());
    assertNull(state.map.stream(1));
  }

  @Test
  void aSnapshotGoesOnAsTheStateWould() {
    commit(chunk(0));
    var copy = new LedgerState(Stored.decode(state.image().encode(), LedgerState.Image.class));
    commit(chunk(1));
    copy.apply(new Entry(A, 0, null, 0, List.of(chunk(1)), null).encode());
    assertArrayEquals(state.image().encode(), copy.image().encode());
    assertEquals(20, copy.cuts.bufferBytes());
  }

  private void commit(ChunkRef... chunks) {
    state.apply(new Entry(A, 0, null, 0, List.of(chunks), null).encode());
  }

  private void change(
      long cut, int nextTile, long trim, List<StreamInfo> streams, List<Tile> tiles) {
    var header =
        new Change.Header(
            7, Voters.NONE, new Change.NextIds(nextTile, 2, 2), trim, 0, 0, "", 0, Gaps.NONE);
    state.apply(
        new Entry(
                A,
                0,
                null,
                0,
                List.of(),
                new Change(
                    cut, header, List.of(), List.of(), streams, List.of(), List.of(), tiles,
                    List.of(), List.of(), List.of()))
            .encode());
  }

  private static ChunkRef chunk(long index) {
    return new ChunkRef(new ChunkKey(1, index), 10, 1, new TileSet(new int[] {1, 2}), 2);
  }

  private static Tile tile(int id) {
    return new Tile(new Shape(id, 1, id, Box.ALL), Tile.Stage.FIRST, 1, 1, List.of(A), List.of());
  }
}
