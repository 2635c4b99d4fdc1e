package io.gridfold.node;

import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.api.Refusal;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;

class EarlyClientsTest {
  private long nowNanos;
  private final EarlyClients clients = new EarlyClients(() -> nowNanos);

  @Test
  void refusalsAndLateAnswersCountAgainstTheNodeForAWhile() {
    clients.follow(CompletableFuture.completedFuture(1));
    refuse(Refusal.Reason.NOT_FOUND);
    assertTrue(clients.areKeptUpWith());
    refuse(Refusal.Reason.OVERLOADED);
    assertFalse(clients.areKeptUpWith());

    var late = new CompletableFuture<Long>();
    clients.follow(late);
    nowNanos += EarlyClients.CALM_NANOS;
    assertTrue(clients.areKeptUpWith());
    late.complete(1L);
    assertFalse(clients.areKeptUpWith());
  }

  @Test
  void theWaitEndsWhenTheNodeHasCaughtUpOrAfterFortySeconds() {
    awaitKeepingUp(() -> (nowNanos += SECONDS) >= 5 * SECONDS);
    assertEquals(5 * SECONDS, nowNanos);
    awaitKeepingUp(() -> {
      nowNanos += 10 * SECONDS;
      refuse(Refusal.Reason.UNAVAILABLE);
      return true;
    });
    assertEquals(45 * SECONDS, nowNanos);
  }

  private void awaitKeepingUp(BooleanSupplier caughtUp) {
    BooleanSupplier over = clients.beginWait(caughtUp, 40_000_000_000L);
    while (!over.getAsBoolean()) {}
  }

  private void refuse(Refusal.Reason reason) {
    clients.follow(CompletableFuture.failedFuture(new Refusal(reason, "no")));
  }
}
