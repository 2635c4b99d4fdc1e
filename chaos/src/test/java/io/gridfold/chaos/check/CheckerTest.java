package io.gridfold.chaos.check;

import static io.gridfold.chaos.check.Story.DATASET;
import static io.gridfold.chaos.check.Story.NOW_MS;
import static io.gridfold.chaos.check.Story.everything;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.chaos.fleet.Batch;
import io.gridfold.chaos.fleet.Row;
import io.gridfold.chaos.history.Call;
import io.gridfold.chaos.history.Event;
import io.gridfold.chaos.history.Event.Owed;
import io.gridfold.chaos.history.Part;
import io.gridfold.chaos.history.Promise;
import io.gridfold.chaos.history.Query;
import io.gridfold.chaos.history.Query.Kind;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each kind of violation is caught under its own name, and its lawful neighbour is not. */
class CheckerTest {
  private final Story story = new Story();
  private Batch first;

  @BeforeEach
  void writeAndReadOnce() {
    first = story.write(200, 1);
    story.total(1, first);
  }

  private void assertBroken(Promise... promises) {
    assertEquals(Set.of(promises), story.broken());
  }

  @Test
  void anAcknowledgedWriteMustBeSeen() {
    story.write(200, 2);
    story.total(2, first);
    assertBroken(Promise.ACKNOWLEDGED_WRITES_ARE_SEEN);
  }

  @Test
  void aStaleCutIsCaughtThoughItsAnswerIsRight() {
    story.write(200, 2);
    story.total(1, first);
    assertBroken(Promise.CUTS_NEVER_GO_BACK);
  }

  @Test
  void aRowCountedTwiceIsCaught() {
    List<Row> rows = story.rows(first);
    rows.add(rows.getLast());
    story.answer(everything(Kind.AGGREGATE), 2, rows);
    assertBroken(Promise.ANSWERS_ARE_EXACT);
  }

  @Test
  void anUnacknowledgedWriteMayAppearLateOrNever() {
    Batch late = story.write(503, 0);
    story.write(Call.NO_REPLY, 0);
    story.total(2, first);
    story.total(9, first, late);
    story.answer(everything(Kind.READ_BACK), 10, story.rows(first, late));
    assertBroken();
  }

  @Test
  void halfAnUnacknowledgedWriteIsCaught() {
    Batch torn = story.write(503, 0);
    story.answer(everything(Kind.AGGREGATE), 2, story.rows(first, torn).subList(0, 90));
    assertBroken(Promise.ANSWERS_ARE_EXACT);
  }

  @Test
  void anUnacknowledgedWriteMayNotVanishOnceSeen() {
    Batch flickering = story.write(503, 0);
    story.total(2, first, flickering);
    story.total(3, first);
    assertBroken(Promise.ONCE_SEEN_ALWAYS_SEEN);
  }

  @Test
  void anUnacknowledgedWriteMayNotVanishFromExports() {
    Batch flickering = story.write(503, 0);
    story.answer(everything(Kind.EXPORT), 2, story.rows(first, flickering));
    story.answer(everything(Kind.EXPORT), 3, story.rows(first));
    assertBroken(Promise.ONCE_SEEN_ALWAYS_SEEN, Promise.ACKNOWLEDGED_WRITES_ARE_SEEN);
  }

  @Test
  void aRetriedWriteMayBeSeenBeforeItsCut() {
    Batch retried = story.write(503, 0);
    story.total(2, first, retried);
    story.write(retried, story.call(200, 5));
    story.total(5, first, retried);
    assertBroken();
  }

  @Test
  void aWriteMayBeSeenEarlyOnlyAsFarAsItsReplySays() {
    Batch resent = story.batch(60, false);
    long sentMicros = story.micros;
    story.total(3, first, resent);
    var call = new Call("a", sentMicros + 1, ++story.micros, 200, 5, "");
    story.write(resent, call, 0, 3);
    assertBroken();
    story.events.removeIf(event -> event instanceof Event.Write write && write.call().equals(call));
    story.write(resent, call, 0, 4);
    assertBroken(Promise.ANSWERS_ARE_EXACT);
  }

  @Test
  void aCutMayNotGainAWriteThatWasSentAfterIt() {
    story.answer(everything(Kind.EXPORT), 2, story.rows(first));
    story.total(2, first, story.write(503, 0));
    assertBroken(Promise.ANSWERS_ARE_EXACT);
  }

  @Test
  void twoAnswersAtOneCutMustAgree() {
    Batch doubtful = story.write(503, 0);
    story.total(2, first);
    story.total(2, first, doubtful);
    assertBroken(Promise.EQUAL_CUTS_GIVE_EQUAL_ANSWERS, Promise.ONCE_SEEN_ALWAYS_SEEN);
  }

