package io.gridfold.cli.admin;

import io.gridfold.cli.data.Progress;
import io.gridfold.client.GridfoldException;
import java.time.Duration;
import java.util.function.Supplier;

/** Keeps a request that drops readings from outliving its command. */
final class Expiry {
  /** A little more than the cluster lets such a request live. */
  private static final Duration LIFE = Duration.ofSeconds(6);

  private Expiry() {}

  /** Sends it. If it may still be on its way after a failure, waits until it has expired. */
  static <T> T outlast(Supplier<T> request) throws InterruptedException {
    try {
      return request.get();
    } catch (GridfoldException failure) {
      if (failure.isTransient()) {
        Progress.say(
            "the request is not confirmed; waiting until it has expired. Then check whether it has run");
        Thread.sleep(LIFE);
      }
      throw failure;
    }
  }
}
