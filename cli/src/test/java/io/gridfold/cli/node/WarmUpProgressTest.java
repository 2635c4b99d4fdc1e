package io.gridfold.cli.node;

import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.api.Refusal;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class WarmUpProgressTest {
  private long nowNanos;
  private final WarmUpProgress progress =
      new WarmUpProgress(Duration.ofSeconds(20), () -> nowNanos);

  @Test
  void manyRequestsTakeTheStandInsPlaceThoughTheyAreRefused() {
    serve(EarlyClients.MANY - 1);
    assertFalse(progress.clients.areMany() || progress.awaitsClients());
    refuse(Refusal.Reason.UNAVAILABLE);
    assertTrue(progress.clients.areMany() && progress.awaitsClients());
  }

  @Test
  void clientsEndItByTheirWorkOrByTheTime() {
    serve(EarlyClients.MANY);
    nowNanos = 19 * SECONDS;
    refuse(Refusal.Reason.NOT_FOUND);
    assertTrue(progress.awaitsClients());
    nowNanos = 20 * SECONDS;
    assertFalse(progress.awaitsClients());
    nowNanos = SECONDS;
    serve(20_000);
    assertFalse(progress.awaitsClients());
  }

  @Test
  void aNodeThatRefusesOrIsLateGoesOnFourTimesAsLongAtMost() {
    serve(20_000);
    nowNanos = 30 * SECONDS;
    refuse(Refusal.Reason.OVERLOADED);
    assertTrue(progress.awaitsClients());
    nowNanos += EarlyClients.CALM_NANOS;
    assertFalse(progress.awaitsClients());

    var late = new CompletableFuture<Long>();
    progress.clients.follow(late);
    nowNanos = 79 * SECONDS;
    late.complete(1L);
    assertTrue(progress.awaitsClients());
    nowNanos = 80 * SECONDS;
    assertFalse(progress.awaitsClients());
  }

  private void serve(int requests) {
    for (int i = 0; i < requests; i++) {
      progress.clients.follow(CompletableFuture.completedFuture(i));
    }
  }

  private void refuse(Refusal.Reason reason) {
    progress.clients.follow(CompletableFuture.failedFuture(new Refusal(reason, "no")));
  }
}
