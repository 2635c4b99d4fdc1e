package io.gridfold.intake;

import static io.gridfold.env.Tuning.REQUEST_NANOS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.env.Tuning;
import io.gridfold.intake.AdmittedWrites.Room;
import io.gridfold.reading.RowsBuilder;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class AdmittedWritesTest {
  private static final Flow FLOW = new Flow("speed", Flow.Urgency.LIVE);

  @Test
  void aLoneWriteFitsWhateverItsSize() {
    var admitted = new AdmittedWrites(new WriteMemory(Tuning.standard(1_024)));
    Write first = write();
    assertEquals(Room.ENOUGH, admitted.admit(first, 0));
    assertNotEquals(Room.ENOUGH, admitted.admit(write(), 0));
    assertEquals(List.of(), admitted.sweep(REQUEST_NANOS - 1));
    assertEquals(List.of(first), admitted.sweep(REQUEST_NANOS));
  }

  @Test
  void aWriteLeavesHoweverItEnds() {
    var admitted = new AdmittedWrites(new WriteMemory(Tuning.standard(1 << 30)));
    Write failed = write();
    Write cancelled = write();
    assertEquals(Room.ENOUGH, admitted.admit(failed, 0));
    assertEquals(Room.ENOUGH, admitted.admit(cancelled, 0));
    failed.done().completeExceptionally(new IllegalStateException());
    admitted.settle(0);
    assertEquals(List.of(cancelled), admitted.sweep(REQUEST_NANOS));
    cancelled.done().cancel(false);
    admitted.settle(REQUEST_NANOS);
    assertEquals(List.of(), admitted.sweep(REQUEST_NANOS));
    assertTrue(admitted.isEmpty());
  }

  private static Write write() {
    var rows = new RowsBuilder(1_000);
    while (rows.size() < 1_000) {
      rows.add("car", 0, 0, 0, rows.size());
    }
    return new Write(FLOW, rows.build(), 0, REQUEST_NANOS, new CompletableFuture<>());
  }
}