  @Test
  void aRefusedWriteMustStoreNothing() {
    story.answer(everything(Kind.EXPORT), 2, story.rows(first, story.write(429, 0)));
    assertBroken(Promise.REFUSED_WRITES_STORE_NOTHING, Promise.ANSWERS_ARE_EXACT);
  }

  @Test
  void aBadRowMustBeNamedByItsLine() {
    Call call = story.call(400, 0, 10, "line 17: latitude");
    story.events.add(new Event.Write(call, story.batch(60, false), 60, 7, false, 0, 0, 0, 0));
    assertBroken(Promise.BAD_ROWS_ARE_NAMED);
  }

  @Test
  void theReadBackMustHoldEveryField() {
    List<Row> rows = story.rows(first);
    Row row = rows.removeLast();
    rows.add(new Row(row.sensor() + 1, row.timeMs(), row.latE7(), row.lonE7(), row.valueE6()));
    story.answer(everything(Kind.READ_BACK), 2, rows);
    assertBroken(Promise.SAVED_DATA_IS_NEVER_LOST);
  }

  @Test
  void aBackupMustHoldItsCut() {
    story.answer(everything(Kind.BACKUP), 2, story.rows(first).subList(0, 59));
    assertBroken(Promise.BACKUPS_HOLD_ONE_CUT);
  }

  @Test
  void aDatasetThatWasWrittenMustBeFound() {
    story.failedQuery(story.call(404, 0));
    assertBroken(Promise.NOT_FOUND_IS_FRESH);
  }

  @Test
  void aDeletedDatasetStartsAfresh() {
    story.events.add(new Event.Delete(story.call(200, 2), DATASET));
    story.failedQuery(story.call(404, 0));
    Batch second = story.write(200, 3);
    story.total(3, second);
    story.write(first, story.call(200, 4));
    story.total(4, first, second);
    assertBroken();
  }

  @Test
  void deletedRowsMayNotReturn() {
    story.events.add(new Event.Delete(story.call(200, 2), DATASET));
    story.answer(everything(Kind.EXPORT), 3, story.rows(first, story.write(200, 3)));
    assertBroken(Promise.DELETION_HAPPENS_AT_A_CUT, Promise.ANSWERS_ARE_EXACT);
  }

  @Test
  void aDeletionWithNoReplyMayOrMayNotHappen() {
    story.events.add(new Event.Delete(story.call(503, 0), DATASET));
    story.total(2, first);
    story.failedQuery(story.call(404, 0));
    assertBroken();
  }

  @Test
  void retentionDropsExactlyWhatIsBeforeTheHorizon() {
    story.micros = 10_000_000;
    story.events.add(new Event.Retain(story.call(200, 2), DATASET, 5_000));
    story.listing(3, 5_000, NOW_MS - 500);
    List<Row> kept =
        story.rows(first).stream().filter(row -> row.timeMs() >= NOW_MS - 500).toList();
    story.answer(everything(Kind.AGGREGATE), 3, kept);
    assertBroken();
    story.total(4, first);
    story.listing(5, 5_000, NOW_MS - 500);
    assertBroken(Promise.ANSWERS_ARE_EXACT);
  }

  @Test
  void nothingExpiresUnlessAsked() {
    story.listing(3, 0, NOW_MS - 500);
    assertBroken(Promise.RETENTION_HAPPENS_AT_A_CUT);
  }

  @Test
  void aSeriesMustHaveItsWindows() {
    var series =
        Query.of(Kind.SERIES, DATASET, everything(Kind.SERIES).box(), 0, 30).series(20, 10);
    List<Part> oneShort = List.of(new Part(0, 20, 0, Part.Summary.EMPTY));
    story.events.add(new Event.Read(story.call(200, 2), series, oneShort, List.of()));
    assertBroken(Promise.REPLIES_ARE_WELL_FORMED);
  }

  @Test
  void aCutOffNodeMayNotAnswerEvenRightly() {
    long from = story.micros;
    story.total(1, first);
    story.duty(Owed.REFUSE_ALL, from);
    assertBroken(Promise.CUT_OFF_NODES_REFUSE);
  }

  @Test
  void aCutOffNodeMayNotHang() {
    long from = story.micros;
    story.failedQuery(story.call(503, 0, 6_000_000, ""));
    story.duty(Owed.REFUSE_ALL, from);
    assertBroken(Promise.REFUSALS_TAKE_FIVE_SECONDS_AT_MOST);
  }

  @Test
  void aHealthyNodeMustKeepServing() {
    story.failedQuery(story.call(503, 0, 6_000_000, ""));
    story.duty(Owed.ANSWER_QUERIES, 0);
    story.duty(Owed.TAKE_WRITES, 0);
    assertBroken(Promise.QUERIES_GO_ON, Promise.WRITES_GO_ON);
  }

