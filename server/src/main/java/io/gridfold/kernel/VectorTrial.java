package io.gridfold.kernel;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.slf4j.LoggerFactory;

/**
 * Lets a starting process run the scalar forms until the vector ones are compiled. It runs both on
 * made-up input, which has them compiled, and puts each vector form to use once it keeps up. One
 * thread uses it at a time.
 */
public final class VectorTrial {
  /** A round may be won only because the other form lost its core. */
  private static final int WINS_IN_A_ROW = 20;

  /**
   * Such small input favours the scalar form, and vectors that wait for C2 take 50 times as long.
   */
  private static final int MARGIN = 2;

  private record Pair<K>(K scalar, K vector, Consumer<K> round, Consumer<K> use) {
    boolean switchIfQuick(LongSupplier clock) {
      for (int wins = 0; wins < WINS_IN_A_ROW; wins++) {
        if (nanos(vector, clock) > MARGIN * nanos(scalar, clock)) {
          return false;
        }
      }
      use.accept(vector);
      LoggerFactory.getLogger(VectorTrial.class).debug("Now using {}", vector.getClass());
      return true;
    }

    private long nanos(K form, LongSupplier clock) {
      long startNanos = clock.getAsLong();
      round.accept(form);
      return clock.getAsLong() - startNanos;
    }
  }

  private final List<Pair<?>> undecided = new ArrayList<>();

  private VectorTrial() {}

  /** Switches the process to the scalar forms. */
  public static VectorTrial begin() {
    var trial = new VectorTrial();
    if (Kernels.VECTORS) {
      var input = new MadeUpInput();
      trial.add(
          new ScalarPackedKernels(),
          new VectorPackedKernels(),
          input::packed,
          form -> Kernels.packed = form);
      trial.add(
          new ScalarPlaneKernels(),
          new VectorPlaneKernels(),
          input::planes,
          form -> Kernels.planes = form);
      trial.add(
          new ScalarRowKernels(), new VectorRowKernels(), input::rows, form -> Kernels.rows = form);
      trial.add(
          new ScalarRegionKernels(),
          new VectorRegionKernels(),
          input::regions,
          form -> Kernels.regions = form);
    }
    return trial;
  }

  private <K> void add(K scalar, K vector, Consumer<K> round, Consumer<K> use) {
    use.accept(scalar);
    undecided.add(new Pair<>(scalar, vector, round, use));
  }

  /** Tries each vector form that is not yet in use, and says whether any is left. */
  public boolean goOn(LongSupplier clock) {
    undecided.removeIf(pair -> pair.switchIfQuick(clock));
    return !undecided.isEmpty();
  }
}
