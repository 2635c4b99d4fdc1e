package io.gridfold.bench.run;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.summingLong;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.bench.load.Feed;
import io.gridfold.bench.load.Reply;
import io.gridfold.bench.load.Target;
import io.gridfold.bench.load.Traffic;
import io.gridfold.bench.workload.Batch;
import io.gridfold.bench.workload.Query;
import io.gridfold.bench.workload.Reading;
import io.gridfold.bench.workload.Workload;
import io.gridfold.bench.workload.World;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Gatherers;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class FleetsTest {
  private static final long ORIGIN = 1_800_000_000_000L;

  private final List<Batch> sent = new ArrayList<>();
  private final Traffic traffic =
      new Traffic(
          new Recorder(), new Traffic.Patience(Duration.ZERO, Duration.ZERO, Optional.empty()));
  @AutoClose private final Meeting meeting;

  FleetsTest() throws IOException {
    meeting = new Meeting(0, 1, null);
  }

  private final class Recorder implements Target {
    @Override
    public int nodes() {
      return 1;
    }

    @Override
    public CompletableFuture<Reply> write(int node, Batch batch, Duration timeout, Runnable taken) {
      sent.add(batch);
      return CompletableFuture.completedFuture(new Reply.Done(sent.size(), List::of));
    }

    @Override
    public CompletableFuture<Reply> query(int node, Query query, Duration timeout, Runnable taken) {
      throw new UnsupportedOperationException();
    }
  }

  private Fleets fleets(int datasets) {
    return new Fleets(traffic, new World(Workload.kestrel(7).world()), meeting, datasets);
  }

  @Test
  void aStormComesCarByCarInNoOrderOfTimeAndPartlyTwice() throws InterruptedException {
    var settings = new Feed.Settings(1_000, 1_000, 4, 0.05, true);
    fleets(1).addStorm(1_001, ORIGIN, 240, traffic, settings).sendStored(Duration.ofMillis(1));
    var rows = new ArrayList<Reading>();
    sent.forEach(batch -> batch.forEach(rows::add));
    for (List<Reading> car : rows.stream().gather(Gatherers.windowFixed(240)).toList()) {
      assertEquals(1, car.stream().map(Reading::sensor).distinct().count());
      long falls =
          car.stream()
              .gather(Gatherers.windowSliding(2))
              .filter(pair -> pair.getLast().timeMillis() < pair.getFirst().timeMillis())
              .count();
      assertEquals(120, (double) falls, 30);
    }
    Map<Long, Long> byCar =
        rows.stream().distinct().collect(groupingBy(Reading::sensor, counting()));
    assertEquals(1_001, byCar.size());
    assertEquals(Set.of(240L), Set.copyOf(byCar.values()));
    assertNotEquals(1_001 * 240, rows.size());
  }

  @Test
  void datasetsShareTheFeedInZipfSizesAndRepeatOnlyRecentRows() throws InterruptedException {
    var settings = new Feed.Settings(1_000, 10_000, 4, 0.001, true);
    fleets(800).add(200_000, 5_000, ORIGIN, settings).loadHistory(() -> ORIGIN + 1_200_000);
    Map<Integer, Long> rows =
        sent.stream()
            .collect(groupingBy(batch -> batch.fleet().dataset(), summingLong(Batch::slots)));
    assertEquals(800, rows.size());
    assertEquals(48e6, rows.values().stream().mapToDouble(each -> each).sum(), 0.5e6);
    assertEquals(2, (double) rows.get(0) / rows.get(1), 0.02);
    assertEquals(800, (double) rows.get(0) / rows.get(799), 30);
    for (Batch batch : sent) {
      for (long slot : batch.repeatedSlots()) {
        assertTrue(
            batch.fleet().dueMillis(batch.firstSlot()) - batch.fleet().dueMillis(slot) <= 120_000);
      }
    }
  }
}
