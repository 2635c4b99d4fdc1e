package io.gridfold.intake.gateway;

import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.gridfold.intake.IntakeMessage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A batch went out as copy 1 after cut 10, and as copy 2 after cut 20. Cut 25 added the second. */
class DeliveriesTest {
  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "the same start of the writer refuses it, 10, 0, 25",
    "a later start may have forgotten the cut, 11, 0, 11",
    "a refusal for room promises nothing, 0, 0, 11",
    "the writer may have forgotten by now, 10, 5, 11"
  })
  void theFirstCopyIsRuledOutOnlyByAWriterThatWouldRemember(
      String name, long refusedBy, long afterSeconds, long earliestCut) {
    var deliveries = new Deliveries();
    deliveries.onSent(1, 10, 0, 0);
    deliveries.onSent(2, 20, 0, 0);

    deliveries.onRefused(
        new IntakeMessage.Appended(1, 1, 0, refusedBy, false, 0), afterSeconds * SECONDS);

    assertEquals(earliestCut, deliveries.earliestCut(2, 25));
  }

  /** The gateway was frozen between the two, so by its clock the writer would still remember. */
  @Test
  void theRefusalOfARepeatDoesNotRuleOutTheFirstSending() {
    var deliveries = new Deliveries();
    deliveries.onSent(1, 10, 0, 0);
    deliveries.onSent(1, 10, 0, SECONDS);
    deliveries.onRefused(new IntakeMessage.Appended(1, 1, 0, 10, false, 0), SECONDS);
    assertEquals(11, deliveries.earliestCut(-1, Long.MAX_VALUE), "it may be told 409");
    deliveries.onSent(2, 20, 0, SECONDS);
    assertEquals(11, deliveries.earliestCut(2, 25));
  }
}
