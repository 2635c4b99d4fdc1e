package io.gridfold.store;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.gridfold.env.DamagedFileException;
import io.gridfold.reading.Box;
import io.gridfold.runtime.FileDisk;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.IntFunction;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Segments in real files, which searches prefetch by address. Those on the heap have none. */
class MappedFilesTest {
  private static final StoreSettings SETTINGS =
      new StoreSettings(70, 500, 3, 3000, 16_000, 1000, 0, 1 << 24);

  @TempDir Path dir;

  private final Random random = new Random(1);
  private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
  private final List<DamagedFileException> damage = new ArrayList<>();
  private final Set<Reading> held = new LinkedHashSet<>();

  @ParameterizedTest
  @EnumSource
  void mappedSegmentsAnswerAsBruteForceDoes(Feed.Kind kind) {
    verifySealed(new Feed(kind, random)::next);
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 40, 90})
  void aBackfillBesideTheFeedIsHeldOnce(int percent) {
    var feed = new Feed(Feed.Kind.TRAFFIC, random);
    verifySealed(rows ->
        feed.next(rows).stream()
            .map(row -> random.nextInt(100) < percent ? twoDaysEarlier(row) : row)
            .toList());
  }

  private static Reading twoDaysEarlier(Reading row) {
    long time = Math.max(0, row.time() - Duration.ofDays(2).toMillis());
    return new Reading(row.sensor(), time, row.lat(), row.lon(), row.value());
  }

  /** Seals batches of unlike sizes, so that each is built in the arrays of another. */
  private void verifySealed(IntFunction<List<Reading>> batches) {
    TileStore store =
        new NodeStores(new FileDisk(dir), tasks::add, new Counters(), SETTINGS)
            .create("tile", damage::add);
    long cut = 0;
    for (int rows : new int[] {9_000, 40, 5_000, 1, 3_000}) {
      List<Reading> readings = batches.apply(rows);
      held.addAll(readings);
      store.add(++cut, List.of(Reading.rows(readings)));
      var checkpoint = store.checkpoint();
      while (!tasks.isEmpty()) {
        tasks.poll().run();
      }
      assertEquals(cut, checkpoint.resultNow().cut());
    }
    store.add(++cut, List.of(Reading.rows(List.copyOf(held))));
    assertEquals(held.size(), store.size().sealedRows());
    BruteForce.verify(store.current(), held, Box.ALL, random);
    assertEquals(List.of(), damage);
  }
}
