package io.gridfold.chaos.check;

import static io.gridfold.chaos.check.Story.everything;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.gridfold.chaos.fleet.Batch;
import io.gridfold.chaos.fleet.Row;
import io.gridfold.chaos.fleet.Tags;
import io.gridfold.chaos.history.Narrowing;
import io.gridfold.chaos.history.Promise;
import io.gridfold.chaos.history.Query.Kind;
import io.gridfold.chaos.history.Where;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The checker notices wrong tags, and filters that keep the wrong readings. */
class TagsCheckTest {
  private static final Where NORTHWARDS = new Where(new Where.Arc(315, 45), List.of());

  private final Story story = new Story();
  private final List<Row> rows =
      story.rows(
          story.write(
              new Batch(Story.DATASET, 0, Story.NOW_MS, 500, false, null, true),
              story.call(200, 1)));

  @BeforeEach
  void readOnce() {
    story.answer(everything(Kind.AGGREGATE), 1, rows);
  }

  @Test
  void rightAnswersAreExplained() {
    story.answer(everything(Kind.READ_BACK), 1, rows);
    answer(NORTHWARDS, tags -> tags.heading() >= 0 && (tags.heading() + 45) % 360 < 90);
    answer(new Where(null, List.of(Tags.NULL, 0)), tags -> tags.kind() < 1);
    Verdict verdict = story.verdict();
    assertEquals(Set.of(), verdict.broken());
    assertEquals(2, verdict.counted(DatasetCheck.FILTERED));
  }

  @ParameterizedTest
  @CsvSource({
    "EXPORT, ANSWERS_ARE_EXACT",
    "BACKUP, BACKUPS_HOLD_ONE_CUT",
    "READ_BACK, SAVED_DATA_IS_NEVER_LOST"
  })
  void twoReadingsThatHaveSwappedTheirTagsAreCaught(Kind kind, Promise broken) {
    Tags first = rows.get(1).tags();
    rows.set(1, rows.get(1).with(rows.get(2).tags()));
    rows.set(2, rows.get(2).with(first));
    story.answer(everything(kind), 1, rows);
    assertEquals(Set.of(broken), story.broken());
  }

  @Test
  void soIsAnArcThatHoldsItsEnd() {
    answer(NORTHWARDS, tags -> tags.heading() >= 0 && (tags.heading() + 45) % 360 <= 90);
    assertEquals(Set.of(Promise.ANSWERS_ARE_EXACT), story.broken());
  }

  @Test
  void andOneThatHoldsNull() {
    answer(NORTHWARDS, tags -> (tags.heading() + 45) % 360 < 90);
    assertEquals(Set.of(Promise.ANSWERS_ARE_EXACT), story.broken());
  }

  private void answer(Where where, Predicate<Tags> kept) {
    story.answer(
        everything(Kind.AGGREGATE)
            .narrowed(new Narrowing(null, Long.MIN_VALUE, Long.MAX_VALUE, where)),
        1,
        rows.stream().filter(row -> kept.test(row.tags())).toList());
  }
}
