package io.gridfold.query;

import io.gridfold.api.Refusal;
import io.gridfold.env.Loop;

/** Keeps a failure in a gateway's own work on a read to that request. Any thread may call. */
final class ReadFailures {
  private ReadFailures() {}

  /** The refusal that the client gets for whatever such work has thrown. */
  static Refusal refusal(Loop loop, RuntimeException thrown) {
    if (thrown instanceof Refusal refusal) {
      return refusal;
    }
    loop.onReadFailed(thrown);
    return Refusal.failedRead();
  }
}
