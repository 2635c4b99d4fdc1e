package io.gridfold.intake.gateway;

import static io.gridfold.env.Tuning.MILLIS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.admission.Flow;
import io.gridfold.admission.Flow.Urgency;
import io.gridfold.api.Sending;
import io.gridfold.api.Service.Written;
import io.gridfold.reading.Rows;
import io.gridfold.reading.RowsBuilder;
import io.gridfold.reading.Tags;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The turns of overloaded flows, as {@link FeedFronts} gives them. */
class TurnsTest {
  private static final long START_MILLIS = 1_800_000_000_000L;
  private static final Flow LIVE = new Flow("d", Urgency.LIVE);
  private static final Flow DELAYED = new Flow("d", Urgency.DELAYED);

  private final FeedFronts fronts = new FeedFronts();
  private long millis;

  @Test
  void aWriteFarAheadOfTheBacklogWaitsAndMakesNoneOfItDelayed() {
    List<Write> backlog = overload(LIVE, 60, 50);
    assertTrue(hasTurn(write("d", 56)));
    assertFalse(hasTurn(write("d", 50)));
    assertEquals(LIVE, write("d", 62).flow());

    backlog.forEach(write -> write.done().complete(new Written(1, 1, 0)));
    pass(50);
    assertTrue(hasTurn(write("d", 50)));
  }

  @Test
  void aSenderThatIsNearerToThePresentPassesAndLeavesTheBacklogDelayed() {
    for (int secondsOld : new int[] {-3_600, 0, 15}) {
      var _ = overload(LIVE, 60, 50);
      Write punctual = write("d", secondsOld);
      assertEquals(LIVE, punctual.flow());
      assertTrue(hasTurn(punctual));
      assertEquals(DELAYED, write("d", 60).flow());
      pass(6_000);
    }
  }

  @Test
  void theLeadersOfABacklogThatIsNearlyLevelStayInIt() {
    var _ = overload(LIVE, 7, 50);
    assertFalse(hasTurn(write("d", 1)));
    assertEquals(LIVE, write("d", 7).flow());
  }

  @Test
  void delayedWritesGoOldestFirstToo() {
    assertEquals(LIVE, write("d", 0).flow());
    var _ = overload(DELAYED, 60, 50);
    assertEquals(LIVE, write("d", 0).flow());
    assertTrue(hasTurn(write("d", 70)));
    assertFalse(hasTurn(write("d", 50)));
    assertTrue(hasTurn(write("d", 15)));
  }

  @Test
  void theBandGrowsWithThePaceOfTheRear() {
    overload(LIVE, 280, 50).forEach(write -> write.done().complete(new Written(1, 1, 0)));
    pass(50);
    Stream.generate(() -> write("d", 250)).limit(50).forEach(this::hasTurn);
    pass(50);
    assertEquals(10, turnsOfTen(235));
    // The 50 that were stored let two pass out of turn.
    assertEquals(2, turnsOfTen(225));
  }

  @Test
  void aShareThatWentUnusedLetsNoMorePassThanAreInHand() {
    var _ = overload(LIVE, 60, 20);
    for (int i = 0; i < 4_000; i++) {
      Write stored = write("d", 60);
      assertTrue(hasTurn(stored));
      stored.done().complete(new Written(1, 1, 0));
    }
    pass(50);
    pass(50);
    assertEquals(20, turnsOfTen(50) + turnsOfTen(50) + turnsOfTen(50));
  }

  @Test
  void writesThatOnlyWaitRefuseNone() {
    Stream.generate(() -> write("d", 60)).limit(50).forEach(this::hasTurn);
    pass(2_000);
    assertTrue(hasTurn(write("d", 50)));
  }

  @Test
  void aFewStragglersHoldNobodyUp() {
    var _ = overload(LIVE, 60, 15);
    assertTrue(hasTurn(write("d", 50)));
  }

  @Test
  void refusedWritesThatNeverReturnAreAwaitedForASecond() {
    overload(LIVE, 60, 50).forEach(write -> write.done().completeExceptionally(new Exception()));
    pass(900);
    assertFalse(hasTurn(write("d", 50)));
    pass(200);
    assertTrue(hasTurn(write("d", 50)));
  }

  @Test
  void theOrderEndsWithTheOverload() {
    var _ = overload(LIVE, 60, 50);
    pass(3_100);
    assertTrue(hasTurn(write("d", 50)));
  }

  @Test
  void importsOfDifferentTimesDoNotWaitForEachOther() {
    var _ = overload(new Flow("d", Urgency.HISTORY), 90_000, 50);
    assertTrue(hasTurn(write("d", 80_000)));
  }

  @Test
  void aRequestHasItsTurnOnlyIfEachOfItsWritesHas() {
    var _ = overload(LIVE, 60, 50);
    assertTrue(hasTurn(write("other", 50)));
    assertTrue(hasTurn(write("other", 50), write("d", 60)));
    assertFalse(hasTurn(write("other", 50), write("d", 50)));
    assertFalse(hasTurn(write("d", 50), write("other", 50)));
  }

  private long turnsOfTen(long secondsOld) {
    return Stream.generate(() -> write("d", secondsOld)).limit(10).filter(this::hasTurn).count();
  }

  /** Gives the writes, which are still open. */
  private List<Write> overload(Flow flow, long secondsOld, int writes) {
    fronts.onOverload(flow, millis * MILLIS);
    List<Write> open = Stream.generate(() -> write("d", secondsOld)).limit(writes).toList();
    for (Write write : open) {
      assertEquals(flow, write.flow());
      assertTrue(hasTurn(write));
    }
    // The rear stands still for a round, so the band is the least.
    pass(50);
    pass(2_000);
    fronts.onOverload(flow, millis * MILLIS);
    pass(1_000);
    fronts.onOverload(flow, millis * MILLIS);
    return open;
  }

  private void pass(long moreMillis) {
    millis += moreMillis;
    fronts.sweep(millis * MILLIS);
  }

  private boolean hasTurn(Write... request) {
    return fronts.hasTurn(List.of(request), START_MILLIS + millis, millis * MILLIS);
  }

  private Write write(String dataset, long secondsOld) {
    var builder = new RowsBuilder(1);
    builder.add("car", START_MILLIS - 1_000 * secondsOld, 0, 0, 0);
    Rows rows = builder.build();
    Flow flow = fronts.flowOf(dataset, rows, START_MILLIS + millis, millis * MILLIS);
    return new Write(
        flow,
        Tags.NONE,
        "",
        rows,
        Sending.after(0),
        Long.MAX_VALUE,
        new CompletableFuture<>(),
        Long.MAX_VALUE);
  }
}
