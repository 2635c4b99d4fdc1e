package io.gridfold.chaos.check;

import static io.gridfold.chaos.check.Story.DATASET;
import static io.gridfold.chaos.check.Story.NOW_MS;
import static io.gridfold.chaos.fleet.Box.DEGREE;
import static java.util.stream.Collectors.groupingBy;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.chaos.fleet.Batch;
import io.gridfold.chaos.fleet.Box;
import io.gridfold.chaos.fleet.Fleet;
import io.gridfold.chaos.fleet.Row;
import io.gridfold.chaos.history.Event;
import io.gridfold.chaos.history.History;
import io.gridfold.chaos.history.Part;
import io.gridfold.chaos.history.Query;
import io.gridfold.chaos.history.Query.Kind;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The checker's shortcuts agree with a plain scan. */
class OracleTest {
  private final Story story = new Story();

  @Test
  void explainsEveryAnswerOfAnHonestStoreWithManyWritesInDoubt(@TempDir Path dir)
      throws IOException {
    var random = new SplittableRandom(1);
    List<Row> stored = new ArrayList<>();
    List<Batch> wandering = new ArrayList<>();
    for (int cut = 1; cut <= 300; cut++) {
      Batch batch = story.batch(random.nextInt(1, 300), random.nextBoolean());
      boolean acknowledged = cut == 1 || random.nextInt(4) > 0;
      story.write(batch, story.call(acknowledged ? 200 : 503, cut));
      if (acknowledged) {
        stored.addAll(story.rows(batch));
      } else {
        wandering.add(batch);
      }
      if (!wandering.isEmpty() && random.nextInt(6) == 0) {
        stored.addAll(story.rows(wandering.remove(random.nextInt(wandering.size()))));
      }
      for (int i = 0; i < 3; i++) {
        Row row = stored.get(random.nextInt(stored.size()));
        int half = 1 << random.nextInt(10, 24);
        Box box =
            i == 0
                ? new Box(
                    Fleet.roundE7(180, random),
                    -45 * DEGREE,
                    Fleet.roundE7(180, random),
                    90 * DEGREE)
                : new Box(row.lonE7(), row.latE7() - half, row.lonE7() + half, row.latE7() + half);
        long fromMs = random.nextBoolean() ? 0 : row.timeMs();
        story.answer(
            Query.of(Kind.AGGREGATE, DATASET, box, fromMs, NOW_MS + cut * 100L + 3_600_001),
            cut,
            stored);
      }
    }
    story.answer(Story.everything(Kind.READ_BACK), 300, stored);
    assertEquals(stored.size(), Set.copyOf(stored).size());

    Path file = dir.resolve("record.jsonl.gz");
    try (var history = new History(file, 7, 0)) {
      story.events.stream().skip(1).forEach(history::add);
      history.add(new Event.End(story.micros));
    }
    Verdict verdict = Checker.check(History.read(file));
    assertEquals(Set.of(), verdict.broken());
    assertEquals(901, verdict.counted(DatasetCheck.EXPLAINED));
  }

  @Test
  void aReadingOnAnInnerLineOfAGridGoesEastOrNorth() {
    Batch batch = story.write(story.batch(2_000, true), story.call(200, 1));
    Query grid = Story.everything(Kind.GRID).grid(4, 3);
    List<Part> cells = new ArrayList<>();
    story.rows(batch).stream()
        .collect(
            groupingBy(row ->
                Math.min(2, (row.latE7() + 90L * DEGREE) / (60L * DEGREE)) * 4
                    + Math.min(3, (row.lonE7() + 180L * DEGREE) / (90L * DEGREE))))
        .forEach((cell, rows) ->
            cells.add(new Part(0, Query.OPEN, cell.intValue(), Story.summary(rows, false))));
    story.events.add(new Event.Read(story.call(200, 1), grid, cells, List.of()));
    assertEquals(Set.of(), story.broken());
  }

  @Test
  void aGridCellNarrowerThanOneUnitIsEmpty() {
    Batch batch = story.write(200, 1);
    Box sliver = new Box(DEGREE - 1, 0, DEGREE, 80 * DEGREE);
    Query grid = Query.of(Kind.GRID, DATASET, sliver, 0, Query.OPEN).grid(5, 1);
    Part beacon = new Part(0, Query.OPEN, 4, Story.summary(story.rows(batch).subList(0, 1), false));
    story.events.add(new Event.Read(story.call(200, 1), grid, List.of(beacon), List.of()));
    assertEquals(Set.of(), story.broken());
  }

  @Test
  void refusesARecordOfAnotherFormat(@TempDir Path dir) throws IOException {
    Path file = dir.resolve("record.jsonl.gz");
    try (var out = new GZIPOutputStream(Files.newOutputStream(file))) {
      out.write("{\"event\":\"Start\",\"format\":99}\n".getBytes(StandardCharsets.UTF_8));
    }
    assertTrue(
        assertThrows(IOException.class, () -> History.read(file)).getMessage().contains("99"));
  }
}