  @Test
  void aQueryThatWasHeldBackCountsAsUnanswered() {
    story.events.add(new Event.Unsent(story.micros, "query"));
    story.duty(Owed.ANSWER_QUERIES, 0);
    assertBroken(Promise.QUERIES_GO_ON);
  }

  @Test
  void anExportMayBeHeldBackAndSoMayAQueryThatNobodyOwes() {
    story.events.add(new Event.Unsent(story.micros, "export"));
    story.duty(Owed.ANSWER_QUERIES, 0);
    story.events.add(new Event.Unsent(story.micros + 1, "query"));
    assertBroken();
  }

  @ParameterizedTest
  @CsvSource({"429, 5, true", "429, 8, false", "503, 8, false", "0, 8, false", "-1, 8, false"})
  void writesMayFailForSecondsButNotOnAndOn(int status, int seconds, boolean lawful) {
    long from = story.micros;
    for (int i = 0; i < 2 * seconds; i++) {
      story.write(story.batch(1, false), story.call(200, 2 + i, 500_000, ""));
      if (status < 0) {
        story.events.add(new Event.Unsent(story.micros, "write speed"));
      } else {
        story.write(story.batch(1, false), story.call(status, 0));
      }
    }
    story.duty(Owed.TAKE_WRITES, from);
    assertEquals(lawful ? Set.of() : Set.of(Promise.WRITES_GO_ON), story.broken());
  }

  @ParameterizedTest
  @CsvSource({
    "speed, 2, since this connection was last used, false",
    "speed, 1, since this connection was last used, true",
    "other, 2, since this connection was last used, true",
    "speed, 2, no majority, true"
  })
  void onlyTheRefusalOfAnOldConnectionAfterALongerRetentionIsNoFailure(
      String dataset, long days, String error, boolean broken) {
    story.events.add(new Event.Retain(story.call(200, 2), dataset, 86_400_000));
    story.events.add(new Event.Retain(story.call(200, 3), dataset, days * 86_400_000));
    long fromMicros = story.micros;
    for (int cut = 4; cut < 20; cut++) {
      Batch batch = story.write(story.batch(5, false), story.call(503, 0, 500_000, error));
      story.write(batch, story.call(200, cut));
    }
    story.duty(Event.Owed.TAKE_WRITES, fromMicros);
    assertEquals(broken, story.broken().contains(Promise.WRITES_GO_ON));
  }

  @Test
  void andOnlyIfTheNodeThenTakesThatVeryWrite() {
    story.events.add(new Event.Delete(story.call(200, 2), Story.DATASET));
    long fromMicros = story.micros;
    for (int cut = 3; cut < 20; cut++) {
      story.write(
          story.batch(5, false),
          story.call(503, 0, 500_000, "since this connection was last used"));
      story.write(200, cut);
    }
    story.duty(Event.Owed.TAKE_WRITES, fromMicros);
    assertBroken(Promise.WRITES_GO_ON);
  }

  @Test
  void everyFailedWriteIsCountedThoughSingleOnesAreLawful() {
    long from = story.micros;
    for (int i = 0; i < 8; i++) {
      story.write(story.batch(1, false), story.call(200, 2 + i, 2_000_000, ""));
      story.write(429, 0);
    }
    story.duty(Owed.TAKE_WRITES, from);
    Verdict verdict = story.verdict();
    assertEquals(Set.of(), verdict.broken());
    assertEquals(8, verdict.counted(DutyCheck.FAILED_WRITES));
  }

  @Test
  void aRunThatKnowsNoFaultsDoesNotSayThatNodesStayedUp() {
    story.events.add(new Event.Healed(story.micros, "the run", 0));
    var report = new StringWriter();
    story.verdict().print(new PrintWriter(report));
    assertTrue(report.toString().contains("not tried nodes-stay-up"), report.toString());
  }

  @Test
  void aFullDiskMustBeNamed() {
    long from = story.micros;
    story.write(503, 0);
    story.duty(Owed.SHED_WRITES, from);
    assertBroken(Promise.FULL_DISKS_REFUSE_WRITES);
  }

  @Test
  void aFullDiskMayNotBeBlamedWhileOthersHaveRoom() {
    long from = story.micros;
    story.write(story.batch(60, false), story.call(429, 0, 10, "the disk of node b is full"));
    story.duty(Owed.FIND_ROOM, from);
    assertBroken(Promise.WRITES_GO_ON);
  }

  @Test
  void anIncidentIsAViolation() {
    story.events.add(new Event.Incident(0, Promise.NODES_STAY_UP, "a exited"));
    assertBroken(Promise.NODES_STAY_UP);
  }

  @Test
  void aRunThatNeverEndedProvesNothing() {
    assertEquals(Set.of(Promise.THE_RUN_PROVES_SOMETHING), Checker.check(story.events).broken());
  }
}
