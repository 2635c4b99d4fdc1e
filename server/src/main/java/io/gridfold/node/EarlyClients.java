package io.gridfold.node;

import io.gridfold.api.Refusal;
import io.gridfold.env.Tuning;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * How the clients fare that use a node before it is ready, as all do after a power loss. Any thread
 * may call.
 */
public final class EarlyClients {
  /** A node keeps up once no request has been refused or nearly late for this long. */
  static final long CALM_NANOS = 3 * Tuning.SECONDS;

  private final LongSupplier clock;
  private volatile long calmAtNanos;

  public EarlyClients(LongSupplier clock) {
    this.clock = clock;
    calmAtNanos = clock.getAsLong();
  }

  public void follow(CompletableFuture<?> request) {
    long startNanos = clock.getAsLong();
    var _ =
        request.handle((_, failure) -> {
          long now = clock.getAsLong();
          if (isNodesFault(failure) || now - startNanos > Tuning.REQUEST_NANOS / 2) {
            calmAtNanos = now + CALM_NANOS;
          }
          return this;
        });
  }

  private static boolean isNodesFault(@Nullable Throwable failure) {
    return failure instanceof Refusal refusal
        && (refusal.reason() == Refusal.Reason.OVERLOADED
            || refusal.reason() == Refusal.Reason.UNAVAILABLE);
  }

  boolean areKeptUpWith() {
    return clock.getAsLong() - calmAtNanos >= 0;
  }

  /**
   * Begins the wait, and tells when it is over: once the node has caught up with its cluster and
   * keeps up with them, or too late.
   */
  public BooleanSupplier beginWait(BooleanSupplier caughtUp, long longestNanos) {
    long endNanos = clock.getAsLong() + longestNanos;
    return () -> (caughtUp.getAsBoolean() && areKeptUpWith()) || clock.getAsLong() - endNanos >= 0;
  }
}
