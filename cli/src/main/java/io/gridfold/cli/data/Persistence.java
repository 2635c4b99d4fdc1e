package io.gridfold.cli.data;

import io.gridfold.client.GridfoldException;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Repeats a request that is safe to repeat, while it fails for a passing cause. */
public final class Persistence {
  private static final Duration PAUSE = Duration.ofSeconds(1);

  private Persistence() {}

  /** Gives up once its pauses add up to so long. */
  public static <T> T within(Duration most, Consumer<GridfoldException> onRetry, Supplier<T> step) {
    for (Duration paused = PAUSE; ; paused = paused.plus(PAUSE)) {
      try {
        return step.get();
      } catch (GridfoldException e) {
        if (!e.isTransient()
            || paused.compareTo(most) >= 0
            || Thread.currentThread().isInterrupted()) {
          throw e;
        }
        onRetry.accept(e);
      }
      LockSupport.parkNanos(PAUSE.toNanos());
    }
  }
}
