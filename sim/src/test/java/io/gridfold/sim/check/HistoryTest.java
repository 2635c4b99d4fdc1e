package io.gridfold.sim.check;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.api.Service.Catalog;
import io.gridfold.api.Service.DatasetInfo;
import io.gridfold.reading.Box;
import io.gridfold.reading.Buckets;
import io.gridfold.reading.RowsBuilder;
import io.gridfold.reading.Totals;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;

/** Shows that each check fails when it should, on histories made by hand. */
class HistoryTest {
  private static final Buckets NEAR_ZERO = Buckets.of(new Box(0, 10, 0, 10, 0, Box.FOREVER));

  private final History history = new History();
  private final Dataset dataset = history.dataset("d");
  private final Batch batch =
      dataset.newBatch(List.of(new Reading("a", 100, 1, 1, 5), new Reading("b", 200, 1, 1, 7)));

  @Test
  void aWriteInDoubtMayAppearAtAnyLaterCut() {
    batch.send(1);
    see(2, false);
    see(9, true, 5, 7);
    assertEquals(new History.Checked(2, 2), history.check());
  }

  @Test
  void anAcknowledgedWriteMustBeSeen() {
    batch.send(1).acknowledge(3);
    see(3, false);
    assertBreaks(Invariant.P2_READS_SEE_WRITES, history::check);
  }

  @Test
  void whatWasSeenMustStay() {
    batch.send(1);
    see(2, true, 5, 7);
    see(4, false);
    assertBreaks(Invariant.P1_NOTHING_LOST, history::check);
  }

  @Test
  void aReadingCountedTwiceIsWrong() {
    batch.send(1).acknowledge(2);
    see(2, true, 5, 7, 7);
    assertBreaks(Invariant.P3_EXACT, history::check);
  }

  @Test
  void halfARequestIsWrong() {
    batch.send(1);
    var export = new ExportSeen("export", 2, List.of(Box.ALL));
    var half = new RowsBuilder(2);
    half.add(batch.rows(), 0);
    half.add(batch.rows(), 2);
    export.add(half.build());
    dataset.observe(export);
    assertBreaks(Invariant.ATOMIC_REQUESTS, history::check);
  }

  @Test
  void twoAnswersAtOneCutMustAgree() {
    batch.send(1);
    see(2, false);
    see(2, true, 5, 7);
    assertBreaks(Invariant.EQUAL_CUTS_EQUAL_ANSWERS, history::check);
  }

  @Test
  void aRefusedWriteMustNotAppear() {
    batch.send(1).refuse();
    see(2, true, 5, 7);
    assertBreaks(Invariant.REFUSED_STORES_NOTHING, history::check);
  }

  @Test
  void aDeletedWriteMustNotReturn() {
    batch.send(1).acknowledge(2);
    dataset.delete(2).acknowledge(3);
    dataset.horizons().move(3, Horizons.DELETED);
    dataset.horizons().move(4, 0);
    see(4, true, 5, 7);
    assertBreaks(Invariant.DELETED_STAYS_DELETED, history::check);
  }

  @Test
  void readingsBeforeTheHorizonMustNotCount() {
    batch.send(1).acknowledge(2);
    dataset.horizons().move(3, 150);
    see(3, true, 7);
    assertEquals(1, history.check().exact());
    see(4, true, 5, 7);
    assertBreaks(Invariant.P3_EXACT, history::check);
  }

  @Test
  void aDroppedReadingReturnsOnlyIfItIsSentAgain() {
    batch.send(1).acknowledge(2);
    dataset.horizons().move(3, 150);
    dataset.horizons().move(4, 0);
    batch.send(5).acknowledge(6);
    see(5, true, 7);
    see(6, true, 5, 7);
    assertEquals(2, history.check().exact());
    see(4, true, 5, 7);
    assertBreaks(Invariant.P3_EXACT, history::check);
  }

  @Test
  void aReadingThatWasSentAgainMustStay() {
    dataset.horizons().move(1, 150);
    batch.send(1).acknowledge(2);
    dataset.horizons().move(3, 0);
    batch.send(3).acknowledge(4);
    see(5, true, 7);
    assertBreaks(Invariant.P3_EXACT, history::check);
  }

  @Test
  void expiredRowsAreCountedAtTheWritesCut() {
    dataset.horizons().move(3, 150);
    batch.checkExpired(2, 0);
    batch.checkExpired(3, 1);
    assertBreaks(Invariant.RETENTION_IS_KEPT, () -> batch.checkExpired(2, 1));
    assertBreaks(Invariant.RETENTION_IS_KEPT, () -> batch.checkExpired(3, 0));
  }

  @Test
  void aCatalogMustShowTheHorizonOfItsCut() {
    dataset.horizons().move(3, 150);
    var stale = new Catalog(3, List.of(new DatasetInfo("d", 10, 0)));
    assertBreaks(
        Invariant.EQUAL_CUTS_EQUAL_ANSWERS, () -> history.seeCatalog("list", stale, dataset));
  }

  @Test
  void aWriteCountsEarlyOnlyAsFarAsItsReplySaid() {
    batch.send(1).acknowledge(6, 4);
    see(4, true, 5, 7);
    assertEquals(1, history.check().exact());
    see(3, true, 5, 7);
    assertBreaks(Invariant.COUNTS_FROM_ITS_CUT, history::check);
  }

  @Test
  void aDatasetMustNotGoUnasked() {
    dataset.horizons().move(3, Horizons.DELETED);
    assertBreaks(Invariant.P1_NOTHING_LOST, history::check);
  }

  @Test
  void aCutMustNotGoBack() {
    history.seeCut("first", 0, 5);
    assertBreaks(
        Invariant.CUTS_NEVER_GO_BACK, () -> history.seeCut("next", history.highestCut(), 4));
  }

  private void see(long cut, boolean marked, long... values) {
    var totals = new Totals(1);
    for (long value : values) {
      totals.add(0, value);
    }
    var witness = new Totals(1);
    if (marked) {
      witness.add(0, 0);
    }
    dataset.observe(new AggregateSeen("query", cut, NEAR_ZERO, totals, witness));
  }

  private static void assertBreaks(Invariant invariant, Executable check) {
    String message = assertThrows(AssertionError.class, check).getMessage();
    assertTrue(message.startsWith(invariant.name()), message);
  }
}
