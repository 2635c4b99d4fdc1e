package io.gridfold.cli.kafka;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.cli.fixture.Gridfold;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.errors.TimeoutException;
import org.junit.jupiter.api.Test;

class ErrandTest {
  @Test
  void aQuestionToASilentBrokerHoldsNobodyUpAndIsNotRepeated() throws Exception {
    var reply = new CompletableFuture<String>();
    var errand = new Errand<String>(Duration.ZERO);
    assertTrue(errand.isDue());
    errand.start(reply::join);
    assertEquals(Optional.empty(), errand.take());
    assertFalse(errand.isDue());
    reply.complete("late");
    Gridfold.await("the reply", () -> errand.take().equals(Optional.of("late")));
    assertTrue(errand.isDue());

    errand.start(() -> {
      throw new TimeoutException("silent");
    });
    assertThrows(
        TimeoutException.class, () -> Gridfold.await("it", () -> errand.take().isPresent()));
    assertTrue(errand.isDue());
  }
}
