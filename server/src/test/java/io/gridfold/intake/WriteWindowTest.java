package io.gridfold.intake;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.api.Service;
import io.gridfold.env.Tuning;
import io.gridfold.reading.Rows;
import io.gridfold.reading.RowsBuilder;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class WriteWindowTest {
  private static final Rows ROWS = rows();

  private final WriteWindow window = new WriteWindow(() -> 2 << 20, 64 << 20, 0);
  private long nanos;

  private static Rows rows() {
    var rows = new RowsBuilder(1_000);
    while (rows.size() < 1_000) {
      rows.add("car", 0, 0, 0, rows.size());
    }
    return rows.build();
  }

  private Write write() {
    return new Write("speed", ROWS, 0, nanos + Tuning.REQUEST_NANOS, new CompletableFuture<>());
  }

  /** Fills the window, answers all after a while, and returns how many it took. */
  private int round(int millis) {
    var taken = new ArrayList<Write>();
    for (Write write = write(); window.admit(write, nanos); write = write()) {
      taken.add(write);
    }
    nanos += millis * Tuning.MILLIS;
    taken.forEach(write -> write.done().complete(new Service.Written(1, 1, 0)));
    window.update(nanos);
    return taken.size();
  }

  @Test
  void itNarrowsToWhatIsStoredInTimeAndGrowsBack() {
    int widest = round(300);
    assertEquals(widest, round(2_500));
    assertEquals(Math.ceilDiv(widest, 2), round(300));
    for (int i = 0; i < 60; i++) {
      round(300);
    }
    assertEquals(widest, round(300));
  }

  @Test
  void itIsNarrowerWhileClientsGiveUp() {
    int widest = round(1_000);
    window.onAbandoned(nanos);
    assertEquals(widest, round(1_000));
    assertEquals(Math.ceilDiv(widest, 5), round(1_000));
  }

  @Test
  void oneStuckWriteDoesNotHoldUpTheOthers() {
    assertTrue(window.admit(write(), nanos));
    int widest = round(300);
    for (int i = 0; i < 30; i++) {
      assertEquals(widest, round(300));
    }
  }

  @Test
  void aWriteThatWaitedForItsTurnIsOverdueBeforeThoseAheadOfIt() {
    Write backfill = write();
    nanos += Tuning.SECONDS;
    assertTrue(window.admit(write(), nanos) && window.admit(backfill, nanos));
    assertEquals(List.of(backfill), window.pastDeadline(Tuning.REQUEST_NANOS));
  }

  @Test
  void aWriteLeavesHoweverItEnds() {
    Write failed = write();
    Write cancelled = write();
    assertTrue(window.admit(failed, nanos) && window.admit(cancelled, nanos));
    failed.done().completeExceptionally(new IllegalStateException());
    window.update(nanos);
    assertEquals(List.of(cancelled), window.pastDeadline(Tuning.REQUEST_NANOS));
    cancelled.done().cancel(false);
    window.update(nanos);
    assertTrue(window.isEmpty());
  }

  @Test
  void aLoneWriteFitsWhateverItsSize() {
    var tiny = new WriteWindow(() -> 2 << 20, 1, 0);
    Write first = write();
    assertTrue(tiny.admit(first, 0));
    assertFalse(tiny.admit(write(), 0));
    assertEquals(List.of(), tiny.pastDeadline(Tuning.REQUEST_NANOS - 1));
    assertEquals(List.of(first), tiny.pastDeadline(Tuning.REQUEST_NANOS));
  }
}
