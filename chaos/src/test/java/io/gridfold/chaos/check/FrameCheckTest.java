package io.gridfold.chaos.check;

import static io.gridfold.chaos.fleet.Box.DEGREE;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import io.gridfold.chaos.fleet.Batch;
import io.gridfold.chaos.fleet.Row;
import io.gridfold.chaos.history.Event;
import io.gridfold.chaos.history.Part.Summary;
import io.gridfold.chaos.history.Piece;
import io.gridfold.chaos.history.Promise;
import io.gridfold.chaos.history.Query;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The piece hangs over the antimeridian and the pole. */
class FrameCheckTest {
  private static final Query QUERY =
      Query.of(Story.DATASET, new Piece(23, 2, 1), 0, Query.OPEN, null);

  private final Story story = new Story();
  private final Batch first = story.write(story.batch(2_000, true), story.call(200, 1));
  private final Batch second = story.write(story.batch(2_000, true), story.call(200, 2));

  @Test
  void anExactFrameIsKept() {
    answer(cells(first, second));
    Verdict verdict = story.verdict();
    assertEquals(Set.of(), verdict.broken());
    assertEquals(2, verdict.counted(DatasetCheck.EXPLAINED));
  }

  @Test
  void aFrameThatWasNotKeptUpIsCaught() {
    answer(cells(first));
    assertEquals(Set.of(Promise.ACKNOWLEDGED_WRITES_ARE_SEEN), story.broken());
  }

  @Test
  void aFrameThatCountsABatchTwiceIsCaught() {
    answer(cells(first, second, second));
    assertEquals(Set.of(Promise.ANSWERS_ARE_EXACT), story.broken());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, Piece.SIDE})
  void readingsInTheNextCellAreCaught(int further) {
    Summary[] cells = cells(first, second);
    int at = 0;
    while (cells[at].count() == 0) {
      at++;
    }
    Collections.swap(Arrays.asList(cells), at, at + further);
    answer(cells);
    assertNotEquals(Set.of(), story.broken());
  }

  private void answer(Summary[] cells) {
    story.total(2, first, second);
    story.events.add(
        new Event.Read(story.call(200, 2), QUERY, Piece.parts(QUERY, 2, cells), List.of()));
  }

  private Summary[] cells(Batch... of) {
    List<Row> rows = story.rows(of);
    Summary[] cells = new Summary[Piece.SIDE * Piece.SIDE];
    Arrays.setAll(
        cells,
        at ->
            Story.summary(
                rows.stream()
                    .filter(row -> (row.lonE7() + 180L * DEGREE) / (3L << 23) == 128 + at % 64)
                    .filter(row -> (row.latE7() + 90L * DEGREE) / (2L << 23) == 64 + at / 64)
                    .toList(),
                false));
    return cells;
  }
}
