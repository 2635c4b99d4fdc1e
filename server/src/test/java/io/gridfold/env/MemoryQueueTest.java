package io.gridfold.env;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.env.MemoryQueue.Claim;
import org.junit.jupiter.api.Test;

class MemoryQueueTest {
  private final MemoryQueue queue = new MemoryQueue(100, 90);

  private Claim holding(long bytes) {
    Claim claim = queue.new Claim();
    assertTrue(claim.trySet(bytes));
    return claim;
  }

  @Test
  void reservationsAreGrantedInOrderAndOnlyThoseThatCannotWaitPass() {
    Claim running = holding(50);
    var large = holding(0).reserve(60);
    var small = holding(0).reserve(20);
    holding(5);
    assertFalse(large.isDone() || small.isDone());
    running.set(0);
    assertTrue(large.getNow(false) && small.getNow(false));
    assertEquals(85, queue.usedBytes());
  }

  @Test
  void thoseThatWaitHoldOnlyWhatTheOldestDoesNotNeed() {
    Claim running = holding(50);
    var oldest = holding(10).reserve(80);
    var second = holding(15).reserve(80);
    Claim youngest = holding(15);
    assertFalse(youngest.reserve(80).getNow(true));
    youngest.set(0);
    running.set(0);
    assertTrue(oldest.getNow(false));
    assertFalse(second.isDone());
  }

  @Test
  void oneThatReservedTooLittleKeepsItsPlace() {
    Claim first = holding(0);
    assertTrue(first.reserve(60).getNow(false));
    Claim second = holding(20);
    var secondsTurn = second.reserve(60);
    var more = first.reserve(85);
    assertFalse(secondsTurn.getNow(true));
    assertFalse(more.isDone());
    second.set(0);
    assertTrue(more.getNow(false));
  }

  @Test
  void oneThatStopsWaitingLetsTheNextIn() {
    holding(50);
    Claim leaving = holding(5);
    var left = leaving.reserve(60);
    var next = holding(0).reserve(40);
    leaving.stopWaiting();
    assertFalse(left.getNow(true));
    assertTrue(next.getNow(false));
    assertEquals(95, queue.usedBytes());
  }

  @Test
  void anOutsizeClaimKeepsOutItsLikeButNotASmallOne() {
    Claim outsize = holding(1_000);
    assertFalse(holding(0).trySet(1_000));
    holding(10);
    outsize.set(0);
    assertEquals(10, queue.usedBytes());
  }
}
