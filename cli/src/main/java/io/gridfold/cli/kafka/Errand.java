package io.gridfold.cli.kafka;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A routine question to the brokers, asked on a thread of its own. It may go to any broker, and a
 * silent one would otherwise stop the reading for as long as the request waits. One thread uses it.
 */
final class Errand<T> {
  private final Duration period;
  private long endedNanos = System.nanoTime();
  private @Nullable Future<T> running;

  Errand(Duration period) {
    this.period = period;
  }

  boolean isDue() {
    return running == null && System.nanoTime() - endedNanos >= period.toNanos();
  }

  void start(Supplier<T> question) {
    running =
        CompletableFuture.supplyAsync(question, task -> Thread.ofPlatform().daemon().start(task));
  }

  /** Gives the answer once, if it has come, or throws what the question threw. */
  Optional<T> take() {
    Future<T> ended = running;
    if (ended == null || !ended.isDone()) {
      return Optional.empty();
    }
    running = null;
    endedNanos = System.nanoTime();
    if (ended.state() == Future.State.SUCCESS) {
      return Optional.of(ended.resultNow());
    }
    throw ended.exceptionNow() instanceof RuntimeException usual
        ? usual
        : new IllegalStateException(ended.exceptionNow());
  }
}
