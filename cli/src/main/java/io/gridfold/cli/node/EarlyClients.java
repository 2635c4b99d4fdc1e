package io.gridfold.cli.node;

import io.gridfold.api.Refusal;
import io.gridfold.env.Tuning;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * How the clients fare that use a node before it is ready, as all do after a power loss. Any thread
 * may call.
 */
final class EarlyClients {
  /** More requests than a monitor sends. */
  static final int MANY = 200;

  /** A node keeps up once no request has been refused or nearly late for this long. */
  static final long CALM_NANOS = 5 * Tuning.SECONDS;

  private final LongSupplier clock;
  private final AtomicInteger asked = new AtomicInteger();
  private final AtomicInteger served = new AtomicInteger();
  private volatile long calmAtNanos;

  EarlyClients(LongSupplier clock) {
    this.clock = clock;
    calmAtNanos = clock.getAsLong();
  }

  void follow(CompletableFuture<?> request) {
    asked.incrementAndGet();
    long startNanos = clock.getAsLong();
    var _ =
        request.handle((_, failure) -> {
          long now = clock.getAsLong();
          if (isNodesFault(failure) || now - startNanos > Tuning.REQUEST_NANOS / 2) {
            calmAtNanos = now + CALM_NANOS;
          }
          return served.addAndGet(failure == null ? 1 : 0);
        });
  }

  private static boolean isNodesFault(@Nullable Throwable failure) {
    return failure instanceof Refusal refusal
        && (refusal.reason() == Refusal.Reason.OVERLOADED
            || refusal.reason() == Refusal.Reason.UNAVAILABLE);
  }

  int served() {
    return served.get();
  }

  /** Whether they are warming the node, which a stand-in would only hinder. */
  boolean areMany() {
    return asked.get() >= MANY;
  }

  boolean areKeptUpWith() {
    return clock.getAsLong() - calmAtNanos >= 0;
  }
}
