package io.gridfold.kernel;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class VectorTrialTest {
  @Test
  void theScalarFormsServeUntilTheVectorOnesAreSteadilyQuicker() {
    var trial = VectorTrial.begin();
    assertEquals(List.of("Scalar"), formsInUse());
    for (int pass = 0; pass < 50; pass++) {
      assertTrue(trial.goOn(roundsOf(100, 1)));
      assertTrue(trial.goOn(roundsOf(100, 5_000, 100, 1)), "one round lost its core");
    }
    assertEquals(List.of("Scalar"), formsInUse());

    assertFalse(trial.goOn(roundsOf(1, 3)));
    assertEquals(List.of("Vector"), formsInUse());
  }

  /** A clock by which the rounds take so long in turn, the vector form's first. */
  private static LongSupplier roundsOf(long... nanos) {
    int[] looks = {0};
    return () -> looks[0]++ % 2 == 0 ? 0 : nanos[(looks[0] - 1) / 2 % nanos.length];
  }

  private static List<String> formsInUse() {
    return Stream.of(Kernels.packed(), Kernels.planes(), Kernels.rows(), Kernels.regions())
        .map(form -> form.getClass().getSimpleName().substring(0, 6))
        .distinct()
        .toList();
  }
}
