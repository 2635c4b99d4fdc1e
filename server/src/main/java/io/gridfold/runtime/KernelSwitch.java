package io.gridfold.runtime;

import io.gridfold.kernel.VectorTrial;
import java.util.concurrent.locks.LockSupport;

/** Takes a starting process from the scalar kernels to the vector ones. */
public final class KernelSwitch {
  /** The trial slows down as it ages, since it never ends where C2 is switched off. */
  private static final int AGES_A_PAUSE = 20_000;

  private KernelSwitch() {}

  /** Call it before any kernel runs. A thread of its own does the rest. */
  public static void begin() {
    var trial = VectorTrial.begin();
    Thread.ofPlatform().name("vector-trial").daemon().start(() -> finish(trial));
  }

  private static void finish(VectorTrial trial) {
    long startNanos = System.nanoTime();
    while (trial.goOn(System::nanoTime)) {
      LockSupport.parkNanos((System.nanoTime() - startNanos) / AGES_A_PAUSE);
    }
  }
}
