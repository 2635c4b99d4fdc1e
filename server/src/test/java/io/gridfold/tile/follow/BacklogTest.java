package io.gridfold.tile.follow;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.gridfold.ledger.cut.ChunkRef;
import io.gridfold.ledger.map.ChunkKey;
import io.gridfold.ledger.map.TileSet;
import io.gridfold.merge.Slice;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class BacklogTest {
  private final Backlog backlog = new Backlog();

  @Test
  void aCutWaitsForAllItsSlicesAndLaterCutsWaitForIt() {
    backlog.add(5, 5, chunk(1), 0);
    backlog.add(5, 5, chunk(2), 0);
    backlog.add(5, 5, chunk(3), 0);
    backlog.add(6, 6, chunk(4), 0);

    offer(1, 3, 4);
    assertEquals(List.of(), take(1_000));
    offer(2);
    assertEquals(List.of("cut 5: [1, 2, 3]", "cut 6: [4]"), take(1_000));
  }

  @Test
  void aCutIsTakenWholeHoweverLittleRoomThereIs() {
    backlog.add(5, 5, chunk(1), 0);
    backlog.add(5, 5, chunk(2), 0);
    backlog.add(6, 6, chunk(3), 0);
    offer(1, 2, 3);

    assertEquals(List.of("cut 5: [1, 2]"), take(1));
    assertEquals(List.of("cut 6: [3]"), take(1));
  }

  @Test
  void aLargeCutComesInPiecesAsItsSlicesArriveAndOnlyTheLastEndsIt() {
    backlog.add(5, 5, chunk(1), 0);
    backlog.add(5, 5, chunk(2), 0);
    backlog.offer(new Slice(chunk(1).key(), 1, Collections.nCopies(5, new byte[10])), true, 0);

    assertEquals(List.of("20 false", "20 false"), takePieces());
    assertEquals(5, backlog.first().cut);
    offer(2);
    assertEquals(List.of("20 true"), takePieces());
    assertEquals(0, backlog.heldBytes());
  }

  @Test
  void taggedRowsWaitOnlyForThoseThatTheyAreComparedWith() {
    backlog.add(9, 5, chunk(1), 0);
    backlog.add(9, 5, chunk(2), 0);
    backlog.add(9, 6, chunk(3), 0);
    backlog.unfinishedCut = 9;
    offer(1);
    assertEquals(List.of(), takePieces(100, true));
    offer(2);
    assertEquals(List.of("20 false"), takePieces(100, true));
    assertEquals(0, backlog.heldBytes());
    offer(3);
    assertEquals(List.of("10 false"), takePieces(100, true));

    backlog.add(9, 7, chunk(4), 0);
    backlog.unfinishedCut = 0;
    offer(4);
    assertEquals(List.of("10 true"), takePieces(100, true));
  }

  private List<String> takePieces() {
    return takePieces(20, false);
  }

  private List<String> takePieces(long pieceBytes, boolean compared) {
    return backlog.take(1_000, pieceBytes, compared, Long.MAX_VALUE).stream()
        .map(step -> step.bytes() + " " + step.ends())
        .toList();
  }

  @Test
  void aSliceThatComesBeforeItsCutCountsOnlyWithIt() {
    offer(1, 2);
    assertEquals(List.of(), take(1_000));

    backlog.add(5, 5, chunk(2), 0);
    assertEquals(List.of("cut 5: [2]"), take(1_000));
  }

  private static ChunkRef chunk(int stream) {
    return new ChunkRef(new ChunkKey(stream, 0), 10, 1, new TileSet(new int[] {1, 2}), 2);
  }

  private void offer(int... streams) {
    for (int stream : streams) {
      backlog.offer(new Slice(chunk(stream).key(), 1, List.of(new byte[10])), false, 0);
    }
  }

  private List<String> take(long bytes) {
    return backlog.take(bytes, 1_000, false, Long.MAX_VALUE).stream()
        .map(step ->
            "cut "
                + step.cut()
                + ": "
                + step.slices().stream().map(slice -> slice.chunk().stream()).toList())
        .toList();
  }
}
