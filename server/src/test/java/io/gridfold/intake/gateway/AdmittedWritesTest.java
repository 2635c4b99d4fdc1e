package io.gridfold.intake.gateway;

import static io.gridfold.env.Tuning.REQUEST_NANOS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.admission.Flow;
import io.gridfold.admission.WriteMemory;
import io.gridfold.api.Sending;
import io.gridfold.env.Tuning;
import io.gridfold.intake.gateway.AdmittedWrites.Room;
import io.gridfold.reading.RowsBuilder;
import io.gridfold.reading.Tags;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AdmittedWritesTest {
  @Test
  void aLoneWriteFitsWhateverItsSize() {
    var admitted = new AdmittedWrites(new WriteMemory(Tuning.standard(1_024)));
    Write first = write();
    assertEquals(Room.ENOUGH, admitted.admit(List.of(first), 0));
    assertNotEquals(Room.ENOUGH, admitted.admit(List.of(write()), 0));
    assertEquals(List.of(), admitted.sweep(REQUEST_NANOS - 1));
    assertEquals(List.of(first), admitted.sweep(REQUEST_NANOS));
  }

  @Test
  void aWriteLeavesHoweverItEnds() {
    var admitted = new AdmittedWrites(new WriteMemory(Tuning.standard(1 << 30)));
    Write failed = write();
    Write cancelled = write();
    assertEquals(Room.ENOUGH, admitted.admit(List.of(failed), 0));
    assertEquals(Room.ENOUGH, admitted.admit(List.of(cancelled), 0));
    failed.done().completeExceptionally(new IllegalStateException());
    admitted.settle(0);
    assertEquals(List.of(cancelled), admitted.sweep(REQUEST_NANOS));
    cancelled.done().cancel(false);
    admitted.settle(REQUEST_NANOS);
    assertEquals(List.of(), admitted.sweep(REQUEST_NANOS));
    assertTrue(admitted.isEmpty());
  }

  @Test
  void datasetsShareOneOutsizeWriteAndLeaveRoomForSmallOnes() {
    var admitted = new AdmittedWrites(new WriteMemory(Tuning.standard(8 << 20)));
    assertEquals(Room.ENOUGH, admitted.admit(List.of(write("small", 10)), 0));
    assertEquals(Room.ENOUGH, admitted.admit(List.of(write("large", 20_000)), 0));
    for (int dataset = 0; dataset < 40; dataset++) {
      assertEquals(Room.OVERLOADED, admitted.admit(List.of(write("large" + dataset, 20_000)), 0));
      assertEquals(Room.ENOUGH, admitted.admit(List.of(write("small" + dataset, 10)), 0));
    }
  }

  @Test
  void aRequestsWritesAreAdmittedOrRefusedTogether() {
    var admitted = new AdmittedWrites(new WriteMemory(Tuning.standard(8 << 20)));
    List<Write> first = IntStream.range(0, 16).mapToObj(n -> write("a" + n, 10_000)).toList();
    assertEquals(Room.ENOUGH, admitted.admit(first, 0));
    assertEquals(Room.OVERLOADED, admitted.admit(List.of(write("b", 10), write("c", 20_000)), 0));
    assertEquals(first, admitted.sweep(REQUEST_NANOS));
    assertEquals(Room.ENOUGH, admitted.admit(List.of(write("small", 10)), 0));
  }

  @Test
  void loadsOfHistoryLeaveRoomForALiveFeedsUsualWrites() {
    var admitted = new AdmittedWrites(new WriteMemory(Tuning.standard(128 << 20)));
    Room room = Room.ENOUGH;
    for (int dataset = 0; room == Room.ENOUGH; dataset++) {
      room =
          admitted.admit(
              List.of(write(new Flow("old" + dataset, Flow.Urgency.HISTORY), 10_000)), 0);
    }
    assertEquals(Room.ENOUGH, admitted.admit(List.of(write("live", 10_000)), 0));
  }

  private static Write write() {
    return write("speed", 1_000);
  }

  private static Write write(String dataset, int count) {
    return write(new Flow(dataset, Flow.Urgency.LIVE), count);
  }

  private static Write write(Flow flow, int count) {
    var rows = new RowsBuilder(count);
    while (rows.size() < count) {
      rows.add("car", 0, 0, 0, rows.size());
    }
    return new Write(
        flow,
        Tags.NONE,
        "",
        rows.build(),
        Sending.after(0),
        REQUEST_NANOS,
        new CompletableFuture<>(),
        Long.MAX_VALUE);
  }
}
