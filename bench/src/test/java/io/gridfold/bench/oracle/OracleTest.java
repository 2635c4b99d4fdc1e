package io.gridfold.bench.oracle;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.gridfold.bench.workload.Box;
import io.gridfold.bench.workload.Fleet;
import io.gridfold.bench.workload.Query;
import io.gridfold.bench.workload.Reading;
import io.gridfold.bench.workload.Values;
import io.gridfold.bench.workload.World;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** History is slots 0 to 4,999, and four requests of 100 slots follow it. */
class OracleTest {
  private static final long ORIGIN = 1_800_000_000_000L;
  private static final long END = ORIGIN + 300_000;
  private static final World WORLD =
      new World(new World.Settings(3, 40, Values.SPEEDS, 0, 0.3, 60_000, 0, false));
  private static final Fleet FLEET = new Fleet(0, 100, 5_000, ORIGIN);

  /** The second request was slow, and the last was never acknowledged. */
  private static final Receipts RECEIPTS =
      new Receipts(
          FLEET, 5_000, 100, new long[] {10, 15, 14, Receipts.NEVER}, new long[] {10, 11, 14, 13});

  private static Answer answer(long cut, LongPredicate holdsSlot) {
    var query = new Query(Box.EVERYWHERE, Query.Size.REGION, false, 120_000, 3, 0, false);
    var windows = new ArrayList<Answer.Window>();
    for (long from = END - query.spanMillis(); windows.size() < 3; from += Query.STEP_MILLIS) {
      Totals totals = Totals.EMPTY;
      for (long slot : LongStream.range(0, 5_400).filter(holdsSlot).toArray()) {
        Reading reading = FLEET.reading(WORLD, slot);
        int speed = reading.valueE6();
        if (reading.timeMillis() >= from && reading.timeMillis() < from + 120_000) {
          totals = totals.plus(new Totals(1, speed, speed, speed));
        }
      }
      windows.add(new Answer.Window(from, from + 120_000, totals));
    }
    return new Answer(query, END, cut, windows);
  }

  private static Answer withRequests(long cut, Integer... requests) {
    return answer(cut, slot -> slot < 5_000 || List.of(requests).contains(RECEIPTS.request(slot)));
  }

  private static void assertVerdict(long exact, long wrong, Answer... answers) {
    Verdict verdict = new Oracle(WORLD, List.of(RECEIPTS)).check(List.of(answers));
    assertEquals(
        List.of(exact, 0L, wrong),
        List.of(verdict.exact(), verdict.withinBounds(), verdict.wrong()));
  }

  @Test
  void aRequestIsInEveryCutFromItsOwn() {
    assertVerdict(3, 0, withRequests(9), withRequests(10, 0), withRequests(15, 0, 1, 2));
    assertVerdict(0, 2, withRequests(10), withRequests(15, 0, 2));
  }

  @Test
  void aQuickRequestIsInNoEarlierCut() {
    assertVerdict(0, 2, withRequests(9, 0), withRequests(13, 0, 2));
  }

  @Test
  void aDoubtfulRequestMayBeInAnyCutMadeAfterItWasSent() {
    assertVerdict(3, 0, withRequests(13, 0), withRequests(13, 0, 3), withRequests(13, 0, 1, 3));
    assertVerdict(0, 2, withRequests(10, 0, 1), withRequests(12, 0, 3));
  }

  @Test
  void aDoubtfulRequestCountsWhollyOrNotAtAll() {
    assertVerdict(0, 1, answer(13, slot -> slot < 5_150));
  }

  @Test
  void oneLostReadingInAnEarlyWindowIsCaught() {
    assertVerdict(0, 1, answer(9, slot -> slot < 5_000 && slot != 2_350));
  }

  @Test
  void anErasedCarIsInEveryCutBeforeTheDropAndInNoLaterOne() {
    long car = FLEET.reading(WORLD, 0).sensor();
    var erased = new Erased(Set.of(car), END - 100_000, 9);
    LongPredicate isLeft =
        slot -> {
          Reading one = FLEET.reading(WORLD, slot);
          return slot < 5_000 && (one.sensor() != car || one.timeMillis() >= END - 100_000);
        };
    var oracle = new Oracle(WORLD, List.of(RECEIPTS), List.of(erased));
    assertEquals(2, oracle.check(List.of(withRequests(8), answer(9, isLeft))).exact());
    assertEquals(2, oracle.check(List.of(withRequests(9), answer(8, isLeft))).wrong());
  }

  @Test
  void rightTotalsForOtherWindowsAreWrong() {
    Answer right = withRequests(9);
    assertVerdict(
        0,
        2,
        new Answer(right.query(), END + 600_000, 9, right.windows()),
        new Answer(right.query(), END, 9, right.windows().subList(1, 3)));
  }

  @Test
  void withTooManyChoicesOnlyTheBoundsAreClaimed() {
    List<List<Totals>> doubtful =
        IntStream.range(0, 40).mapToObj(i -> List.of(new Totals(1, 1L << i, 5, 5))).toList();
    List<Totals> none = Collections.singletonList(Totals.EMPTY);
    var half = new Totals(20, 0xAA_AAAA_AAAAL, 5, 5);
    assertEquals(Subsets.Finding.WITHIN_BOUNDS, Subsets.explain(List.of(half), none, doubtful));
    var tooMany = new Totals(41, 0xAA_AAAA_AAAAL, 5, 5);
    assertEquals(Subsets.Finding.WRONG, Subsets.explain(List.of(tooMany), none, doubtful));
  }

  @Test
  void theSameHoldsForFewChoicesAmongVeryManyRequests() {
    List<List<Totals>> doubtful =
        IntStream.range(0, 2_000)
            .mapToObj(i -> Collections.nCopies(100, new Totals(1, 9_000 + i, 5, 5)))
            .toList();
    List<Totals> none = Collections.nCopies(100, Totals.EMPTY);
    assertEquals(
        Subsets.Finding.WITHIN_BOUNDS, Subsets.explain(doubtful.getLast(), none, doubtful));
    assertEquals(Subsets.Finding.EXACT, Subsets.explain(doubtful.get(50), none, doubtful));
  }
}
